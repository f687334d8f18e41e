#!/usr/bin/env bash
# Runs every fuzzer for a fixed number of inputs. It needs build-asan/, which `scripts/test.sh fuzz` makes.
# Arguments go to libFuzzer. For a longer search: scripts/fuzz.sh -runs=-1 -seed=0 -max_total_time=600
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A run_counts=([host]=1000 [nbd]=10000 [recovery]=500 [rpc]=10000 [scenario]=30000 [storage]=500)
output_directory=build-asan/fuzz-output
# libFuzzer's mutations depend on addresses, so a seed repeats its inputs only without address randomization.
# Some container runtimes forbid disabling it.
launcher=(setarch --addr-no-randomize)
"${launcher[@]}" true || launcher=()

# Runs the fuzzer $1 with the libFuzzer arguments that follow. Only the scenario fuzzer needs a seed corpus.
# The inputs in tests/fuzz/regressions/$1 have each caused a failure, and run first.
run_fuzzer() {
  local prefix=$output_directory/$1
  local corpus_directories=("$prefix-corpus")
  [[ $1 != scenario ]] || corpus_directories+=(scenarios)
  [[ ! -d tests/fuzz/regressions/$1 ]] || corpus_directories+=("tests/fuzz/regressions/$1")
  mkdir -p "$prefix-corpus"
  if ! UBSAN_OPTIONS=print_stacktrace=1 "${launcher[@]}" "build-asan/fuzz-bin/$1_fuzzer" \
    -runs="${run_counts[$1]}" -seed=1 -reload=0 -len_control=0 -timeout=120 -artifact_prefix="$prefix-" \
    "${@:2}" "${corpus_directories[@]}" &>"$prefix.log"; then
    tail -n 100 "$prefix.log" >&2
    return 1
  fi
  echo "$1: $(grep -a DONE "$prefix.log")"
}

rm -rf "$output_directory"
process_ids=()
for name in "${!run_counts[@]}"; do
  run_fuzzer "$name" "$@" &
  process_ids+=($!)
done
exit_status=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || exit_status=1
done
exit "$exit_status"
