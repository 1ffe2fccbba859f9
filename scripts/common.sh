# Sourced by the other scripts. Changes to the repository root.
# shellcheck shell=bash

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

print_heading() {
  printf '\n==> %s\n' "$*"
}

# Prints how many processes a stage that needs only processor time runs at once.
get_job_count() {
  echo "${QUORUMFS_JOB_COUNT:-$(nproc)}"
}

# install_packages GROUP...: installs the missing Debian packages of scripts/packages/GROUP.txt.
install_packages() (
  sudo_command=()
  mapfile -t missing_packages < <(
    for group in "$@"; do cat "scripts/packages/$group.txt"; done |
      grep -vxFf <(dpkg-query -Wf '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p')
  )
  ((${#missing_packages[@]} > 0)) || return 0
  print_heading "Installing ${missing_packages[*]}"
  ((EUID == 0)) || sudo_command=(sudo)
  "${sudo_command[@]}" apt-get update -qq
  # The tests start their own smbd and ctdbd. This policy keeps a package from starting its services.
  policy_path=/usr/sbin/policy-rc.d
  if [[ ! -e $policy_path ]]; then
    trap '"${sudo_command[@]}" rm -f "$policy_path"' EXIT
    printf '#!/bin/sh\nexit 101\n' | "${sudo_command[@]}" install /dev/stdin "$policy_path"
  fi
  "${sudo_command[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y \
    --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing_packages[@]}"
  # The packages also enable their services for the next boot. ctdb depends on winbind.
  declare -A services=([ctdb]=ctdb [samba]="smbd nmbd samba-ad-dc" [winbind]=winbind)
  for package in "${missing_packages[@]}"; do
    [[ -v services[$package] && -x /bin/systemctl ]] || continue
    # shellcheck disable=SC2086
    "${sudo_command[@]}" systemctl disable --quiet ${services[$package]}
  done
)

# configure_build BUILD_DIRECTORY [CMAKE_OPTION...]
configure_build() {
  cmake -G Ninja --log-level=WARNING -B "$@"
}

# build_targets BUILD_DIRECTORY [TARGET...]
build_targets() {
  ninja -j "$(get_job_count)" -C "$@"
}

# build_preset PRESET [TARGET...]: see CMakePresets.json.
build_preset() {
  local directory=build-$1
  [[ $1 != default ]] || directory=build
  configure_build "$directory" --preset "$1"
  build_targets "$directory" "${@:2}"
}
