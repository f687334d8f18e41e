#!/usr/bin/env bash
# Runs a command in new PID, mount, UTS, IPC and network namespaces, where OpenStack and handoff-openstack appear
# installed. The network is the bridge br0 at 192.168.78.1/24, without any other route. The machine's own files
# stay unchanged, and every process ends with the command. It needs root.
# Usage: scripts/run-with-openstack.sh BUILD_DIRECTORY COMMAND...
set -euo pipefail
export PATH=/usr/sbin:/usr/bin

if [[ $1 != --in-namespaces ]]; then
  tree=$("$(dirname "$0")/unpack-openstack.sh")
  exec setpriv --pdeathsig KILL unshare --pid --kill-child --mount-proc --uts --ipc --net \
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
mount -t tmpfs tmpfs /dev/shm
mkdir -p /run/layers/{upper,work}
echo "127.0.0.1 localhost control" >/run/layers/upper/hosts
touch /run/layers/upper/resolv.conf
mount -t overlay overlay -o "lowerdir=$tree/etc:/etc,upperdir=/run/layers/upper,workdir=/run/layers/work" /etc
mount -t overlay overlay -o "lowerdir=$build_directory/openstack:$tree/usr:/usr" /usr
umask 022

# Nova copies files between hosts with SSH. Root gets a new home directory for its keys.
sed -i -E '/^sshd:/d; s|^(root:([^:]*:){4})[^:]*|\1/etc/root|' /etc/passwd
echo sshd:x:65533:65534::/run/sshd:/usr/sbin/nologin >>/etc/passwd
mkdir -p /etc/root/.ssh
ssh-keygen -q -t ed25519 -N '' -f /etc/root/.ssh/id_ed25519
cp /etc/root/.ssh/{id_ed25519.pub,authorized_keys}
echo "* $(</etc/root/.ssh/id_ed25519.pub)" >/etc/root/.ssh/known_hosts

# The environment may name proxies, or the credentials of a real cloud.
exec env -i PATH="$build_directory/bin:$PATH" HOME=/etc/root LANG=C.UTF-8 PYTHONDONTWRITEBYTECODE=1 \
  HANDOFF_BUILD_DIR="$build_directory" tini -g -- "$@"
