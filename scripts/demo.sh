#!/usr/bin/env bash
# Builds, starts a local cluster, drains hosts under verified load, prints the result and stops.
# With --qemu as the first argument, the VMs are Linux guests under QEMU.
set -euo pipefail
cd "$(dirname "$0")/.."

scenario=scenarios/demo.toml
if [[ ${1:-} == --qemu ]]; then
  scenario=scenarios/qemu-demo.toml
  shift
fi

scripts/build.sh
unset HANDOFF_CONFIG
exec build/bin/handoff bench run "$scenario" "$@"
