#!/usr/bin/env bash
# Usage: package.sh OUTPUT_DIRECTORY
# Installs missing packages, builds, and writes the Debian package and the Python wheel.
set -euo pipefail

if (($# != 1)) || [[ $1 == -* ]]; then
  echo "Usage: $0 OUTPUT_DIRECTORY" >&2
  exit 2
fi
umask 022
mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

scripts/install-packages.sh build run package
EPOCHFS_PRESET=release scripts/build.sh package_content
cpack --config build/release/CPackConfig.cmake -B "$staging_directory" >&2

# setuptools writes into the source directory, so it gets a copy.
cp -r python "$staging_directory"
cp LICENSE "$staging_directory/python"
PYTHONWARNINGS=ignore /usr/bin/python3 -m build --wheel --no-isolation \
  --outdir "$staging_directory" "$staging_directory/python" >/dev/null
cp -v "$staging_directory"/*.{deb,whl} "$output_directory" | sed "s/.* -> /Wrote /"
