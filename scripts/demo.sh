#!/usr/bin/env bash
# Usage: demo.sh [BENCH_ARGUMENT...]
# Builds EpochFS and runs the main job, with three feed consumers, on a temporary local cluster.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
PATH=$PWD/build/${EPOCHFS_PRESET:-release}/bin:$PATH
cluster_directory=$(mktemp --directory --tmpdir epochfs-demo.XXXXXX)
export EPOCHFS_CONFIG=$cluster_directory/epochfs.toml

remove_cluster() {
  [[ ! -e $EPOCHFS_CONFIG ]] || epochfs cluster down "$cluster_directory"
  rm -rf "$cluster_directory"
}
trap remove_cluster EXIT

run_step() {
  printf '\n$ %s\n' "$*"
  "$@"
}

run_step epochfs cluster up "$cluster_directory" --storage-quota 16GiB
run_step epochfs bench "$@"
run_step epochfs status
