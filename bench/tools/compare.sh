#!/usr/bin/env bash
# Usage: compare.sh FIRST,SECOND...
# Times unmodified tools on each file system, and fails if a result differs from that of the first
# file system. FIRST and SECOND are one directory on two clients; repeat the path of a local disk.
# Environment: WORKLOADS (default: all), RUN_COUNT (default 3).
set -euo pipefail
shopt -s inherit_errexit

script_directory=$(dirname "$(realpath "$0")")
readonly source_tree=/usr/include/c++

# Each workload runs in its directory on the first client, takes the same directory on the second
# client as $1, and prints its result.

run_snakemake() {
  cp -r "$input_directory"/{genome.fa,reads} .
  snakemake --snakefile "$script_directory/Snakefile" --cores 4 --latency-wait 0 \
    --config "second=$1" >&2
  bcftools view -H calls.vcf.gz | grep .
  for path in sorted/*.bam; do samtools view "$path" chr1:1000-500000; done
}

run_git() {
  cp -r "$source_tree" tree
  git init -q -b main
  git config user.name test
  git config user.email test@example.invalid
  git add .
  git commit -qm 'Add the tree'
  git -C "$1" checkout -qb moved
  git -C "$1" mv tree moved
  git -C "$1" commit -qm 'Move the tree'
  git checkout -q main
  git -C "$1" gc -q
  git fsck --strict
  git -C "$1" status --porcelain
  git rev-parse 'main^{tree}' 'moved^{tree}'
}

run_tar() {
  tar -xf "$input_directory/tree.tar"
  tar -C "$1" --sort=name -cf - .
}

run_rsync() {
  rsync -a "$source_tree/" tree
  rsync -a --link-dest=../tree "$1/tree/" "$1/snapshot"
  tar --sort=name -cf - tree snapshot
}

run_compile() {
  cp -r /usr/src/googletest/googletest/{include,src} .
  rm src/gtest-all.cc
  local sources=(src/*.cc)
  make -s -C "$1" -j8 CXX=g++ CXXFLAGS='-I. -Iinclude' "${sources[@]/%.cc/.o}" >&2
  g++ src/*.o -o program
  "$1/program" --gtest_print_time=0
  cat "$1/program"
}

run_sqlite() {
  local directory pid pids=()
  sqlite3 database 'PRAGMA journal_mode = DELETE; CREATE TABLE counts(value INTEGER UNIQUE);'
  for directory in . "$1"; do
    for _ in {1..200}; do
      echo 'BEGIN IMMEDIATE; INSERT INTO counts SELECT count(*) FROM counts; COMMIT;'
    done | sqlite3 -bail -cmd '.timeout 600000' "$directory/database" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  sqlite3 "$1/database" 'PRAGMA integrity_check; SELECT value FROM counts ORDER BY rowid;'
}

# Writes a genome of 1 million bases, four samples of 20,000 read pairs, and an archive.
generate_inputs() {
  /usr/bin/python3 - >genome.fa <<'PYTHON'
import random
print(">chr1", "".join(random.Random(1).choices("ACGT", k=1_000_000)), sep="\n")
PYTHON
  mkdir reads
  for seed in 1 2 3 4; do
    wgsim -S "$seed" -N 20000 -1 100 -2 100 genome.fa "reads/${seed}_"{1,2}.fq &>/dev/null
  done
  tar -C "$source_tree" -cf tree.tar .
}

# Writes the workload's result to the file $4. A failed workload keeps its directory.
measure_workload() {
  local workload=$1 result_path=$4 directory start_time_ms
  directory=$(mktemp -d -p "$(realpath "$2")")
  local -r second_directory=$(realpath "$3")/${directory##*/}
  start_time_ms=$(date +%s%3N)
  (cd "$directory" && "run_$workload" "$second_directory") >"$result_path" 2>"$log_path"
  printf '%-10s %8d ms  %s\n' "$workload" $(($(date +%s%3N) - start_time_ms)) "$2"
  rm -rf "$directory" "$log_path"
}

(($# > 0)) || { echo "usage: $0 FIRST,SECOND..." >&2; exit 2; }
"$script_directory/../../scripts/install-packages.sh" build tools
input_directory=$(mktemp -d)
log_path=$input_directory/workload.log
trap '[[ ! -e $log_path ]] || tail -n 40 "$log_path" >&2; rm -rf "$input_directory"' EXIT
(cd "$input_directory" && generate_inputs)

mismatch_count=0
for ((run_index = 0; run_index < ${RUN_COUNT:-3}; run_index++)); do
  for workload in ${WORKLOADS:-snakemake git tar rsync compile sqlite}; do
    rm -f "$input_directory/expected"
    for directories in "$@"; do
      measure_workload "$workload" "${directories%,*}" "${directories#*,}" "$input_directory/result"
      [[ -e $input_directory/expected ]] || cp "$input_directory"/{result,expected}
      if ! diff "$input_directory"/{expected,result} | head -n 4 >&2; then
        echo "the result of workload=$workload on $directories differs from that on $1" >&2
        ((++mismatch_count))
      fi
    done
  done
done
((mismatch_count == 0))
