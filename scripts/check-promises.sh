#!/usr/bin/env bash
# Usage: check-promises.sh [PYTEST_ARGUMENT...]
# Runs the long fault scenarios on the program that build.sh built. It needs root, because the
# partition scenarios use packet filters in a private network namespace.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh run test partition
unshare --net sh -c 'ip link set lo up && exec "$@"' sh \
  /usr/bin/python3 -m pytest -m long_scenario -rA "$@"
