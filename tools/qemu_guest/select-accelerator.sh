#!/usr/bin/env bash
# Prints kvm if the test guest boots with KVM on this machine and verifies its disk, and otherwise tcg. Some
# virtual machines have a /dev/kvm that boots nothing. The answer is kept until the machine restarts.
# Usage: handoff-select-accelerator [TIMEOUT_SECONDS]
# HANDOFF_ACCELERATOR=kvm or tcg overrides it.
set -euo pipefail

timeout_seconds=${1:-10}
case ${HANDOFF_ACCELERATOR:-} in
  kvm | tcg) exec echo "$HANDOFF_ACCELERATOR" ;;
  "") ;;
  *) echo "HANDOFF_ACCELERATOR is not kvm or tcg: $HANDOFF_ACCELERATOR" >&2 && exit 2 ;;
esac

# Boots the guest of the directory $1, whose disk stays unchanged.
check_kvm_boot() {
  local console
  exec {console}< <(exec timeout --signal=KILL --foreground "$timeout_seconds" qemu-system-x86_64 -accel kvm \
    -nodefaults -no-user-config -machine q35 -cpu qemu64 -m 160M -display none -serial stdio -no-reboot \
    -kernel "$1/vmlinuz" -initrd "$1/initrd" -append "console=ttyS0 quiet no_timer_check panic=-1" \
    -drive "file=${1//,/,,}/root.img,format=raw,if=virtio,snapshot=on" </dev/null 2>/dev/null {lock}>&-)
  local pid=$! status=0
  grep -q -m 1 ' errors=0' <&"$console" || status=$?
  kill "$pid" 2>/dev/null || true
  wait "$pid" || true
  return "$status"
}

guest_directory=$("$(dirname "$(realpath "$0")")/handoff-build-guest")
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/handoff
# The user's groups decide whether /dev/kvm opens.
result_path=$cache_directory/accelerator-$({ cat /proc/sys/kernel/random/boot_id && id; } | sha256sum | cut -c 1-16)
exec {lock}>"$cache_directory/accelerator.lock"
flock "$lock"
if [[ ! -s $result_path ]]; then
  if check_kvm_boot "$guest_directory"; then
    echo kvm >"$result_path"
  else
    echo "No guest boots with KVM within $timeout_seconds s, so guests are emulated. To check again, remove $result_path" >&2
    echo tcg >"$result_path"
  fi
fi
cat "$result_path"
