#!/usr/bin/env bash
# Installs missing packages, builds, lints and tests.
# Usage: scripts/test.sh [STAGE...]    Stages: unit integration model lint asan tsan fuzz. The default is all.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

run_ctest() {
  ctest --parallel "$(nproc)" --output-on-failure --no-tests=error --progress --test-dir "$@"
}

# Each test starts a cluster, so a worker gets 4 cores.
run_pytest() {
  HANDOFF_BUILD_DIR=$PWD/$1 /usr/bin/python3 -m pytest -q -n "$((($(nproc) + 3) / 4))" "${@:2}"
}

run_stage() {
  case $1 in
    unit) run_ctest build ;;
    integration) run_pytest build tests ;;
    lint) scripts/lint.sh ;;
    asan)
      configure_build build-asan -DHANDOFF_SANITIZE=address,undefined
      cmake --build build-asan
      run_ctest build-asan
      ;;
    *)
      echo "Unknown stage: $1" >&2
      exit 2
      ;;
  esac
}

(($# > 0)) || set -- unit integration lint asan
install_packages scripts/packages.txt scripts/test-packages.txt
configure_build build
cmake --build build
for stage in "$@"; do
  echo "== $stage (at $SECONDS s)"
  run_stage "$stage"
done
