#!/usr/bin/env bash
# Runs the whole-cluster simulation and prints the failures of each failing seed. The number of
# times that each fault and race occurred goes to build/release/simulation-counts.txt.
# Usage: scripts/simulate.sh [SEED_COUNT [PROCESS_COUNT [FIRST_SEED]]]
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${1:-10000}
process_count=${2:-$(nproc)}
first_seed=${3:-1}
counts_path=build/release/simulation-counts.txt

run_seed() {
  local output
  if output=$(EPOCHFS_SEED=$2 "$1" --gtest_filter='*.InvariantsHoldUnderRandomFaults' 2>&1); then
    grep '^trace_point ' <<<"$output"
  else
    printf 'EPOCHFS_SEED=%s failed:\n%s\n' "$2" \
      "$(grep -v -e '^trace_point ' -e '] warning ' <<<"$output" | head -n 20)" >&2
    return 1
  fi
}
export -f run_seed

ninja -C build/release simulation_test
program=$(mktemp) # A copy, so that a build does not affect the run.
trap 'rm "$program"' EXIT
install build/release/bin/simulation_test "$program"
seq "$first_seed" $((first_seed + seed_count - 1)) |
  xargs -P "$process_count" -n 1 bash -c 'run_seed "$@"' bash "$program" |
  awk '{ totals[$2] += $3 } END { for (name in totals) print name, totals[name] }' |
  sort >"$counts_path"
echo "$seed_count seeds passed; $counts_path has the trace point counts"
