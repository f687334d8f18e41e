#!/usr/bin/env bash
# Runs a test command once for each value of HANDOFF_SEED, and lists the values that failed.
# Usage: scripts/test-seeds.sh FIRST_SEED LAST_SEED COMMAND...
set -euo pipefail

if (($# < 3)) || [[ ! "$1 $2" =~ ^[1-9][0-9]*\ [1-9][0-9]*$ ]] || (($1 > $2)); then
  echo "Usage: $0 FIRST_SEED LAST_SEED COMMAND..., with 1 <= FIRST_SEED <= LAST_SEED" >&2
  exit 2
fi

failed_seeds=()
for ((seed = $1; seed <= $2; ++seed)); do
  echo "== HANDOFF_SEED=$seed"
  HANDOFF_SEED=$seed "${@:3}" || failed_seeds+=("$seed")
done
if ((${#failed_seeds[@]} > 0)); then
  echo "Failed with HANDOFF_SEED: ${failed_seeds[*]}" >&2
  exit 1
fi
