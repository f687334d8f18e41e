#!/usr/bin/env bash
# Installs missing packages, builds, lints and tests.
# Usage: scripts/test.sh [STAGE...]    Stages: unit seeds integration model lint asan tsan fuzz. The default is all.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

seed=${HANDOFF_SEED:-1}
# The multi-threaded tests that use neither gRPC nor RocksDB, whose Debian builds ThreadSanitizer cannot follow.
threaded_tests=(cache_test daemon_test uring_test)
# The simulated bounds whose tests have one seed each.
bound_suites='FlushStorm|Forwarding|DeviceSharing|DeviceChange|Throttle|Convergence|MemoryStream|ServerFailure'

run_ctest() {
  ctest --parallel "$(nproc)" --output-on-failure --no-tests=error --progress --test-dir "$@"
}

# Each test starts a cluster, so a worker gets 4 cores.
run_pytest() {
  HANDOFF_BUILD_DIR=$PWD/$1 /usr/bin/python3 -m pytest -q -n "$((($(nproc) + 3) / 4))" "${@:2}"
}

# Builds the target $1 in the directory that the stages asan and fuzz share.
build_with_asan() {
  configure_build build-asan -DHANDOFF_SANITIZE=address,undefined -DHANDOFF_FUZZ=ON
  cmake --build build-asan --target "$1"
}

# The clusters mostly wait, so the linters use the idle cores meanwhile.
run_integration_and_lint() {
  local status=0
  chrt --idle 0 scripts/lint.sh >build/lint.log 2>&1 &
  run_pytest build tests || status=$?
  wait $! || status=$?
  cat build/lint.log
  return "$status"
}

run_stage() {
  case $1 in
    unit) run_ctest build ;;
    seeds)
      scripts/test-seeds.sh "$((seed + 2))" "$((seed + 4))" ctest --parallel "$(nproc)" --output-on-failure \
        --no-tests=error --test-dir build --tests-regex "($bound_suites)Test"
      ;;
    integration) run_pytest build tests ;;
    integration+lint) run_integration_and_lint ;;
    model) specs/check.py ;;
    lint) scripts/lint.sh ;;
    asan)
      build_with_asan all
      HANDOFF_SEED=$((seed + 1)) run_ctest build-asan
      ;;
    tsan)
      configure_build build-tsan -DHANDOFF_SANITIZE=thread
      cmake --build build-tsan --target "${threaded_tests[@]}"
      run_ctest build-tsan --label-regex "^($(IFS='|' && echo "${threaded_tests[*]}"))\$"
      ;;
    fuzz)
      build_with_asan fuzzers
      scripts/fuzz.sh
      ;;
    *)
      echo "Unknown stage: $1" >&2
      exit 2
      ;;
  esac
}

(($# > 0)) || set -- unit seeds integration+lint model asan tsan fuzz
install_packages scripts/packages.txt scripts/test-packages.txt
configure_build build
cmake --build build
for stage in "$@"; do
  echo "== $stage (at $SECONDS s)"
  run_stage "$stage"
done
