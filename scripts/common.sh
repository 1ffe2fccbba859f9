# Sourced by the other scripts. Changes to the repository root.
# shellcheck shell=bash

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

print_heading() {
  printf '\n==> %s\n' "$*"
}

# install_packages GROUP...: installs the missing Debian packages of scripts/packages/GROUP.txt.
install_packages() {
  local group missing_packages sudo_command=()
  mapfile -t missing_packages < <(
    for group in "$@"; do cat "scripts/packages/$group.txt"; done |
      grep -vxFf <(dpkg-query -Wf '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p')
  )
  ((${#missing_packages[@]} > 0)) || return 0
  print_heading "Installing ${missing_packages[*]}"
  ((EUID == 0)) || sudo_command=(sudo)
  "${sudo_command[@]}" apt-get update -qq
  "${sudo_command[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y \
    --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing_packages[@]}"
}

# configure_build BUILD_DIRECTORY [CMAKE_OPTION...]
configure_build() {
  cmake -G Ninja --log-level=WARNING -B "$@"
}

# build_targets BUILD_DIRECTORY [TARGET...]
build_targets() {
  ninja -j "$(nproc)" -C "$@"
}
