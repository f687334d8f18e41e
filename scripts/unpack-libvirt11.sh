#!/usr/bin/env bash
# Unpacks libvirt 11 and QEMU 10 from Debian's backports, without installing them. It does nothing if that has
# been done. Prints the path of the unpacked tree, for scripts/run-libvirtd.sh.
set -euo pipefail

directory=${XDG_CACHE_HOME:-$HOME/.cache}/handoff/libvirt-11
"$(dirname "$0")/unpack-qemu10.sh" "$directory" libvirt0 libvirt-{clients,common,daemon} \
  libvirt-daemon-{common,log,driver-qemu,driver-secret} qemu-block-extra qemu-utils >/dev/null
echo "$directory/root"
