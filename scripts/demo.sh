#!/usr/bin/env bash
# Builds, starts a local cluster, drains hosts under verified load, prints the result and stops.
# With --qemu as the first argument, the VMs are small Linux guests under QEMU. With --debian, they are Debian
# guests that run PostgreSQL on a private network, which needs root or sudo. With --libvirt, one such guest is a
# running libvirt domain that handoff adopts. With --openstack, Nova boots and drains small guests on Cinder volumes.
# With --snapshots, the Debian guests get snapshots during the drain, whose clones are then checked.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

# Runs the program $1 of tools/debian_demo with the arguments that follow.
run_debian_demo() {
  local guest=${XDG_CACHE_HOME:-$HOME/.cache}/handoff/debian
  install_packages tools/debian_demo/packages.txt
  run_as_root tools/debian_demo/build-image.sh "$guest"
  run_as_root scripts/run-with-bridge.sh br0 192.168.77.1/24 /usr/bin/python3 -B "tools/debian_demo/$1" \
    --handoff "$PWD/build/bin/handoff" --guest "$guest" "${@:2}"
}

scripts/build.sh
unset HANDOFF_CONFIG
case ${1:-} in
  --debian | --snapshots)
    program=demo.py
    [[ $1 == --debian ]] || program=snapshot_demo.py
    qemu=$(scripts/unpack-qemu10.sh)
    accelerator=$(build/bin/handoff-select-accelerator)
    run_debian_demo "$program" --qemu "$qemu" --accelerator "$accelerator" "${@:2}"
    ;;
  --libvirt)
    install_packages tools/debian_demo/libvirt-packages.txt
    run_debian_demo libvirt_demo.py "${@:2}"
    ;;
  --openstack)
    install_packages tools/openstack_demo/packages.txt
    guest=$(build/bin/handoff-build-guest)
    run_as_root scripts/run-with-openstack.sh build python3 tools/openstack_demo/openstack_demo.py \
      --guest "$guest" "${@:2}"
    ;;
  --qemu) exec build/bin/handoff bench run scenarios/qemu-demo.toml "${@:2}" ;;
  *) exec build/bin/handoff bench run scenarios/demo.toml "$@" ;;
esac
