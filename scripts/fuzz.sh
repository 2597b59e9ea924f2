#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS]
# Runs the fuzzers of tests/fuzz in parallel under ASan and UBSan, by default for 600 seconds.
# Logs, corpora and failing inputs are kept in build/fuzz/output.
set -euo pipefail
cd "$(dirname "$0")/.."

mapfile -t names < <(basename --suffix=.cc tests/fuzz/*.cc)
EPOCHFS_PRESET=fuzz scripts/build.sh "${names[@]}"

declare -A pid_by_name
for name in "${names[@]}"; do
  corpus_directory=build/fuzz/output/$name
  mkdir -p "$corpus_directory"
  "build/fuzz/bin/$name" -max_total_time="${1:-600}" -artifact_prefix="$corpus_directory-" \
    "$corpus_directory" 2>"$corpus_directory.log" &
  pid_by_name[$name]=$!
done

exit_status=0
for name in "${names[@]}"; do
  wait "${pid_by_name[$name]}" || exit_status=1
  tail --verbose --lines=2 "build/fuzz/output/$name.log"
done
exit "$exit_status"
