#!/usr/bin/env bash
# Builds a Linux guest that verifies its disk: Debian's cloud kernel, an initramfs with handoff-verifier as
# its only program, and an ext4 image. It does nothing if the guest is up to date.
# Usage: handoff-build-guest [OUTPUT_DIRECTORY]    Prints the directory, which has vmlinuz, initrd and root.img.
set -euo pipefail
PATH=$PATH:/usr/sbin

# In dependency order.
readonly MODULES=(virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk evdev button
  pvpanic pvpanic-mmio failover net_failover virtio_net virtio_balloon)

script=$(realpath "$0")
verifier=$(dirname "$script")/handoff-verifier
version=$(cat "$script" "$verifier" | sha256sum | cut -c 1-16)
output_directory=${1:-${XDG_CACHE_HOME:-$HOME/.cache}/handoff/guest-$version}

# "$@" are options for APT.
download_kernel() {
  local package
  package=$(apt-cache "$@" depends linux-image-cloud-amd64 | grep -o 'linux-image-[0-9].*') &&
    apt-get "$@" download -qq "$package"
}

extract_kernel() {
  # The system's package lists may be missing or outdated, and only root can update them.
  if ! download_kernel 2>/dev/null; then
    local options=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
    mkdir -p lists/partial cache
    apt-get "${options[@]}" update -qq
    download_kernel "${options[@]}"
  fi
  local module patterns=('./boot/vmlinuz-*')
  for module in "${MODULES[@]}"; do patterns+=("*/$module.ko"); done
  dpkg-deb --fsys-tarfile linux-image-*.deb | tar -x --wildcards --transform 's|.*/||' "${patterns[@]}"
  mv vmlinuz-* vmlinuz
}

# The verifier loads the modules in the order of their file names.
build_initrd() {
  mkdir -p initramfs/{dev,proc,mnt,modules}
  cp "$verifier" initramfs/init
  local index
  for index in "${!MODULES[@]}"; do
    cp "${MODULES[index]}.ko" "initramfs/modules/$((100 + index))-${MODULES[index]}.ko"
  done
  (cd initramfs && find . | cpio --quiet -o -H newc -R 0:0) >initrd
}

build_root_image() {
  mkdir root
  "$verifier" populate root
  mke2fs -q -t ext4 -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 -d root root.img 128M >/dev/null
}

build_guest() (
  echo "Building the test guest in $PWD"
  cd "$work_directory"
  extract_kernel
  build_initrd
  build_root_image
  mv vmlinuz initrd root.img ..
)

mkdir -p "$output_directory"
cd "$output_directory"
exec {lock}>lock
flock "$lock"
if [[ ! -f version || $(<version) != "$version" ]]; then
  work_directory=$(mktemp -d "$PWD/work.XXXXXX")
  trap 'rm -rf "$work_directory"' EXIT
  build_guest >&2
  echo "$version" >version
fi
pwd
