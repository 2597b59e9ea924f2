#include "stream/replica_read.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>

#include "base/metrics.h"
#include "map/cluster_map.h"
#include "runtime/backoff.h"
#include "stream/storage_methods.h"
#include "stream/stream_types.h"

namespace epochfs {
namespace {

constexpr Duration kMinHedgeDelay = 20ms;
constexpr Duration kHedgeDelayPerByte = 10ns;
constexpr Duration kReadTimeout = 10s;
// How long the local map may lack a group that an extent names before the group counts as retired.
constexpr Duration kUnknownGroupTimeout = 30s;

const Counter kHedgedReadCount("epochfs_stream_hedged_reads_total",
                               "Reads repeated at another replica because the first was slow.");

// One pass over a group's replicas. It tries the next one when the others have failed or are slow.
class HedgedRead {
 public:
  HedgedRead(StorageClient& storage, const pb::ReadSegmentRequest& request)
      : storage_(storage), request_(request) {}

  // Fails with kUnavailable if another pass may succeed.
  Task<Result<Bytes>> Run(const StorageClient::NodeList& replicas) {
    for (const NodeId node_id : replicas) {
      calls_.Spawn(ReadReplica(node_id));
      co_await WaitForHedgeTime(node_id, /*is_last_replica=*/node_id == replicas.back());
      if (data_) co_return *std::move(data_);
      if (IsSegmentDeleted()) {
        co_return MakeError(ErrorCode::kNotFound, "segment_id={} has no range offset={} length={}",
                            request_.segment_id(), request_.segment_offset(), request_.length());
      }
    }
    const bool is_lost = not_found_count_ + corrupt_count_ >= kReplicaCount;
    co_return MakeError(is_lost ? ErrorCode::kCorrupt : ErrorCode::kUnavailable,
                        "no replica returned an intact copy of segment_id={} offset={} length={}",
                        request_.segment_id(), request_.segment_offset(), request_.length());
  }

 private:
  bool is_small() const { return request_.length() <= kMaxSmallTransferSize; }
  // Only a trusted member answers kNotFound, but one node may have an obsolete map.
  bool IsSegmentDeleted() const { return not_found_count_ >= 2; }

  // Returns once a call has succeeded, every call has failed, or another call may start.
  Task<> WaitForHedgeTime(NodeId node_id, bool is_last_replica) {
    Runtime& runtime = storage_.runtime();
    const Duration delay = storage_.read_latency().GetTimeout(kMinHedgeDelay) +
                           static_cast<int64_t>(request_.length()) * kHedgeDelayPerByte;
    // A small read is hedged early if that budget allows, and otherwise like a large one.
    HedgePolicy& policy = storage_.read_hedge_policy();
    bool is_early = is_small() && storage_.GetActivity(node_id).IsConnected(runtime.GetTime());
    while (!data_ && !IsSegmentDeleted() && !calls_.empty()) {
      if (is_last_replica) {
        co_await call_ended_.Wait();
        continue;
      }
      const TimePoint deadline = runtime.GetDeadline(is_early ? policy.GetDelay() : delay);
      if (co_await runtime.WaitUntil(call_ended_, deadline) || data_) continue;
      if (std::exchange(is_early, false) ? policy.TryStartHedge(request_.length())
                                         : storage_.retry_budget().TryConsume(runtime.GetTime())) {
        runtime.ReachTracePoint("stream.read_hedged");
        kHedgedReadCount.Increment();
        storage_.MarkSlowForReads(node_id);
        break;
      }
    }
  }

  Task<> ReadReplica(NodeId node_id) {
    const TimePoint start_time = storage_.runtime().GetTime();
    NodeActivity& activity = storage_.GetActivity(node_id);
    ++activity.pending_read_count;
    const absl::Cleanup end_read = [&activity] { --activity.pending_read_count; };
    pb::ReadSegmentRequest request = request_;
    if (const pb::NodeInfo* node = storage_.map().FindNode(node_id);
        node != nullptr && !node->starts().empty()) {
      request.set_start_id(node->starts().rbegin()->start_id());
    }
    Bytes payload;
    const auto response = co_await storage_.CallNode(
        kReadSegment, node_id, request,
        {.timeout = kReadTimeout, .lane = Lane::kData, .response_payload = &payload});
    if (response && payload.size() == request_.length()) {
      activity.response_time = storage_.runtime().GetTime();
      const Duration latency = activity.response_time - start_time;
      storage_.read_latency().AddSample(latency);
      if (is_small()) storage_.read_hedge_policy().RecordSuccess(latency, payload.size());
      storage_.retry_budget().RecordSuccess();
      data_ = std::move(payload);
    } else if (response || HasErrorCode(response, ErrorCode::kCorrupt)) {
      ++corrupt_count_;
    } else if (HasErrorCode(response, ErrorCode::kNotFound)) {
      ++not_found_count_;
    } else if (IsTransientError(response.error().code)) {
      storage_.MarkSuspect(node_id);
    }
    call_ended_.NotifyAll();
  }

  StorageClient& storage_;
  const pb::ReadSegmentRequest& request_;
  std::optional<Bytes> data_;
  size_t not_found_count_ = 0;
  size_t corrupt_count_ = 0;
  Condition call_ended_;
  TaskScope calls_;
};

// Each replica may be damaged in a different part of `extent`.
Task<Result<Bytes>> ReadHalves(StorageClient& storage, const pb::Extent& extent) {
  pb::Extent half = extent;
  half.set_length(extent.length() / 2);
  CO_ASSIGN_OR_RETURN(const Bytes first, co_await ReadFromReplicas(storage, half));
  half.set_segment_offset(extent.segment_offset() + first.size());
  half.set_length(extent.length() - first.size());
  CO_ASSIGN_OR_RETURN(const Bytes second, co_await ReadFromReplicas(storage, half));
  const MutableBytes buffer(extent.length());
  std::memcpy(buffer.data(), first.data(), first.size());
  std::memcpy(buffer.data() + first.size(), second.data(), second.size());
  co_return buffer.Share();
}

}  // namespace

Task<Result<Bytes>> ReadFromReplicas(StorageClient& storage, pb::Extent extent) {
  if (GroupId{extent.group_id()} == kLostGroupId) {
    co_return MakeError(ErrorCode::kCorrupt,
                        "a write to offset={} length={} may be lost; see `epochfs fsck`",
                        extent.offset(), extent.length());
  }
  pb::ReadSegmentRequest request;
  request.set_segment_id(extent.segment_id());
  request.set_group_id(extent.group_id());
  request.set_segment_offset(extent.segment_offset());
  request.set_length(extent.length());
  request.set_history_id(storage.map().history_id());
  const TimePoint start_time = storage.runtime().GetTime();
  Backoff backoff(storage.runtime(), 10ms, 500ms);
  while (true) {
    if (const auto replicas = storage.ListReadSources(GroupId{extent.group_id()});
        !replicas.empty()) {
      HedgedRead read(storage, request);
      Result<Bytes> data = co_await read.Run(replicas);
      if (HasErrorCode(data, ErrorCode::kCorrupt) && extent.length() > 1)
        co_return co_await ReadHalves(storage, extent);
      if (!HasErrorCode(data, ErrorCode::kUnavailable)) co_return data;
    } else if (storage.runtime().GetTime() - start_time > kUnknownGroupTimeout) {
      co_return MakeError(ErrorCode::kNotFound, "group_id={} is not in the map at epoch={}",
                          extent.group_id(), storage.GetEpoch());
    }
    co_await backoff.Wait();
  }
}

}  // namespace epochfs
