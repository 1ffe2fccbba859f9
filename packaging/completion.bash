# Bash completion for quorumfs. The candidates come from --help, so they match the binary.
# shellcheck shell=bash

_quorumfs_list_subcommands() {
  "$@" --help | sed -n '/^Subcommands:/,$ s/^  \([a-z][a-z-]*\).*/\1/p'
}

_quorumfs_complete_word() {
  local command=("$1") word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    _quorumfs_list_subcommands "${command[@]}" | grep -qxFe "$word" || break
    command+=("$word")
  done
  if [[ $2 == -* ]]; then
    candidates=$("${command[@]}" --help | sed -n 's/^  \(-.,\)\?\(--[a-z-]*\).*/\2/p')
  else
    candidates=$(_quorumfs_list_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$2")
}

complete -o default -F _quorumfs_complete_word quorumfs
