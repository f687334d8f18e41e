#!/usr/bin/env bash
# Installs missing packages, builds, lints and tests.
# Usage: scripts/test.sh [STAGE...]    Stages: unit seeds integration model lint asan asan-integration tsan fuzz.
# The default is all.
set -euo pipefail
# shellcheck source=scripts/common.sh
source "$(dirname "$0")/common.sh"

seed=${HANDOFF_SEED:-1}
# The multi-threaded tests that use neither gRPC nor RocksDB, whose Debian builds ThreadSanitizer cannot follow.
threaded_tests=(cache_test daemon_test uring_test)
# The simulated bounds whose tests have one seed each.
bound_suites='FlushStorm|Forwarding|DeviceSharing|DeviceChange|Throttle|Convergence|MemoryStream|ServerFailure'

# The real-process tests that also run with the programs of the AddressSanitizer build.
sanitized_tests=(tests/integration/libvirt tests/integration/*/test_{snapshot*,*restart*}.py)

# Runs pytest with the programs in the directory $1. Each test starts a cluster, so a worker gets 3 cores.
run_pytest() {
  HANDOFF_BUILD_DIR=$PWD/$1 /usr/bin/python3 -m pytest -q -n "$((($(nproc) + 2) / 3))" --durations=15 "${@:2}"
}

run_ctest() {
  ctest --parallel "$(nproc)" --output-on-failure --no-tests=error --progress --test-dir "$@"
}

# Builds the targets "$@" in the directory that the stages asan, fuzz and lint share.
build_with_asan() {
  configure_build build-asan -DHANDOFF_SANITIZE=address,undefined -DHANDOFF_FUZZ=ON
  cmake --build build-asan --target "$@"
}

build_with_tsan() {
  configure_build build-tsan -DHANDOFF_SANITIZE=thread
  cmake --build build-tsan --target "${threaded_tests[@]}"
}

run_asan_tests() {
  HANDOFF_SEED=$((seed + 1)) run_ctest build-asan "$@"
}

# Runs the stages "$@" in order. A failure ends the script.
run_stages() {
  local stage
  for stage in "$@"; do
    echo "== $stage (at $SECONDS s)"
    case $stage in
      build)
        configure_build build
        cmake --build build
        ;;
      unit) run_ctest build ;;
      seeds)
        scripts/test-seeds.sh "$((seed + 2))" "$((seed + 4))" ctest --parallel "$(nproc)" --output-on-failure \
          --no-tests=error --test-dir build --tests-regex "($bound_suites)Test"
        ;;
      integration) run_pytest build tests ;;
      asan-integration)
        build_with_asan all
        run_pytest build-asan -m 'not known_bug' "${sanitized_tests[@]}"
        ;;
      model) specs/check.py ;;
      lint)
        build_with_asan all
        scripts/lint.sh
        ;;
      sanitizer-builds)
        build_with_asan all fuzzers
        build_with_tsan
        ;;
      asan-simulation) run_asan_tests --label-regex simulation ;;
      asan-unit) run_asan_tests --label-exclude simulation ;;
      asan)
        build_with_asan all
        run_asan_tests
        ;;
      tsan)
        build_with_tsan
        run_ctest build-tsan --label-regex "^($(IFS='|' && echo "${threaded_tests[*]}"))\$"
        ;;
      fuzz)
        build_with_asan fuzzers
        scripts/fuzz.sh
        ;;
      *)
        echo "Unknown stage: $stage" >&2
        exit 2
        ;;
    esac
  done
}

# Runs the stages "$@" at idle priority, with their output in build/STAGE.log for the first of them.
start_idle_stages() {
  (chrt --idle --pid 0 "$BASHPID" && run_stages "$@") &>"build/$1.log" &
}

# Prints the output of the idle stages with process ID $1 that begin with stage $2, and returns their status.
wait_for_idle_stages() {
  local status=0
  wait "$1" || status=$?
  cat "build/$2.log"
  return "$status"
}

# The clusters mostly wait, and every stage ends with a few long jobs. The stages that depend on no real clock use
# the idle cores meanwhile.
run_all_stages() {
  local model_id sanitizer_id foreground_id status=0
  start_idle_stages model
  model_id=$!
  start_idle_stages sanitizer-builds lint asan-simulation
  sanitizer_id=$!
  run_stages unit seeds integration &
  foreground_id=$!
  wait "$foreground_id" || status=$?
  wait_for_idle_stages "$model_id" model || status=$?
  wait_for_idle_stages "$sanitizer_id" sanitizer-builds || status=$?
  ((status == 0)) || exit "$status"
  run_stages asan-integration asan-unit tsan fuzz
}

install_packages scripts/packages.txt scripts/test-packages.txt
run_stages build "$@"
(($# > 0)) || run_all_stages
echo "== passed (at $SECONDS s)"
