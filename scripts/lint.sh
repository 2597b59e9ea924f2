#!/usr/bin/env bash
# Checks the format, lint rules and types of all C++, Python and shell code, tests included.
set -euo pipefail
cd "$(dirname "$0")/.."

# Prints the tracked and new files that match the patterns, separated by NUL.
list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

scripts/install-packages.sh build run test lint
list_files '*.c' '*.cc' '*.h' '*.proto' | xargs -0 clang-format-19 --dry-run --Werror
list_files '*.sh' .ci/run | xargs -0 shellcheck
list_files '*.py' | xargs -0 /usr/bin/python3 -m flake8
list_files '*.py' | xargs -0 /usr/bin/python3 -m mypy

scripts/build.sh epochfs_proto # clang-tidy needs the generated headers.
list_files '*.cc' | xargs -0 -n 1 -P "$(nproc)" \
  clang-tidy-22 -p build/release --quiet --extra-arg=-fno-caret-diagnostics
echo "Lint passed."
