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
cut=src/metadata/snapshots/cut_service.cc
undo=src/metadata/versions/preserving_transaction.cc
check_defect 'a cut without synchronous commits' simulation_test 'Snapshot*' \
  "$cut" 'while (HasExclusiveStream(*session)) {' 'while (false) {'
check_defect 'a freeze that skips round 1' snapshots_test '*.SuccessorRefuses*' \
  "$cut" 'CheckRound(snapshot_id, synchronized_snapshot_id_)' 'cuts_.BeginRounds(snapshot_id, 1s)'
check_defect 'synchronizing another writer' snapshots_test '*.SuccessorRefuses*' \
  "$cut" '!= shard_.rpc.instance_id()' '== InstanceId{}'
check_defect 'a check that covers only known streams' snapshots_test '*.CheckThatOvertakes*' \
  src/client/client_instance.cc 'context_.synchronous_commits.RecordPending(' \
  'if (file_writer_.HasStream(GetShard(inode_id))) context_.synchronous_commits.RecordPending('
check_defect 'a new stream without the mode' snapshots_test '*.StreamThatOpensDuring*' \
  src/metadata/files/stream_table.cc 'GetPendingSnapshotId(transaction)' '0'
check_defect 'any response ends the mode' snapshots_test '*.SynchronousCommitsLast*' \
  src/client/files/file_stream.cc 'reply->message.finished_snapshot_id()' \
  'request.pending_snapshot_id()'
check_defect 'exposing a write before its commit' snapshots_test '*.WriterDoesNotSee*' \
  src/client/files/file_stream.cc 'write.mtime_ns, is_hidden)' 'write.mtime_ns, false)'
check_defect 'a freeze with a prepared transaction' snapshots_test '*.RenameBetweenShards*' \
  src/metadata/namespace/namespace_service.cc 'co_await participant_.WaitUntilNoneIsPrepared();' ''
check_defect 'a freeze that lets attempts commit' snapshots_test '*.RenameBetweenShards*' \
  src/metadata/namespace/namespace_service.cc 'decisions_.AbortPendingTransactions();' ''
check_defect 'receiving a batch from after the cut' snapshots_test '*.SplitMovesNoEntry*' \
  src/metadata/namespace/directory_splitter.cc 'GetLastCutId(transaction)' '0'
check_defect 'a freeze with a batch in transit' snapshots_test '*.SplitMovesNoEntry*' \
  src/metadata/namespace/namespace_service.cc 'co_await splitter_.WaitUntilBatchesAreDelivered();' ''
check_defect 'ignoring an added shard' snapshots_test '*.ShardThatIsAdded*' \
  src/metadata/snapshots/cut_rounds.cc 'freeze.shard_count() > shard_count' 'false'
check_defect 'preserving the new value' snapshots_test '*.PreservesFilesWithManyExtents*' \
  "$undo" 'EncodeUndoValue(old_value)' 'EncodeUndoValue(new_value ? new_value : old_value)'
check_defect 'ignoring the rows of a deleted snapshot' snapshots_test '*.ChangesDuringThePurge*' \
  "$undo" 'cuts_.deleted_cuts().rbegin()' 'cuts_.deleted_cuts().rend()'
check_defect 'keeping absence markers' snapshots_test '*.TemporaryFilesLeave*' \
  "$undo" 'new_value || !listed.is_absence_marker' 'true'
check_defect 'deleting a segment that a snapshot has' snapshots_test '*.OrphanCollectorKeeps*' \
  src/metadata/files/segment_ledger.cc '!is_passing_segments_ &&' 'false &&'
check_defect 'excluding a file with two links' snapshots_test '*.ExclusionIsEvaluated*' \
  src/metadata/snapshots/exclusion_checker.cc 'link_count() > 1' 'link_count() > 2'
check_defect 'one exclusion result for all snapshots' snapshots_test '*.ExclusionIsEvaluated*' \
  src/metadata/files/segment_ledger.cc \
  'TryRetainSegment(transaction_, *usage, segment.inode_id, snapshot_id);' '(void)snapshot_id;'
check_defect 'undo rows in the last reserve' snapshots_test '*.RemovalsThatPreserveRows*' \
  "$undo" 'if (is_data_removal_)' 'if (false)'
check_defect 'compacting retained segments' snapshots_test '*.CompactionOfAFullPool*' \
  src/metadata/files/file_compactor.cc '!IsSegmentInSnapshot(transaction, *usage)' 'usage != nullptr'
check_defect 'a lost cut that passes as deleted' snapshots_test '*.ShardThatHasLostItsCut*' \
  src/metadata/snapshots/snapshot_reader.cc '!state.is_readable()' 'true'
check_defect 'a cut after the deletion' snapshots_test '*.CutThatArrivesAfter*' \
  "$cut" 'cuts_.FinishRounds(request.snapshot_id());' ''
check_defect 'waiting for a client without a limit' snapshots_test '*.LiveClientThatDoesNot*' \
  "$cut" 'CapabilityTable::RevokeGrant(*grant);' '(void)grant;'
check_defect 'an unbounded scan in a listing' snapshots_test '*.EachRequestOfAListing*' \
  src/metadata/snapshots/snapshot_reader.cc 'view.LimitEntryScans();' ''
check_defect 'deleted rows on an idle shard' snapshots_test '*.IdleShardReturns*' \
  src/shard/server/checkpointer.cc 'if (co_await ShrinkDatabase()) co_return;' ''

check_defect 'coding during the recovery of shares' client_test '*.NoSegmentIsCodedUntil*' \
  src/metadata/coding/segment_coder.cc 'RETURN_IF_ERROR(CheckSharesAreKnown(transaction));' ''
check_defect 'reading every replica of a source' coding_test '*.OnlyOneReplicaIsRead' \
  src/storage/store/segment_reader.cc 'scope == VerificationScope::kHeaders' '(void)scope, false'
check_defect 'the same concurrency for any node count' coding_test '*.BusyNodesEncode*' \
  src/metadata/coding/segment_coder.cc '2 * map.nodes().size()' '0 * map.nodes().size()'
check_defect 'compacting what is about to be coded' coding_test '*.ContainersAreNotCompacted*' \
  src/storage/store/space_reclaimer.cc 'kPostponementDuration = 1min' 'kPostponementDuration = 0s'
check_defect 'compacting at full speed after coding' coding_test '*.CompactionAfterCoding*' \
  src/storage/store/space_reclaimer.cc 'kBusyTimePerByte = 1900ns' 'kBusyTimePerByte = 0ns'
exit "$exit_code"
