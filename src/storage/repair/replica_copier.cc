#include "storage/repair/replica_copier.h"

#include <algorithm>

#include "storage/coding/fragment_rebuild.h"

namespace epochfs {

Task<Result<ReplicaDifference>> ReplicaCopier::ComparePage(const ReplicaGroup& group,
                                                           GroupId local_id, NodeId source,
                                                           SegmentId start_id) {
  CO_ASSIGN_OR_RETURN(RemotePage remote,
                      co_await ListRemoteSegments(group, local_id, source, start_id));
  const auto is_in_remote_page = [&](SegmentId id) {
    return remote.next_segment_id == SegmentId{} ||
           SegmentKey{group.group_id, id} < SegmentKey{group.group_id, remote.next_segment_id};
  };
  // A listed bucket is compared even if an append has made its digests equal since the request.
  for (const auto& [id, segment] : remote.segments) remote.digests[GetBucket(id)] = 0;
  ReplicaDifference difference{.next_segment_id = remote.next_segment_id,
                               .detached_segment_ids = std::move(remote.detached_segment_ids)};
  SegmentPage page{.next_segment_id = start_id};
  do {
    CO_ASSIGN_OR_RETURN(
        page, co_await store_.ListSegments(local_id, page.next_segment_id, remote.digests));
    for (const SegmentSummary& local : page.segments) {
      const auto match = remote.segments.find(local.segment_id);
      if (match != remote.segments.end()) {
        if (match->second.length <= local.length) remote.segments.erase(match);
      } else if (is_in_remote_page(local.segment_id) &&
                 difference.local_only_segments.size() < ReplicaDifference::kMaxLocalOnlyCount) {
        difference.local_only_segments.push_back({local_id, local.segment_id});
      }
    }
  } while (page.next_segment_id != SegmentId{} && is_in_remote_page(page.next_segment_id));
  for (const auto& [id, segment] : remote.segments) {
    if (segment.group_version < group.version) difference.longer_segments.push_back(segment);
  }
  co_return difference;
}

Task<Result<ReplicaCopier::RemotePage>> ReplicaCopier::ListRemoteSegments(const ReplicaGroup& group,
                                                                          GroupId local_id,
                                                                          NodeId source,
                                                                          SegmentId start_id) {
  CO_ASSIGN_OR_RETURN(const Address address, GetNodeAddress(node_epoch_.map(), source));
  pb::ListSegmentsRequest request;
  // After a forced restore, the former member at the local index may be a member at another.
  const bool is_predecessor =
      group.is_coded() && group.former_node_ids[GetFragmentIndex(local_id)] == source;
  request.set_group_id(ToInteger(is_predecessor ? local_id : GetStorageIdOfNode(group, source)));
  request.set_node_id(ToInteger(source));
  request.set_group_version(group.version);
  request.set_start_segment_id(ToInteger(start_id));
  const BucketDigests& digests = store_.usage().GetGroupUsage(local_id).bucket_digests;
  request.mutable_bucket_digests()->Add(digests.begin(), digests.end());
  CO_ASSIGN_OR_RETURN(const auto response, co_await rpc_.Call(kListSegments, address, request));
  RemotePage page{.next_segment_id = SegmentId{response.next_segment_id()}};
  for (const pb::SegmentInfo& info : response.segments()) {
    const SegmentId id{info.segment_id()};
    page.segments[id] = {id, info.length(), info.group_version()};
  }
  for (const uint64_t id : response.detached_segment_ids()) {
    page.detached_segment_ids.push_back(SegmentId{id});
  }
  std::copy_n(response.bucket_digests().begin(),
              std::min<size_t>(response.bucket_digests_size(), kBucketCount), page.digests.begin());
  co_return page;
}

Task<Status> ReplicaCopier::CopySegment(const ReplicaGroup& group, SegmentSummary target,
                                        NodeId source, pb::SpaceClass space_class) {
  const SegmentKey key{GetStorageIdOfNode(group, node_epoch_.node_id()), target.segment_id};
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  const uint32_t deletion_count = segment->deletion_count();
  while (segment->length() < target.length && segment->deletion_count() == deletion_count) {
    const RecordQuery query{group,
                            key.group_id,
                            target.segment_id,
                            target.group_version,
                            segment->length(),
                            kMaxSegmentRecordCount};
    const uint64_t remaining_bytes = target.length - query.offset;
    const Semaphore::Permit permit = co_await buffer_.Acquire(
        group.is_coded() ? (group.code.data_count + 1) * std::min(remaining_bytes, kMaxRecordSize)
                         : std::min(remaining_bytes, kMaxReadSize));
    Result<std::vector<Record>> fetched;
    if (!group.is_coded()) fetched = co_await FetchRecords(rpc_, node_epoch_.map(), source, query);
    if (group.is_coded() || HasErrorCode(fetched, ErrorCode::kCorrupt))
      fetched = co_await FetchRecordFromAnyMember(query);
    CO_ASSIGN_OR_RETURN(const std::vector<Record> records, std::move(fetched));
    if (records.empty()) break;  // The process that listed the segment has deleted it.
    CO_RETURN_IF_ERROR(co_await AppendRecords(*segment, deletion_count, records, space_class));
  }
  co_return {};
}

Task<Status> ReplicaCopier::CopyDetachedRecords(const ReplicaGroup& group, SegmentId segment_id,
                                                std::span<const NodeId> sources,
                                                pb::SpaceClass space_class) {
  const SegmentKey key{group.group_id, segment_id};
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  const uint32_t deletion_count = segment->deletion_count();
  // The record at offset 0 is never detached, so CopySegment has copied it if any node has it.
  while (segment->length() > 0 && segment->deletion_count() == deletion_count) {
    const RecordQuery query{.group = group,
                            .storage_id = group.group_id,
                            .segment_id = segment_id,
                            .registered_version = segment->group_version(),
                            .offset = segment->length(),
                            .max_count = 1,
                            .should_include_detached = true};
    const Semaphore::Permit permit = co_await buffer_.Acquire(kMaxRecordSize);
    std::vector<Record> records = co_await store_.ReadDetachedRecord(key, query.offset);
    Status failure;
    for (const NodeId source : sources) {
      if (!records.empty()) break;
      if (Result<std::vector<Record>> fetched =
              co_await FetchRecords(rpc_, node_epoch_.map(), source, query)) {
        records = *std::move(fetched);
      } else if (fetched.error().code != ErrorCode::kCorrupt) {  // CopySegment reports damage.
        failure = std::unexpected(fetched.error());
      }
    }
    if (records.empty()) co_return failure;
    CO_RETURN_IF_ERROR(co_await AppendRecords(*segment, deletion_count, records, space_class));
  }
  co_return {};
}

Task<Status> ReplicaCopier::AppendRecords(Segment& segment, uint32_t deletion_count,
                                          std::span<const Record> records,
                                          pb::SpaceClass space_class) {
  for (const Record& record : records) {
    CO_RETURN_IF_ERROR(co_await store_.RetryWhileBlocked([&]() -> Result<CommitPtr> {
      if (segment.deletion_count() != deletion_count) return nullptr;
      return store_.Append(segment, record, space_class, LogKind::kBackground);
    }));
  }
  CO_RETURN_IF_ERROR(co_await WaitForCommit(segment.pending().last_commit));
  rpc_.runtime().ReachTracePoint("storage.records_copied");
  co_return {};
}

Task<Status> ReplicaCopier::RepairRecord(Segment& segment, uint64_t offset) {
  const ReplicaGroup* group = node_epoch_.map().FindGroup(segment.key().group_id);
  if (group == nullptr) {
    co_return MakeError(ErrorCode::kNotFound, "group_id={} is not in the map",
                        segment.key().group_id);
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<Record> records,
      co_await FetchRecordFromAnyMember({.group = *group,
                                         .storage_id = segment.key().group_id,
                                         .segment_id = segment.key().segment_id,
                                         .registered_version = segment.group_version(),
                                         .offset = offset}));
  CO_ASSIGN_OR_RETURN(const CommitPtr commit, co_await store_.RetryWhileBlocked([&] {
    return store_.Replace(segment, records.front());
  }));
  co_return co_await WaitForCommit(commit);
}

Task<Result<std::vector<Record>>> ReplicaCopier::FetchRecordFromAnyMember(RecordQuery query) {
  query.max_count = 1;
  query.should_include_detached = true;
  if (query.group.is_coded()) {
    CO_ASSIGN_OR_RETURN(Record record,
                        co_await RebuildFragmentRecord(rpc_, node_epoch_, std::move(query)));
    co_return std::vector{std::move(record)};
  }
  ErrorCode code = ErrorCode::kCorrupt;
  std::vector<NodeId> sources(query.group.node_ids.begin(), query.group.node_ids.end());
  std::ranges::copy(query.group.former_node_ids, std::back_inserter(sources));
  std::erase(sources, node_epoch_.node_id());
  for (const NodeId source : sources) {
    Result<std::vector<Record>> records =
        co_await FetchRecords(rpc_, node_epoch_.map(), source, query);
    if (records && !records->empty()) co_return records;
    if (records && query.group.HasIntactMember(source)) code = ErrorCode::kNotFound;
  }
  co_return MakeError(code, "no reachable node has an intact copy of segment_id={} at offset={}",
                      query.segment_id, query.offset);
}

}  // namespace epochfs
