#!/usr/bin/env bash
# Applies deliberate defects to a scratch copy, one at a time. Succeeds if, for each defect,
# a test passes without it and fails with it.
set -euo pipefail
cd "$(dirname "$0")/.."

scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
git ls-files -z | xargs -0 cp --parents -t "$scratch_directory"
cd "$scratch_directory"
cmake --preset release >/dev/null

run_tests() {
  ninja --quiet -C build/release "$1" || exit
  "build/release/bin/$1" --gtest_filter="$2" --gtest_fail_fast >test.log 2>&1
}

check_defect() {
  local description=$1 program=$2 filter=$3 path=$4 original=$5 replacement=$6 content
  content=$(<"$path")
  if [[ $content != *"$original"* ]] || ! run_tests "$program" "$filter"; then
    echo "ERROR: $description: $path lacks '$original', or $program fails without the defect"
    exit_code=1
    return
  fi
  printf '%s\n' "${content/"$original"/"$replacement"}" >"$path"
  if ! run_tests "$program" "$filter" && grep -q '^\[  FAILED  \]' test.log; then
    echo "DETECTED: $description: $(grep -m 1 '^\[  FAILED  \]' test.log)"
  else
    echo "UNDETECTED: $description"
    exit_code=1
  fi
  printf '%s\n' "$content" >"$path"
}

exit_code=0
check_defect 'ENOSPC before the cancel commits' metadata_test '*.NoSpaceIsReturned*' \
  src/client/files/file_writer.cc 'co_await used.stream->WaitUntilClosed();' ''
check_defect 'applying a retried request twice' metadata_test 'SessionTest.Duplicate*' \
  src/metadata/sessions/request_executor.cc 'if (has_outcome)' 'if (has_outcome && false)'
check_defect 'acknowledging at two replicas' stream_test '*.TwoReplicasDoNotAcknowledge' \
  src/stream/segment_appender.cc 'record.synced_replicas.set(replica_index).all()' \
  '(record.synced_replicas.set(replica_index).count() >= 2 && record.synced_replicas.set().all())'
check_defect 'skipping the sync' storage_test '*.KeepsAcknowledgedRecords*' \
  src/storage/log/write_scheduler.cc 'file.WriteAndSync(offset' 'file.Write(offset'
check_defect 'skipping the blocklist check on one replica' storage_test 'Fencing*' \
  src/storage/service/append_handler.cc 'if (map.IsBlocklisted(writer))' \
  'if (map.IsBlocklisted(writer) && node_epoch_.node_id() != NodeId{1})'
check_defect 'ignoring the barrier' client_test '*.HoldsOnlyTheFileWhoseBarrier*' \
  src/client/epoch_gate.cc 'if (map_follower_.epoch() < barrier_epoch) return false;' ''
check_defect 'trimming past an unacknowledged record' feed_test '*.RetainsArchiveUntil*' \
  src/feed/server/feed_archiver.cc 'RemoveObsoleteSegments(retention.lowest_cursor.acknowledged_record())' \
  'RemoveObsoleteSegments(shard_.feed_buffer.last_record())'
check_defect 'copying from a node that has not registered' simulation_test '*.InvariantsHold*' \
  src/storage/service/storage_service.cc 'const auto check_recipient =' \
  'if constexpr (requires { request.should_fence(); }) {
     if (!request.should_fence()) co_return co_await (this->*handler)(context, request);
   }
   const auto check_recipient ='
exit "$exit_code"
