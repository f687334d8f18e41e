#!/usr/bin/env bash
# Runs a command in new network and mount namespaces that have a bridge which QEMU guests may join.
# The machine's own network and /etc stay unchanged. It needs root.
# Usage: scripts/run-with-bridge.sh BRIDGE ADDRESS/PREFIX_LENGTH COMMAND...
set -euo pipefail
PATH=$PATH:/usr/sbin

if [[ $1 != --in-namespaces ]]; then
  exec unshare --net --mount "$0" --in-namespaces "$@"
fi
bridge=$2
address=$3
shift 3

ip link set lo up
ip link add "$bridge" up type bridge
ip address add "$address" dev "$bridge"

layers=$(mktemp -d)
mount -t tmpfs tmpfs "$layers"
mkdir -p "$layers"/{upper/qemu,work}
echo "allow $bridge" >"$layers/upper/qemu/bridge.conf"
mount -t overlay overlay -o "lowerdir=/etc,upperdir=$layers/upper,workdir=$layers/work" /etc
umount --lazy "$layers"
rmdir "$layers"
exec "$@"
