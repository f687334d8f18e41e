#!/usr/bin/env bash
# Unpacks QEMU 10 from Debian's backports, without installing it or changing the system's APT state.
# It does nothing if that has been done. Prints the path of a value for handoff-host's --qemu-program.
# Usage: scripts/unpack-qemu10.sh [OUTPUT_DIRECTORY [ADDITIONAL_PACKAGE...]]
set -euo pipefail

output_directory=${1:-${XDG_CACHE_HOME:-$HOME/.cache}/handoff/qemu-10}
packages=(qemu-system-x86 qemu-system-common qemu-system-data seabios "${@:2}")

# Downloads the packages, and the libraries that the system lacks, into the directory $1.
download_packages() {
  local release mirror
  release=$(sed -n 's/^VERSION_CODENAME=//p' /etc/os-release)
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' "Release: $release" | sed -n 1p)
  mkdir -p "$1"/{lists,archives}/partial
  printf 'deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] %s %s main\n' \
    "${mirror:?APT has no source for $release}" "$release" "$mirror" "$release-backports" >"$1/sources.list"
  local apt=(apt-get -qq -o "Dir::Etc::SourceList=$1/sources.list" -o Dir::Etc::SourceParts=/dev/null
    -o "Dir::State::Lists=$1/lists" -o "Dir::Cache=$1" -o Debug::NoLocking=true -o "APT::Sandbox::User=$(id -un)")
  "${apt[@]}" update
  "${apt[@]}" install --yes --download-only --reinstall --no-install-recommends \
    "${packages[@]/%//$release-backports}"
}

unpack_qemu() {
  echo "Unpacking QEMU 10 in $PWD"
  rm -rf apt root
  download_packages "$PWD/apt"
  find apt/archives -name '*.deb' -exec dpkg-deb --extract {} root \;
  rm -r apt
  cat >launcher <<'END'
#!/bin/sh
usr=$(dirname "$(realpath "$0")")/root/usr
export LD_LIBRARY_PATH="$usr/lib/x86_64-linux-gnu" QEMU_MODULE_DIR="$usr/lib/x86_64-linux-gnu/qemu"
exec "$usr/bin/qemu-system-x86_64" -L "$usr/share/qemu" -L "$usr/share/seabios" "$@"
END
  chmod +x launcher
  ./launcher --version
  mv launcher qemu-system-x86_64
}

mkdir -p "$output_directory"
cd "$output_directory"
exec {lock}>lock
flock "$lock"
[[ -x qemu-system-x86_64 ]] || unpack_qemu >&2
echo "$PWD/qemu-system-x86_64"
