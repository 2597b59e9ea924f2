#!/usr/bin/env bash
# Runs the whole-cluster simulation with the seeds 1 to SEED_COUNT, and prints each failing seed.
# Usage: scripts/simulate.sh [SEED_COUNT [PROCESS_COUNT]]
set -euo pipefail
cd "$(dirname "$0")/.."
seed_count=${1:-10000}
process_count=${2:-$(nproc)}

run_seed() {
  local output
  output=$(EPOCHFS_SEED=$1 build/release/bin/simulation_test --gtest_brief=1 \
    --gtest_filter='*.InvariantsHoldUnderRandomFaults' 2>&1) && return
  printf 'EPOCHFS_SEED=%s failed:\n%s\n' "$1" "$output"
  return 1
}
export -f run_seed

ninja -C build/release simulation_test
seq "$seed_count" | xargs -P "$process_count" -I SEED bash -c 'run_seed SEED'
echo "$seed_count seeds passed"
