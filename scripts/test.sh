#!/usr/bin/env bash
# Usage: test.sh [PYTEST_ARGUMENT...]
# Installs missing packages, builds, and runs the unit, simulation and integration tests.
# EPOCHFS_PRESET selects another preset of CMakePresets.json, such as asan.
set -euo pipefail
cd "$(dirname "$0")/.."

export EPOCHFS_BUILD_DIRECTORY=$PWD/build/${EPOCHFS_PRESET:-release}
scripts/install-packages.sh build run test
scripts/build.sh all
ctest --test-dir "$EPOCHFS_BUILD_DIRECTORY" --parallel "$(nproc)" --output-on-failure \
  --no-tests=error
# Debian's packages install for this interpreter, which may not be the first python3 on PATH.
python=/usr/bin/python3
[[ ${EPOCHFS_PRESET:-release} == release ]] || python=$EPOCHFS_BUILD_DIRECTORY/bin/sanitized_python
as_root=()
((EUID == 0)) || as_root=(sudo --preserve-env) # A writable mount needs root.
"${as_root[@]}" "$python" -m pytest --numprocesses="$(nproc)" "$@"
