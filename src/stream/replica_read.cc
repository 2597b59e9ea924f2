#include "stream/replica_read.h"

#include <algorithm>
#include <cstring>

#include "map/cluster_map.h"
#include "runtime/backoff.h"
#include "stream/coding/stripe_read.h"
#include "stream/node_read.h"
#include "stream/storage_methods.h"
#include "stream/stream_types.h"

namespace epochfs {
namespace {

constexpr Duration kLocateTimeout = 2s;
// How long the local map may lack a group that an extent names before the group counts as retired.
constexpr Duration kUnknownGroupTimeout = 30s;

// One pass over a group's replicas. It tries the next one when the others have failed or are slow.
class HedgedRead {
 public:
  // A pass ends with kNotFound after `max_not_found_count` such answers.
  HedgedRead(StorageClient& storage, const pb::ReadSegmentRequest& request,
             size_t max_not_found_count)
      : storage_(storage), request_(request), max_not_found_count_(max_not_found_count) {}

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
  bool IsSegmentDeleted() const { return not_found_count_ >= max_not_found_count_; }

  // Returns once a call has succeeded, every call has failed, or another call may start.
  Task<> WaitForHedgeTime(NodeId node_id, bool is_last_replica) {
    Runtime& runtime = storage_.runtime();
    const Duration delay = GetReadHedgeDelay(storage_, request_.length());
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
        RecordHedgedRead(storage_, node_id);
        break;
      }
    }
  }

  Task<> ReadReplica(NodeId node_id) {
    pb::ReadSegmentRequest request = request_;
    request.set_relay_attempt(++call_count_);
    Result<Bytes> data = co_await ReadFromNode(storage_, node_id, std::move(request));
    if (data) {
      data_ = *std::move(data);
    } else if (data.error().code == ErrorCode::kCorrupt) {
      ++corrupt_count_;
    } else if (data.error().code == ErrorCode::kNotFound) {
      ++not_found_count_;
    }
    call_ended_.NotifyAll();
  }

  StorageClient& storage_;
  const pb::ReadSegmentRequest& request_;
  size_t max_not_found_count_;
  std::optional<Bytes> data_;
  uint32_t call_count_ = 0;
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

// Returns whether the authority must be asked before a read of `extent` fails with `error`.
bool MayBeCoded(const ClusterMap& map, const pb::Extent& extent, const Error& error) {
  const pb::ShardAssignment* shard = map.FindShard(GetAuthority(SegmentId{extent.segment_id()}));
  if (GetPool(GroupId{extent.group_id()}) != PoolId::kData || shard == nullptr) return false;
  // The map may be older than the first coded group.
  return !map.coded_groups().empty() ||
         (error.code == ErrorCode::kNotFound && shard->active().instance_id() != 0);
}

// Makes one pass over `stripe` or, if its id is 0, over the replicas. With `should_fail_early`, it
// ends at the first sign that the replicas may have been released.
Task<Result<Bytes>> TryRead(StorageClient& storage, const pb::Extent& extent,
                            const pb::StripeLocation& stripe, bool should_fail_early,
                            TimePoint start_time) {
  const GroupId group_id{stripe.stripe_id() != 0 ? stripe.group_id() : extent.group_id()};
  if (storage.FindGroup(group_id) == nullptr) {
    const bool is_overdue = storage.runtime().GetTime() - start_time > kUnknownGroupTimeout;
    co_return MakeError(is_overdue ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                        "group_id={} is not in the map at epoch={}", group_id, storage.GetEpoch());
  }
  if (stripe.stripe_id() != 0)
    co_return co_await ReadStripe(storage, stripe, extent.segment_offset(), extent.length());
  const StorageClient::NodeList replicas = storage.ListReadSources(group_id);
  if (should_fail_early && storage.GetNodeHealth(replicas.front()) != NodeHealth::kHealthy)
    co_return MakeError(ErrorCode::kUnavailable, "group_id={} has no healthy member", group_id);
  pb::ReadSegmentRequest request;
  request.set_segment_id(extent.segment_id());
  request.set_group_id(extent.group_id());
  request.set_segment_offset(extent.segment_offset());
  request.set_length(extent.length());
  // Only a trusted member answers kNotFound, but one node may have an obsolete map.
  HedgedRead read(storage, request, /*max_not_found_count=*/should_fail_early ? 1 : 2);
  co_return co_await read.Run(replicas);
}

}  // namespace

Task<Result<Bytes>> ReadFromReplicas(StorageClient& storage, pb::Extent extent) {
  if (GroupId{extent.group_id()} == kLostGroupId) {
    co_return MakeError(ErrorCode::kCorrupt,
                        "a write to offset={} length={} may be lost; see `epochfs fsck`",
                        extent.offset(), extent.length());
  }
  const SegmentId segment_id{extent.segment_id()};
  StripeLocator& locator = storage.stripe_locator();
  pb::StripeLocation stripe;
  if (const pb::StripeLocation* cached = locator.FindCachedStripe(segment_id)) stripe = *cached;
  bool should_fail_early =
      !storage.map().coded_groups().empty() && GetPool(GroupId{extent.group_id()}) == PoolId::kData;
  const TimePoint start_time = storage.runtime().GetTime();
  Backoff backoff(storage.runtime(), 10ms, 500ms);
  while (true) {
    Result<Bytes> data = co_await TryRead(storage, extent, stripe, should_fail_early, start_time);
    if (data) co_return data;
    bool is_conclusive = !std::exchange(should_fail_early, false);
    if (MayBeCoded(storage.map(), extent, data.error())) {
      const auto location =
          co_await locator.LocateSegment(segment_id, stripe.stripe_id(), kLocateTimeout);
      if (!location && !IsTransientError(location.error().code))
        co_return std::unexpected(location.error());
      if (location && !location->is_referenced && is_conclusive)
        co_return MakeError(ErrorCode::kNotFound, "segment_id={} was deleted", segment_id);
      if (location && location->stripe.stripe_id() != stripe.stripe_id()) {
        storage.runtime().ReachTracePoint("stream.stripe_located_after_failure");
        stripe = location->stripe;
        continue;
      }
      is_conclusive &= location.has_value();
    }
    if (is_conclusive && data.error().code == ErrorCode::kCorrupt && extent.length() > 1)
      co_return co_await ReadHalves(storage, extent);
    if (is_conclusive && data.error().code != ErrorCode::kUnavailable) co_return data;
    co_await backoff.Wait();
  }
}

}  // namespace epochfs
