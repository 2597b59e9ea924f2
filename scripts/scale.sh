#!/usr/bin/env bash
# Runs this host's share of a scale scenario; see `scripts/scale.sh --help` and docs/sizing.md.
# `scripts/scale.sh summary REPORT...` merges the reports of all hosts.
# `scripts/scale.sh tail-latency DIRECTORY` measures the main job beside background work.
# `scripts/scale.sh one-machine DIRECTORY CASE...` measures the cases of docs/performance.md.
# `scripts/scale.sh overload DIRECTORY` offers the main job at twice its capacity for 20 s.
# `scripts/scale.sh stragglers DIRECTORY` measures the main job with slow and stalling nodes.
# `scripts/scale.sh time-table REPORT...` shows where the time of `main-job --time-table` went.
# `scripts/scale.sh coding DIRECTORY CASE...` measures the figures of docs/erasure-coding.md.
# `scripts/scale.sh snapshots DIRECTORY` measures the main job with and without a snapshot.
set -euo pipefail
tests_directory="$(dirname "$0")/../tests"
export PYTHONPATH="$tests_directory:$tests_directory/integration"
if [[ ${1-} =~ ^(summary|coding|snapshots|tail-latency|one-machine|overload|stragglers|time-table)$ ]]; then
  exec /usr/bin/python3 -m "scale.${1//-/_}" "${@:2}"
fi
exec /usr/bin/python3 -m scale "$@"
