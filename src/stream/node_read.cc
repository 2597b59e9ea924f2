#include "stream/node_read.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "map/cluster_map.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kMinHedgeDelay = 20ms;
constexpr Duration kHedgeDelayPerByte = 10ns;
constexpr Duration kReadTimeout = 10s;
// It restarts while the relay answers pings, for up to kReadTimeout.
constexpr Duration kRelayTimeout = 300ms;

const Counter kHedgedReadCount("epochfs_stream_hedged_reads_total",
                               "Reads repeated at another replica because the first was slow.");

Task<Result<Bytes>> FollowRedirection(StorageClient& storage, NodeId member_id, NodeId relay_id,
                                      pb::ReadSegmentRequest request) {
  request.set_relay_attempt(0);
  if (storage.GetNodeHealth(relay_id) == NodeHealth::kHealthy) {
    request.set_is_relayed(true);
    // All hedges of a read may reach the same relay, so its pings must not extend the wait forever.
    std::optional<Result<Bytes>> data = co_await storage.runtime().RunWithTimeout(
        ReadFromNode(storage, relay_id, request), kReadTimeout);
    if (data && *data) {
      storage.runtime().ReachTracePoint("stream.read_relayed");
      co_return *std::move(data);
    }
    if (!data) storage.MarkSuspect(relay_id);
    request.set_is_relayed(false);
  }
  storage.runtime().ReachTracePoint("stream.relay_bypassed");
  co_return co_await ReadFromNode(storage, member_id, std::move(request));
}

}  // namespace

Task<Result<Bytes>> ReadFromNode(StorageClient& storage, NodeId node_id,
                                 pb::ReadSegmentRequest request) {
  const TimePoint start_time = storage.runtime().GetTime();
  NodeActivity& activity = storage.GetActivity(node_id);
  ++activity.pending_read_count;
  const absl::Cleanup end_read = [&activity] { --activity.pending_read_count; };
  request.set_history_id(storage.map().history_id());
  if (const pb::NodeInfo* node = storage.map().FindNode(node_id);
      node != nullptr && !node->starts().empty()) {
    request.set_start_id(node->starts().rbegin()->start_id());
  }
  Bytes payload;
  auto response =
      co_await storage.CallNode(kReadSegment, node_id, request,
                                {.timeout = request.is_relayed() ? kRelayTimeout : kReadTimeout,
                                 .lane = Lane::kData,
                                 .response_payload = &payload,
                                 .should_wait_while_responsive = request.is_relayed()});
  if (!response) {
    if (IsTransientError(response.error().code)) storage.MarkSuspect(node_id);
    co_return std::unexpected(std::move(response).error());
  }
  if (const NodeId relay_id{response->relay_node_id()};
      relay_id != NodeId{} && request.relay_attempt() != 0) {
    activity.response_time = storage.runtime().GetTime();
    co_return co_await FollowRedirection(storage, node_id, relay_id, std::move(request));
  }
  if (payload.size() != request.length()) {
    co_return MakeError(ErrorCode::kCorrupt, "node_id={} returned {} bytes; expected {}", node_id,
                        payload.size(), request.length());
  }
  activity.response_time = storage.runtime().GetTime();
  const Duration latency = activity.response_time - start_time;
  storage.read_latency().AddSample(latency);
  if (payload.size() <= kMaxSmallTransferSize)
    storage.read_hedge_policy().RecordSuccess(latency, payload.size());
  storage.retry_budget().RecordSuccess();
  co_return payload;
}

Duration GetReadHedgeDelay(StorageClient& storage, uint64_t length) {
  return storage.read_latency().GetTimeout(kMinHedgeDelay) +
         static_cast<int64_t>(length) * kHedgeDelayPerByte;
}

void RecordHedgedRead(StorageClient& storage, NodeId late_node_id) {
  storage.runtime().ReachTracePoint("stream.read_hedged");
  kHedgedReadCount.Increment();
  storage.MarkSlowForReads(late_node_id);
}

}  // namespace epochfs
