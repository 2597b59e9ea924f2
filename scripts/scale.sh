#!/usr/bin/env bash
# Runs this host's share of a scale scenario; see `scripts/scale.sh --help` and docs/sizing.md.
# `scripts/scale.sh summary REPORT...` merges the reports of all hosts.
set -euo pipefail
tests_directory="$(dirname "$0")/../tests"
export PYTHONPATH="$tests_directory:$tests_directory/integration"
if [[ ${1-} == summary ]]; then
  exec /usr/bin/python3 -m scale.summary "${@:2}"
fi
exec /usr/bin/python3 -m scale "$@"
