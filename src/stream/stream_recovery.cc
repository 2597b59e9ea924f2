#include "stream/stream_recovery.h"

#include <algorithm>

#include "base/metrics.h"
#include "map/cluster_map.h"
#include "runtime/backoff.h"
#include "stream/storage_methods.h"
#include "stream/stream_writer.h"
#include "stream/write_assembler.h"

namespace epochfs {
namespace {

// How long to wait for the other replicas after the first answer. They can only save a rewrite.
constexpr Duration kFenceGracePeriod = 100ms;
constexpr Duration kQueryTimeout = 3s;
// The only replica of an unacknowledged part may fail after it answered.
constexpr Duration kTailReadTimeout = 5s;
constexpr uint32_t kRecordsPerPage = 4096;

const Counter kRecoveryCount("epochfs_stream_recoveries_total", "Streams recovered.");
const Counter kInconsistentStreamCount(
    "epochfs_stream_inconsistent_recoveries_total",
    "Recovered streams in which a client reported a write as acknowledged that no replica had.");
const Counter kRewrittenByteCount("epochfs_stream_rewritten_bytes_total",
                                  "Bytes of recovered tails that were copied to a healthy group.");

// The answers of a segment's trusted replicas, each of which now rejects the writer.
struct FenceResult {
  std::vector<NodeId> nodes;
  uint64_t shortest_length = UINT64_MAX;
  TimePoint last_request_time = TimePoint::min();  // The latest that any of them may have accepted.
};

struct FencedSegment {
  std::vector<StoredPart> parts;  // Those that every fenced replica has.
  TimePoint last_request_time;    // An upper bound.
};

Task<Result<pb::QuerySegmentResponse>> QueryReplica(StorageClient& storage, NodeId node_id,
                                                    pb::QuerySegmentRequest query,
                                                    Duration timeout) {
  query.set_node_id(ToInteger(node_id));
  co_return co_await storage.CallNode(kQuerySegment, node_id, query, {.timeout = timeout});
}

pb::QuerySegmentRequest MakeFenceQuery(StorageClient& storage, SegmentId segment_id,
                                       const ReplicaGroup& group) {
  pb::QuerySegmentRequest query;
  query.set_segment_id(ToInteger(segment_id));
  query.set_group_id(ToInteger(group.group_id));
  query.set_should_fence(true);
  query.set_epoch(ToInteger(storage.GetEpoch()));
  query.set_group_version(group.version);
  return query;
}

Task<FenceResult> FenceReplicas(StorageClient& storage, const pb::QuerySegmentRequest& query,
                                GroupMembers replicas) {
  FenceResult result;
  std::vector<NodeId> awaited_nodes(replicas.begin(), replicas.end());
  Condition answered;
  TaskScope calls;
  for (const NodeId node_id : replicas) {
    calls.Spawn([&, node_id]() -> Task<> {
      const auto response = co_await QueryReplica(storage, node_id, query, kQueryTimeout);
      if (response) {
        result.nodes.push_back(node_id);
        result.shortest_length = std::min(result.shortest_length, response->length());
        // The node's clock may be 5% faster.
        const Duration idle_duration = Duration(response->writer_idle_ns()) * 20 / 21;
        result.last_request_time =
            std::max(result.last_request_time, storage.runtime().GetTime() - idle_duration);
      }
      std::erase(awaited_nodes, node_id);
      answered.NotifyAll();
    });
  }
  while (result.nodes.empty() && !awaited_nodes.empty()) co_await answered.Wait();
  const TimePoint deadline = storage.runtime().GetTime() + kFenceGracePeriod;
  while (!awaited_nodes.empty() && co_await storage.runtime().WaitUntil(answered, deadline)) {
  }
  for (const NodeId node_id : awaited_nodes) storage.MarkSuspect(node_id);
  co_return result;
}

// Returns the records in the first `length` bytes of one replica.
Task<Result<std::vector<StoredPart>>> ListParts(StorageClient& storage, NodeId node_id,
                                                const pb::SegmentGrant& segment,
                                                pb::QuerySegmentRequest query, uint64_t length) {
  std::vector<StoredPart> parts;
  query.set_max_record_count(kRecordsPerPage);
  while (query.start_offset() < length) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await QueryReplica(storage, node_id, query, 10s));
    const uint64_t page_offset = query.start_offset();
    for (const pb::RecordInfo& record : page.records()) {
      if (record.segment_offset() != query.start_offset() || query.start_offset() >= length) break;
      parts.emplace_back(segment, record);
      query.set_start_offset(record.segment_offset() + record.length());
    }
    if (query.start_offset() == page_offset) {
      co_return MakeError(ErrorCode::kCorrupt, "segment_id={} has no record at offset={}",
                          segment.segment_id(), page_offset);
    }
  }
  co_return parts;
}

// A leader of release 0.2.0 does not make a full node catch up on its return.
bool WillAbsentMemberCatchUp(const ClusterMap& map, const GroupMembers& members,
                             const FenceResult& fence) {
  return map.feature_level() >= FeatureLevel::kLevel2 && fence.nodes.size() == kReplicaCount - 1 &&
         std::ranges::any_of(members, [&](NodeId node_id) {
           const pb::NodeInfo* node = map.FindNode(node_id);
           return std::ranges::count(fence.nodes, node_id) == 0 && node != nullptr &&
                  !node->is_up() && node->is_full();
         });
}

// Fences at least one trusted replica.
Task<Result<FencedSegment>> TryFenceSegment(StorageClient& storage, const pb::SegmentGrant& segment,
                                            InstanceId writer_id) {
  const ReplicaGroup* group = storage.FindGroup(GroupId{segment.group_id()});
  // A group leaves the map only when it holds no record.
  if (group == nullptr) co_return FencedSegment{.last_request_time = storage.runtime().GetTime()};
  pb::QuerySegmentRequest query = MakeFenceQuery(storage, SegmentId{segment.segment_id()}, *group);
  // At another version, the members' processes may not be those that the writer has used.
  if (group->version == segment.group_version()) query.set_writer_instance_id(ToInteger(writer_id));
  const GroupMembers members = group->node_ids;
  const FenceResult fence = co_await FenceReplicas(storage, query, members);
  Result<std::vector<StoredPart>> parts = MakeError(
      ErrorCode::kUntrusted, "no trusted replica of group_id={} answered", segment.group_id());
  for (const NodeId node_id : fence.nodes) {
    parts = co_await ListParts(storage, node_id, segment, query, fence.shortest_length);
    if (parts) break;
  }
  CO_RETURN_IF_ERROR(parts);
  for (StoredPart& part : *parts) {
    part.has_all_replicas = fence.nodes.size() == kReplicaCount;
    part.will_have_all_replicas = WillAbsentMemberCatchUp(storage.map(), members, fence);
  }
  co_return FencedSegment{*std::move(parts), fence.last_request_time};
}

// Raises `last_request_time` to that of `segment`.
Task<> CollectSegment(StorageClient& storage, const RecoveryRequest& request,
                      const pb::SegmentGrant& segment, WriteAssembler& assembler,
                      TimePoint& last_request_time) {
  co_await storage.WaitForEpoch(std::max(request.blocklist_epoch, Epoch{segment.epoch()}));
  const InstanceId writer_id =
      request.last_request != nullptr ? request.last_request->writer_id : InstanceId{};
  Backoff backoff(storage.runtime(), 10ms, 500ms);
  auto fenced = co_await TryFenceSegment(storage, segment, writer_id);
  while (!fenced) {
    LOG(kDebug, "recovery waits for segment_id={}: {}", segment.segment_id(),
        fenced.error().message);
    storage.runtime().ReachTracePoint("stream.recovery_waiting");
    co_await backoff.Wait();
    fenced = co_await TryFenceSegment(storage, segment, writer_id);
  }
  last_request_time = std::max(last_request_time, fenced->last_request_time);
  for (StoredPart& part : fenced->parts) {
    if (StreamId{part.header.stream_id()} == request.stream_id) assembler.AddPart(std::move(part));
  }
}

// Returns the sequence number through which the writes are known to have three replicas. Requires
// that every complete write was taken from `assembler`.
Result<uint64_t> ValidateAcknowledgedSequence(const RecoveryRequest& request,
                                              const WriteAssembler& assembler) {
  if (assembler.acknowledged_sequence() < assembler.next_sequence()) {
    return assembler.acknowledged_sequence();
  }
  const auto error =
      MakeError(ErrorCode::kCorrupt, "stream_id={} lacks sequence={} but acknowledged_sequence={}",
                request.stream_id, assembler.next_sequence(), assembler.acknowledged_sequence());
  if (request.is_writer_trusted) return error;
  LOG(kError, "recovering only the earlier writes: {}", error.error().message);
  kInconsistentStreamCount.Increment();
  return request.committed_sequence;
}

// The extents that may have fewer than three replicas.
struct Tail {
  std::vector<pb::Extent*> required_copies;
  std::vector<pb::Extent*> optional_copies;  // They may stay in place if there is no space.
};

// Every trusted replica reports the copy that made a write acknowledged, so a part without another
// copy is that one.
Tail FindTail(std::vector<std::vector<StoredPart>>& parts_by_write, uint64_t acknowledged_sequence,
              std::optional<uint64_t> file_size) {
  Tail tail;
  uint64_t end_offset = file_size.value_or(UINT64_MAX);
  for (std::vector<StoredPart>& parts : parts_by_write) {
    for (StoredPart& part : parts) {
      const bool is_append = part.extent.offset() >= end_offset;
      end_offset = std::max(end_offset, part.extent.offset() + part.extent.length());
      if (part.has_all_replicas ||
          (!part.has_other_copy && part.header.sequence() <= acknowledged_sequence)) {
        continue;
      }
      const bool is_optional = is_append && part.will_have_all_replicas && !part.has_other_copy;
      (is_optional ? tail.optional_copies : tail.required_copies).push_back(&part.extent);
    }
  }
  return tail;
}

// Copies each of `extents`, which are single records, and makes it refer to its copy.
Task<Status> RewriteExtents(StorageClient& storage, SegmentAllocator& allocator,
                            const std::vector<pb::Extent*>& extents, pb::SpaceClass space_class) {
  if (extents.empty()) co_return Status{};
  StreamWriter writer(storage, allocator, kTailCopyStreamId, {}, {.spare_count = 0});
  Semaphore buffer_bytes(8 * kMiB);
  const auto rewrite_extent = [&](pb::Extent* extent) -> Task<Status> {
    const auto permit = co_await buffer_bytes.Acquire(extent->length());
    CO_RETURN_IF_ERROR(writer.status());
    Result<Bytes> data =
        (co_await storage.runtime().RunWithTimeout(storage.ReadExtent(*extent), kTailReadTimeout))
            .value_or(MakeError(ErrorCode::kTimeout, "the tail in segment_id={} is unreadable",
                                extent->segment_id()));
    if (!data) {
      writer.Abort(data.error());
      co_return writer.status();
    }
    CO_ASSIGN_OR_RETURN(const StreamWrite copy,
                        co_await writer.Write(extent->offset(), 0, *std::move(data), space_class));
    kRewrittenByteCount.Increment(static_cast<double>(extent->length()));
    *extent = copy.extents.front();
    co_return Status{};
  };
  std::vector<Task<Status>> tasks;
  std::ranges::transform(extents, std::back_inserter(tasks), std::cref(rewrite_extent));
  co_await WaitForAll(std::move(tasks));
  storage.runtime().ReachTracePoint("stream.tail_rewritten");
  co_return writer.status();
}

StreamWrite MakeWrite(const std::vector<StoredPart>& parts) {
  StreamWrite write{.sequence = parts.front().header.sequence(),
                    .mtime_ns = parts.front().header.mtime_ns(),
                    .writer_epoch = parts.front().header.writer_epoch()};
  for (const StoredPart& part : parts) write.extents.push_back(part.extent);
  write.CoalesceExtents();
  return write;
}

}  // namespace

Task<Result<std::vector<StreamWrite>>> RecoverStream(StorageClient& storage,
                                                     RecoveryRequest request,
                                                     SegmentAllocator* rewrite_allocator) {
  WriteAssembler assembler(request.committed_sequence);
  TimePoint last_request_time = TimePoint::min();
  TaskScope queries;
  for (const pb::SegmentGrant& segment : request.segments) {
    queries.Spawn(CollectSegment(storage, request, segment, assembler, last_request_time));
  }
  co_await queries.Join();
  storage.runtime().ReachTracePoint("stream.recovery_fenced");
  if (request.last_request != nullptr) {
    // An acknowledged write after the commit was sent later than any request to the segments that
    // the commit deregistered, and each replica of one of `request.segments` has accepted it.
    const bool is_known = assembler.acknowledged_sequence() > request.committed_sequence &&
                          !request.should_skip_lost_writes;
    request.last_request->max_send_time =
        is_known ? last_request_time : storage.runtime().GetTime();
  }

  std::vector<std::vector<StoredPart>> parts_by_write;
  while (true) {
    if (std::vector<StoredPart> parts = assembler.TakeNextWrite(); !parts.empty()) {
      parts_by_write.push_back(std::move(parts));
    } else if (request.should_skip_lost_writes && assembler.acknowledged_sequence() < UINT64_MAX &&
               assembler.next_sequence() <= assembler.acknowledged_sequence()) {
      assembler.SkipLostWrites();
    } else {
      break;
    }
  }
  if (assembler.has_parts()) storage.runtime().ReachTracePoint("stream.parts_after_gap_discarded");
  if (rewrite_allocator != nullptr) {
    CO_ASSIGN_OR_RETURN(const uint64_t acknowledged_sequence,
                        ValidateAcknowledgedSequence(request, assembler));
    const Tail tail = FindTail(parts_by_write, acknowledged_sequence, request.file_size);
    CO_RETURN_IF_ERROR(co_await RewriteExtents(storage, *rewrite_allocator, tail.required_copies,
                                               request.tail_space_class));
    const Status status = co_await RewriteExtents(storage, *rewrite_allocator, tail.optional_copies,
                                                  request.tail_space_class);
    if (HasErrorCode(status, ErrorCode::kNoSpace)) {
      storage.runtime().ReachTracePoint("stream.tail_kept_in_place");
    } else {
      CO_RETURN_IF_ERROR(status);
    }
  }
  kRecoveryCount.Increment();
  std::vector<StreamWrite> writes;
  std::ranges::transform(parts_by_write, std::back_inserter(writes), MakeWrite);
  co_return writes;
}

Task<uint64_t> QuerySegmentLength(StorageClient& storage, SegmentLocation segment) {
  for (Backoff backoff(storage.runtime(), 10ms, 500ms);; co_await backoff.Wait()) {
    const ReplicaGroup* group = storage.FindGroup(segment.group_id);
    if (group == nullptr) co_return 0;
    const pb::QuerySegmentRequest query = MakeFenceQuery(storage, segment.segment_id, *group);
    const FenceResult fence = co_await FenceReplicas(storage, query, group->node_ids);
    if (!fence.nodes.empty()) co_return fence.shortest_length;
  }
}

}  // namespace epochfs
