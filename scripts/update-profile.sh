#!/usr/bin/env bash
# Rewrites packaging/optimization.proftext, the profile that release builds are optimized with.
# Needs root. See journal/profile-guided-optimization.md.
set -euo pipefail
cd "$(dirname "$0")/.."

# A function whose counters are all lower is left out. It is then compiled as without a profile,
# instead of for size.
min_count=20000

export EPOCHFS_BUILD_DIRECTORY=$PWD/build/instrumented
EPOCHFS_PRESET=instrumented scripts/build.sh
scripts/install-packages.sh test
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
export LLVM_PROFILE_FILE=$directory/%4m.profraw

# Runs in a mount: tree walks, a shard's failover and a storage node's catch-up.
walk_trees() {
  local program=$EPOCHFS_BUILD_DIRECTORY/bin/epochfs cluster=${EPOCHFS_CONFIG%/*}
  "$program" cluster stop "$cluster" metadata-0 storage-0
  cp -a /usr/include/linux .
  "$program" cluster start "$cluster" metadata-0 storage-0
  for _ in {1..5}; do
    ls -lR linux
    grep -rc include linux
    chmod -R g+w linux
  done >/dev/null
  rm -r linux
}

scripts/scale.sh one-machine /dev/shm main,shared-directory,small-reads --seconds 15 --mount-count 4
scripts/scale.sh one-machine /var/tmp main@200,appends --seconds 10 \
  --setup-command "bash -ec '$(declare -f walk_trees); walk_trees'"
scripts/scale.sh one-machine /dev/shm streams,creates --mount-count 0
scripts/scale.sh coding /dev/shm large-files --size-mib 256

# A record has a name, a hash, the number of counters, the counters and optional value profiles.
llvm-profdata-19 merge --text --sparse "$directory"/*.profraw | sed '/^#/d' |
  awk -v min_count="$min_count" '
    BEGIN { RS = ""; FS = "\n"; ORS = "\n\n"; printf ":ir\n" }
    { sub(/^:ir\n/, "") }
    { for (line = 4; line < 4 + $3; ++line) if ($line >= min_count) { print; next } }
  ' >packaging/optimization.proftext
