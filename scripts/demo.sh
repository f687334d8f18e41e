#!/usr/bin/env bash
# Builds, starts a local cluster, drains hosts under verified load, prints the result and stops.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
unset HANDOFF_CONFIG
exec build/bin/handoff bench run scenarios/demo.toml "$@"
