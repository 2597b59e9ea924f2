#!/usr/bin/env bash
# Usage: build.sh [TARGET...]
# Installs missing packages and builds build/release/bin/epochfs, or the given targets.
# EPOCHFS_PRESET selects another preset of CMakePresets.json, such as asan.
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${EPOCHFS_PRESET:-release}
scripts/install-packages.sh build run
[[ $preset == release ]] || scripts/install-packages.sh sanitize
cmake --preset "$preset" --log-level=WARNING >/dev/null
cmake --build --preset "$preset" --target "${@:-epochfs}"
