#!/usr/bin/env bash
# Builds a Debian 12 guest with sshd and an initialized pgbench database. It needs root, and does nothing if
# the guest is up to date. The guest takes its address from the kernel argument address=IP/PREFIX_LENGTH.
# Usage: build-image.sh OUTPUT_DIRECTORY    Writes vmlinuz, initrd, root.qcow2 and the SSH key id_ed25519, and
# uefi.qcow2, which boots the same system through UEFI with the address 192.168.77.10.
set -euo pipefail
PATH=$PATH:/usr/sbin

readonly PACKAGES=(linux-image-cloud-amd64 systemd-sysv systemd-boot-efi udev dbus iproute2 openssh-server postgresql
  e2fsprogs)
readonly PGBENCH_SCALE=10

configure_system() {
  echo debian >root/etc/hostname
  echo '127.0.0.1 localhost debian' >root/etc/hosts
  : >root/etc/resolv.conf
  echo 'LABEL=root / ext4 errors=remount-ro 0 1' >root/etc/fstab
  install -D -m 600 id_ed25519.pub root/root/.ssh/authorized_keys
  cat >root/etc/systemd/system/address.service <<'END'
[Unit]
Requires=sys-subsystem-net-devices-eth0.device
After=sys-subsystem-net-devices-eth0.device
[Service]
Type=oneshot
ExecStart=sh -c 'ip address add "$$(grep -oP "address=\\K\\S+" /proc/cmdline)" dev eth0 && ip link set eth0 up'
[Install]
WantedBy=multi-user.target
END
  systemctl --quiet --root root enable address.service
  systemctl --quiet --root root mask apt-daily.timer apt-daily-upgrade.timer e2scrub_all.timer e2scrub_reap.service
}

# The server runs in private namespaces, so it has no network and ends with this function.
create_database() {
  unshare --net --ipc --pid --fork --mount chroot root sh -ec "
    export LC_ALL=C.UTF-8
    mount -t proc proc /proc
    mkdir -p /dev/shm
    mount -t tmpfs tmpfs /dev/shm
    pg_dropcluster 15 main
    pg_createcluster --port 5432 15 main -- --data-checksums
    pg_ctlcluster --skip-systemctl-redirect 15 main start
    runuser -u postgres -- pgbench --quiet --initialize --scale $PGBENCH_SCALE
    pg_ctlcluster --skip-systemctl-redirect 15 main stop"
}

# The GPT has an EFI system partition from 1 to 128 MiB, followed by root.raw.
build_uefi_image() {
  mkdir -p esp/{EFI/BOOT,loader/entries}
  cp root/usr/lib/systemd/boot/efi/systemd-bootx64.efi esp/EFI/BOOT/BOOTX64.EFI
  cp vmlinuz initrd esp
  cat >esp/loader/entries/debian.conf <<'END'
linux /vmlinuz
initrd /initrd
options root=LABEL=root console=ttyS0 net.ifnames=0 no_timer_check address=192.168.77.10/24
END
  dd if=root.raw of=uefi.raw bs=1M seek=128 conv=sparse status=none
  truncate --size +1M uefi.raw
  printf 'label: gpt\n1MiB,127MiB,U\n128MiB,3GiB,L\n' | sfdisk --quiet uefi.raw
  mformat -i uefi.raw@@1M -F -T $((127 * 2048)) ::
  mcopy -i uefi.raw@@1M -s esp/* ::
  qemu-img convert -c -o compression_type=zstd -O qcow2 uefi.raw uefi.qcow2
}

build_guest() {
  echo "Building the Debian guest in $PWD"
  rm -rf root root.raw esp uefi.raw version id_ed25519 id_ed25519.pub
  ssh-keygen -q -t ed25519 -N '' -C demo -f id_ed25519
  mmdebstrap --quiet --mode=root --variant=minbase --include="${PACKAGES[*]}" \
    --dpkgopt='path-exclude=/usr/share/doc/*' --dpkgopt='path-exclude=/usr/share/locale/*' bookworm root
  configure_system
  create_database
  cp root/boot/vmlinuz-* vmlinuz
  cp root/boot/initrd.img-* initrd
  mke2fs -q -t ext4 -L root -E lazy_itable_init=0,lazy_journal_init=0 -d root root.raw 3G
  qemu-img convert -c -o compression_type=zstd -O qcow2 root.raw root.qcow2
  build_uefi_image
  rm -rf --one-file-system root root.raw esp uefi.raw
}

version=$(sha256sum <"$0")
mkdir -p "${1:?usage: build-image.sh OUTPUT_DIRECTORY}"
cd "$1"
exec {lock}>lock
flock "$lock"
if [[ ! -f version || $(<version) != "$version" ]]; then
  build_guest >&2
  echo "$version" >version
fi
