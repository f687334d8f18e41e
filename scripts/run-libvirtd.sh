#!/usr/bin/env bash
# Runs a private system instance of libvirtd in new mount and UTS namespaces, so that one machine can have several.
# The machine's own libvirt, /etc, /run and /var stay unchanged. It needs root.
# Usage: scripts/run-libvirtd.sh DIRECTORY HOST_NAME QEMU_USER [UNPACKED_TREE]
#
# DIRECTORY holds the instance's /run, /var and /etc/libvirt, so its URI is
# qemu+unix:///system?socket=DIRECTORY/run/libvirt/libvirt-sock. A later run continues with the same domains.
# If DIRECTORY/lock-driver exists, the instance loads handoff's lock driver from it.
# QEMU_USER is libvirt-qemu or an existing user.
# UNPACKED_TREE is the output of unpack-libvirt11.sh, and overlays /usr.
set -euo pipefail
export PATH=/usr/sbin:/usr/bin

if [[ $1 != --in-namespaces ]]; then
  exec unshare --mount --uts "$0" --in-namespaces "$@"
fi
directory=$2
host_name=$3
qemu_user=$4
unpacked_tree=${5:-}
# The ID that Debian reserves for libvirt-qemu.
readonly QEMU_ID=64055

hostname "$host_name"
mkdir -p "$directory"/{layers,run,var/{cache,lib,log,tmp},etc/libvirt}
cd "$directory"
ln -sfn /run var/run
[[ -f etc/libvirt/libvirtd.conf ]] || cat >etc/libvirt/libvirtd.conf <<END
host_uuid = "$(</proc/sys/kernel/random/uuid)"
auth_unix_rw = "none"
unix_sock_rw_perms = "0700"
END
[[ -f etc/libvirt/qemu.conf ]] || cat >etc/libvirt/qemu.conf <<END
user = "$qemu_user"
group = "$qemu_user"
security_driver = "none"
remember_owner = 0
stdio_handler = "file"
cgroup_controllers = []
namespaces = []
# Instances share the network, and would race for the first free VNC port.
remote_display_port_min = $((6000 + $$ % 1000))
END
export LIBVIRT_LOCK_MANAGER_PLUGIN_DIR=$PWD/lock-driver
sed -i /^lock_manager/d etc/libvirt/qemu.conf
[[ ! -d lock-driver ]] || echo 'lock_manager = "handoff"' >>etc/libvirt/qemu.conf

mount -t tmpfs tmpfs layers
mkdir -p layers/{upper/libvirt,work}
mount -t overlay overlay -o lowerdir=/etc,upperdir=layers/upper,workdir=layers/work /etc
mount --bind etc/libvirt /etc/libvirt
echo "127.0.0.1 localhost $host_name" >/etc/hosts
getent group libvirt-qemu >/dev/null || echo "libvirt-qemu:x:$QEMU_ID:" >>/etc/group
getent passwd libvirt-qemu >/dev/null || echo "libvirt-qemu:x:$QEMU_ID:$QEMU_ID::/:/usr/sbin/nologin" >>/etc/passwd
# Guests use software emulation. If /dev/kvm is writable but unusable, or the reverse, each request probes QEMU.
if [[ -e /dev/kvm ]]; then
  install -m 600 /dev/null layers/kvm
  mount --bind -o ro layers/kvm /dev/kvm
fi
mount --bind var /var
mount --bind run /run
if [[ -n $unpacked_tree ]]; then
  mount -t overlay overlay -o "lowerdir=$unpacked_tree/usr:/usr" /usr
  # Both programs fail on a module of the installed version.
  for modules in /usr/lib/x86_64-linux-gnu/{libvirt,qemu}; do
    mount --bind "$unpacked_tree$modules" "$modules"
  done
fi
# libvirt waits until an ended QEMU has been reaped, which the init process of a container may delay.
exec tini -s libvirtd
