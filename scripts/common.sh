# shellcheck shell=bash
# Functions shared by the scripts. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit 1

run_as_root() {
  if [[ $EUID -eq 0 ]]; then "$@"; else sudo "$@"; fi
}

# Installs the missing Debian packages among those that the files "$@" list.
install_packages() {
  local package packages missing=()
  mapfile -t packages < <(cat "$@")
  for package in "${packages[@]}"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  run_as_root apt-get update -qq >&2
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}" >&2
}

# Configures the build directory $1 with the CMake arguments that follow.
configure_build() {
  local build_directory=$1
  shift
  cmake -G Ninja -S . -B "$build_directory" --log-level=WARNING "$@" >&2
}
