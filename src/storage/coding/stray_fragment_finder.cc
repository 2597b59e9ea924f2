#include "storage/coding/stray_fragment_finder.h"

#include "proto/storage.pb.h"
#include "storage/store/segment_cursor.h"

namespace epochfs {

Task<Result<std::optional<StripeCode>>> StrayFragmentFinder::FindStrayCode(
    GroupId storage_id, bool should_check_replica_references) {
  SegmentCursor cursor(store_, storage_id);
  while (true) {
    CO_ASSIGN_OR_RETURN(std::vector<SegmentKey> keys, co_await cursor.ReadNextBatch());
    if (keys.empty()) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(const StripeCode code, co_await ReadCode(keys.front()));
    if (code == StripeCode{} && !should_check_replica_references) co_return code;
    CO_ASSIGN_OR_RETURN(const bool is_referenced, co_await IsAnyReferenced(std::move(keys)));
    if (is_referenced) co_return code;
  }
}

Task<Result<bool>> StrayFragmentFinder::IsAnyReferenced(std::vector<SegmentKey> keys) {
  const size_t key_count = keys.size();
  const OrphanCollector::ReferenceCheck check =
      co_await collector_.CheckReferences(std::move(keys));
  if (check.unreferenced_keys.size() + check.unanswered_keys.size() < key_count) co_return true;
  if (check.unanswered_keys.empty()) co_return false;
  co_return MakeError(ErrorCode::kUnavailable, "the authority of segment_id={} did not answer",
                      check.unanswered_keys.front().segment_id);
}

Task<Result<StripeCode>> StrayFragmentFinder::ReadCode(SegmentKey key) {
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  CO_ASSIGN_OR_RETURN(const std::vector<Record> records,
                      co_await store_.reader().ReadRecords(*segment, 0, /*max_count=*/1));
  if (records.empty())
    co_return MakeError(ErrorCode::kUnavailable, "segment_id={} was deleted", key.segment_id);
  pb::RecordHeader header;
  header.ParseFromString(records.front().metadata);
  co_return StripeCode::Create(header.fragment().data_count(), header.fragment().parity_count())
      .value_or(StripeCode{});
}

}  // namespace epochfs
