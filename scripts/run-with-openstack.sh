#!/usr/bin/env bash
# Runs a command in new PID, mount, UTS and network namespaces, in which OpenStack and handoff-openstack appear
# installed. The network is the bridge br0 at 192.168.78.1/24, without any other route. The machine's own files
# stay unchanged, and every process ends with the command. It needs root.
# Usage: scripts/run-with-openstack.sh BUILD_DIRECTORY COMMAND...
set -euo pipefail
export PATH=/usr/sbin:/usr/bin

if [[ $1 != --in-namespaces ]]; then
  tree=$("$(dirname "$0")/unpack-openstack.sh")
  exec setpriv --pdeathsig KILL unshare --pid --kill-child --mount-proc --uts --net \
    "$0" --in-namespaces "$tree" "$@"
fi
tree=$2
build_directory=$(realpath "$3")
shift 3

hostname control
ip link set lo up
# Without an address of its own, a bridge takes the lowest one of its ports, which come and go.
ip link add br0 address 02:00:00:00:00:01 up type bridge
ip address add 192.168.78.1/24 dev br0

mount -t tmpfs tmpfs /run
mkdir -p /run/layers/{upper,work}
echo "127.0.0.1 localhost control" >/run/layers/upper/hosts
touch /run/layers/upper/resolv.conf
mount -t overlay overlay -o "lowerdir=$tree/etc:/etc,upperdir=/run/layers/upper,workdir=/run/layers/work" /etc
mount -t overlay overlay -o "lowerdir=$build_directory/openstack:$tree/usr:/usr" /usr
umask 022
# The environment may name proxies, or the credentials of a real cloud.
exec env -i PATH="$build_directory/bin:$PATH" HOME="$HOME" XDG_CACHE_HOME="${XDG_CACHE_HOME:-$HOME/.cache}" \
  LANG=C.UTF-8 PYTHONDONTWRITEBYTECODE=1 HANDOFF_BUILD_DIR="$build_directory" tini -g -- "$@"
