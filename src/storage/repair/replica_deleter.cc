#include "storage/repair/replica_deleter.h"

#include "storage/store/segment_cursor.h"

namespace epochfs {

Task<Result<size_t>> ReplicaDeleter::DeleteReplica(ReplicaGroup group, GroupId storage_id) {
  if (!store_.usage().groups().contains(storage_id)) co_return 0;
  // With it on the disk, no earlier map can take this node for a holder of the replica.
  CO_RETURN_IF_ERROR(co_await lineage_guard_.StoreVerifiedLineage());
  MissingSegments missing;
  for (size_t index = 0; index < group.member_count(); ++index) {
    if (group.GetStorageId(index) != storage_id) continue;
    CO_RETURN_IF_ERROR(
        co_await CompareWithMember(group, storage_id, group.node_ids[index], missing));
  }
  // A holder of stray fragments becomes a former member, which must have all of its fragments.
  const bool is_holder = group.is_coded() && !missing.keys.empty();
  for (SegmentCursor cursor(store_, storage_id); !missing.is_truncated && !is_holder;) {
    CO_ASSIGN_OR_RETURN(std::vector<SegmentKey> keys, co_await cursor.ReadNextBatch());
    if (keys.empty()) break;
    std::erase_if(keys, [&](const SegmentKey& key) { return missing.keys.contains(key); });
    CO_RETURN_IF_ERROR(co_await store_.DeleteSegments(keys));
  }
  if (missing.referenced_count > 0 || (missing.keys.empty() && !missing.is_truncated))
    co_return missing.referenced_count;
  co_return MakeError(ErrorCode::kUnavailable, "storage_id={} has unconfirmed segments",
                      storage_id);
}

// A member's copy may be shorter, by records that were never acknowledged.
Task<Status> ReplicaDeleter::CompareWithMember(const ReplicaGroup& group, GroupId storage_id,
                                               NodeId member_id, MissingSegments& missing) {
  ReplicaDifference difference;
  do {
    CO_ASSIGN_OR_RETURN(difference, co_await copier_.ComparePage(group, storage_id, member_id,
                                                                 difference.next_segment_id));
    std::vector<SegmentKey>& keys = difference.local_only_segments;
    missing.is_truncated |= keys.size() >= ReplicaDifference::kMaxLocalOnlyCount;
    std::erase_if(keys, [&](const SegmentKey& key) { return missing.keys.contains(key); });
    const OrphanCollector::ReferenceCheck check = co_await collector_.CheckReferences(keys);
    CO_RETURN_IF_ERROR(
        co_await DeleteUnreferencedSegments(runtime_, store_, check.unreferenced_keys));
    missing.referenced_count +=
        keys.size() - check.unreferenced_keys.size() - check.unanswered_keys.size();
    missing.is_truncated |= missing.keys.size() >= ReplicaDifference::kMaxLocalOnlyCount;
    if (missing.is_truncated) break;
    missing.keys.insert(keys.begin(), keys.end());
    for (const SegmentKey& key : check.unreferenced_keys) missing.keys.erase(key);
  } while (difference.next_segment_id != SegmentId{});
  co_return {};
}

}  // namespace epochfs
