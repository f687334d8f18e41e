#!/usr/bin/env bash
# A value for handoff-host's --qemu-program. It runs QEMU with a second monitor, the socket "observer" next to
# the PID file. The device in QEMU_BOOT_ONLY_DEVICE, if set, is added to every QEMU except an incoming one.
# QEMU_PROGRAM selects another QEMU than the system's.
set -euo pipefail

arguments=("$@")
for index in "${!arguments[@]}"; do
  [[ ${arguments[index]} != -pidfile ]] || directory=${arguments[index + 1]%/*}
done
if [[ -n ${QEMU_BOOT_ONLY_DEVICE:-} && $directory != */probe && " $* " != *" -incoming "* ]]; then
  arguments+=(-device "$QEMU_BOOT_ONLY_DEVICE")
fi
exec "${QEMU_PROGRAM:-qemu-system-x86_64}" "${arguments[@]}" -qmp "unix:$directory/observer,server=on,wait=off"
