#!/usr/bin/env bash
# Usage: build-previous-release.sh
# Builds the previous release's `epochfs` from this repository's history, in build/previous-release,
# for the tests of a rolling upgrade.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=0b0c266 # Release 0.2.0.
source_directory=build/previous-release

if ! git cat-file -e "$commit^{commit}"; then
  echo "The previous release, commit $commit, needs a clone with the full Git history." >&2
  exit 1
fi
# Unlike an archive, a clone gives the program its own commit as its version.
[[ -d $source_directory/.git ]] || git clone --quiet --shared --no-checkout . "$source_directory"
git -C "$source_directory" checkout --quiet --detach "$commit"
env -u EPOCHFS_PRESET "$source_directory/scripts/build.sh" epochfs
