#!/usr/bin/env bash
# Usage: check-promises.sh [PYTEST_ARGUMENT...]
# Builds the program and runs the long fault scenarios of docs/guarantees.md. It needs root: the
# partition scenarios use packet filters in a private network namespace.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh run test partition
scripts/build.sh epochfs epochfs_shared
scripts/build-previous-release.sh
unshare --net sh -c 'ip link set lo up && exec "$@"' sh \
  /usr/bin/python3 -m pytest -m long_scenario -rA "$@"
