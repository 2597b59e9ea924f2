#include "storage/repair/replica_copier.h"

#include <algorithm>

#include "base/metrics.h"

namespace epochfs {
namespace {

constexpr Duration kFetchTimeout = 15s;
constexpr size_t kMaxLocalOnlyCount = 200'000;

const Counter kCopiedBytes("epochfs_storage_copied_bytes_total",
                           "Payload bytes copied from other nodes by catch-up and repair.");

Result<std::vector<Record>> ParseRecords(const pb::QuerySegmentResponse& response, Bytes payload,
                                         uint64_t group_version) {
  std::vector<Record> records;
  for (const pb::RecordInfo& info : response.records()) {
    ASSIGN_OR_RETURN(records.emplace_back(),
                     ValidateRecord({.segment_offset = info.segment_offset(),
                                     .group_version = group_version,
                                     .metadata = info.header().SerializeAsString(),
                                     .payload = payload.Slice(0, info.length())},
                                    info.checksum()));
    payload = payload.Slice(records.back().payload.size());
  }
  return records;
}

}  // namespace

Task<Result<ReplicaDifference>> ReplicaCopier::ComparePage(const ReplicaGroup& group, NodeId source,
                                                           SegmentId start_id) {
  CO_ASSIGN_OR_RETURN(RemotePage remote, co_await ListRemoteSegments(group, source, start_id));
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
        page, co_await store_.ListSegments(group.group_id, page.next_segment_id, remote.digests));
    for (const SegmentSummary& local : page.segments) {
      const auto match = remote.segments.find(local.segment_id);
      if (match != remote.segments.end()) {
        if (match->second.length <= local.length) remote.segments.erase(match);
      } else if (is_in_remote_page(local.segment_id) &&
                 difference.local_only_segments.size() < kMaxLocalOnlyCount) {
        difference.local_only_segments.push_back({group.group_id, local.segment_id});
      }
    }
  } while (page.next_segment_id != SegmentId{} && is_in_remote_page(page.next_segment_id));
  for (const auto& [id, segment] : remote.segments) {
    if (segment.group_version < group.version) difference.longer_segments.push_back(segment);
  }
  co_return difference;
}

Task<Result<ReplicaCopier::RemotePage>> ReplicaCopier::ListRemoteSegments(const ReplicaGroup& group,
                                                                          NodeId source,
                                                                          SegmentId start_id) {
  CO_ASSIGN_OR_RETURN(const Address address, GetAddress(source));
  pb::ListSegmentsRequest request;
  request.set_group_id(ToInteger(group.group_id));
  request.set_node_id(ToInteger(source));
  request.set_group_version(group.version);
  request.set_start_segment_id(ToInteger(start_id));
  const BucketDigests& digests = store_.usage().GetGroupUsage(group.group_id).bucket_digests;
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
  const SegmentKey key{group.group_id, target.segment_id};
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  const uint32_t deletion_count = segment->deletion_count();
  while (segment->length() < target.length && segment->deletion_count() == deletion_count) {
    const RecordQuery query{group, target.segment_id, target.group_version, segment->length(),
                            kMaxSegmentRecordCount};
    const Semaphore::Permit permit =
        co_await buffer_.Acquire(std::min(target.length - query.offset, kMaxReadSize));
    Result<std::vector<Record>> fetched = co_await FetchRecords(source, query);
    if (HasErrorCode(fetched, ErrorCode::kCorrupt))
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
      if (Result<std::vector<Record>> fetched = co_await FetchRecords(source, query)) {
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
                                         .segment_id = segment.key().segment_id,
                                         .registered_version = segment.group_version(),
                                         .offset = offset}));
  CO_ASSIGN_OR_RETURN(const CommitPtr commit, co_await store_.RetryWhileBlocked([&] {
    return store_.Replace(segment, records.front());
  }));
  co_return co_await WaitForCommit(commit);
}

Result<Address> ReplicaCopier::GetAddress(NodeId node_id) const {
  const pb::NodeInfo* node = node_epoch_.map().FindNode(node_id);
  if (node != nullptr && node->is_up()) return node->address();
  return MakeError(ErrorCode::kUnavailable, "node_id={} is down", node_id);
}

Task<Result<std::vector<Record>>> ReplicaCopier::FetchRecords(NodeId source, RecordQuery query) {
  CO_ASSIGN_OR_RETURN(const Address address, GetAddress(source));
  pb::QuerySegmentRequest request;
  request.set_segment_id(ToInteger(query.segment_id));
  request.set_group_id(ToInteger(query.group.group_id));
  request.set_node_id(ToInteger(source));
  request.set_group_version(query.group.version);
  request.set_start_offset(query.offset);
  request.set_max_record_count(query.max_count);
  request.set_should_include_payload(true);
  request.set_should_include_detached(query.should_include_detached);
  Bytes payload;
  CO_ASSIGN_OR_RETURN(
      const pb::QuerySegmentResponse response,
      co_await rpc_.Call(
          kQuerySegment, address, request,
          {.timeout = kFetchTimeout, .lane = Lane::kData, .response_payload = &payload}));
  kCopiedBytes.Increment(static_cast<double>(payload.size()));
  co_return ParseRecords(response, std::move(payload), query.registered_version);
}

Task<Result<std::vector<Record>>> ReplicaCopier::FetchRecordFromAnyMember(RecordQuery query) {
  query.max_count = 1;
  query.should_include_detached = true;
  ErrorCode code = ErrorCode::kCorrupt;
  std::vector<NodeId> sources(query.group.node_ids.begin(), query.group.node_ids.end());
  std::ranges::copy(query.group.former_node_ids, std::back_inserter(sources));
  std::erase(sources, node_epoch_.node_id());
  for (const NodeId source : sources) {
    Result<std::vector<Record>> records = co_await FetchRecords(source, query);
    if (records && !records->empty()) co_return records;
    if (records && query.group.HasIntactMember(source)) code = ErrorCode::kNotFound;
  }
  co_return MakeError(code, "no reachable node has an intact copy of segment_id={} at offset={}",
                      query.segment_id, query.offset);
}

}  // namespace epochfs
