#include "stream/storage_client.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "map/map_follower.h"
#include "map/map_service_client.h"
#include "runtime/for_each.h"
#include "stream/extent_map.h"
#include "stream/replica_read.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16;  // For one ReadRange.
// A handshake takes two round trips, so it counts like this many pending reads.
constexpr uint32_t kHandshakeCost = 2;

// Returns the parts of `extents` in [begin_offset, end_offset), split to at most kMaxReadSize.
std::vector<pb::Extent> SplitIntoReads(std::span<const pb::Extent> extents, uint64_t begin_offset,
                                       uint64_t end_offset) {
  std::vector<pb::Extent> reads;
  for (const pb::Extent& extent : extents) {
    const uint64_t limit = std::min(end_offset, GetEndOffset(extent));
    for (uint64_t offset = std::max(begin_offset, extent.offset()); offset < limit;) {
      begin_offset = offset + std::min<uint64_t>(limit - offset, kMaxReadSize);
      reads.push_back(ClipExtent(extent, std::exchange(offset, begin_offset), begin_offset));
    }
  }
  return reads;
}

}  // namespace

Task<Result<Bytes>> StorageClient::ReadExtent(pb::Extent extent) {
  co_return co_await ReadRange({&extent, 1}, extent.offset(), extent.length());
}

Task<Result<Bytes>> StorageClient::ReadRange(std::span<const pb::Extent> extents, uint64_t offset,
                                             uint64_t length) {
  if (length == 0) co_return Bytes();
  const std::vector<pb::Extent> reads = SplitIntoReads(extents, offset, offset + length);
  if (reads.size() == 1 && reads.front().length() == length) {
    co_return co_await ReadFromReplicas(*this, reads.front());
  }

  const MutableBytes buffer(length);
  uint64_t hole_offset = 0;
  for (const pb::Extent& read : reads) {
    std::memset(buffer.data() + hole_offset, 0, read.offset() - offset - hole_offset);
    hole_offset = read.offset() - offset + read.length();
  }
  std::memset(buffer.data() + hole_offset, 0, length - hole_offset);

  const auto read_into_buffer = [&](const pb::Extent& read) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Bytes data, co_await ReadFromReplicas(*this, read));
    std::memcpy(buffer.data() + (read.offset() - offset), data.data(), data.size());
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(reads, kMaxConcurrentReadCount, read_into_buffer));
  co_return buffer.Share();
}

Task<Status> StorageClient::DeleteSegments(std::vector<SegmentLocation> segments,
                                           Duration request_interval) {
  std::map<NodeId, std::vector<SegmentLocation>> segments_by_node;
  for (const SegmentLocation& segment : segments) {
    const ReplicaGroup* group = FindGroup(segment.group_id);
    if (group == nullptr) continue;
    for (size_t index = 0; index < group->member_count(); ++index) {
      segments_by_node[group->node_ids[index]].push_back(
          {segment.segment_id, group->GetStorageId(index)});
    }
  }
  std::vector<Task<Status>> deletions;
  for (auto& [node_id, node_segments] : segments_by_node) {
    if (GetNodeHealth(node_id) == NodeHealth::kDown) continue;
    deletions.push_back(DeleteFromNode(node_id, std::move(node_segments),
                                       std::ssize(deletions) * request_interval));
  }
  co_return co_await WaitForAllToSucceed(std::move(deletions));
}

Task<Status> StorageClient::DeleteFromNode(NodeId node_id, std::vector<SegmentLocation> segments,
                                           Duration delay) {
  if (delay > 0s) co_await runtime().Sleep(delay);
  for (size_t index = 0; index < segments.size();) {
    pb::DeleteSegmentsRequest request;
    for (const size_t end = std::min(segments.size(), index + kMaxSegmentBatchSize); index < end;
         ++index) {
      pb::SegmentReference& reference = *request.add_segments();
      reference.set_segment_id(ToInteger(segments[index].segment_id));
      reference.set_group_id(ToInteger(segments[index].group_id));
    }
    CO_RETURN_IF_ERROR(co_await CallNode(kDeleteSegments, node_id, request, {.lane = Lane::kData}));
  }
  co_return Status{};
}

uint64_t StorageClient::TakeAffinitySeed() { return affinity_.TakeSeed(map().nodes().size()); }

const ClusterMap& StorageClient::map() const { return map_follower_.map(); }

Epoch StorageClient::GetEpoch() const { return map_follower_.epoch(); }

Task<> StorageClient::WaitForEpoch(Epoch epoch) { return map_follower_.WaitForEpoch(epoch); }

const ReplicaGroup* StorageClient::FindGroup(GroupId group_id) const {
  return map().FindGroup(group_id);
}

StorageClient::NodeList StorageClient::ListReadSources(GroupId group_id) {
  const ReplicaGroup* group = FindGroup(group_id);
  if (group == nullptr) return {};
  const TimePoint now = runtime().GetTime();
  const size_t rotation = runtime().GetRandom(kReplicaCount);
  std::array<std::tuple<NodeHealth, bool, uint32_t, size_t, NodeId>, kReplicaCount> ranks;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const NodeId node_id = group->node_ids[(index + rotation) % kReplicaCount];
    const NodeActivity& activity = GetActivity(node_id);
    const uint32_t cost =
        activity.pending_read_count + (activity.IsConnected(now) ? 0 : kHandshakeCost);
    ranks[index] = {GetNodeHealth(node_id), IsSlowForReads(node_id), cost, index, node_id};
  }
  std::ranges::sort(ranks);
  NodeList sources;
  for (const auto& rank : ranks) sources.push_back(std::get<NodeId>(rank));
  std::ranges::remove_copy(group->former_node_ids, std::back_inserter(sources), NodeId{0});
  return sources;
}

bool StorageClient::IsSlowForReads(NodeId node_id) const {
  if (slow_read_nodes_.empty() && late_append_nodes_.empty()) return false;
  const TimePoint now = runtime().GetTime();
  return slow_read_nodes_.Contains(node_id, now) || late_append_nodes_.Contains(node_id, now);
}

NodeHealth StorageClient::GetNodeHealth(NodeId node_id) const {
  const pb::NodeInfo* node = map().FindNode(node_id);
  if (node == nullptr || !node->is_up()) return NodeHealth::kDown;
  const bool is_suspect =
      !suspect_nodes_.empty() && suspect_nodes_.Contains(node_id, runtime().GetTime());
  return is_suspect ? NodeHealth::kSuspect : NodeHealth::kHealthy;
}

void StorageClient::MarkLate(NodeId node_id, SuspectNodes& nodes) {
  constexpr Duration kMinReportedSilence = 1s;
  const TimePoint now = runtime().GetTime();
  nodes.Add(node_id, now);
  NodeActivity& activity = GetActivity(node_id);
  if (activity.late_time <= activity.response_time) activity.late_time = now;
  if (const pb::NodeInfo* node = map().FindNode(node_id);
      node != nullptr && now - activity.late_time >= kMinReportedSilence) {
    map_follower_.ReportLateServer(node->name());
  }
}

const Address* StorageClient::FindAddress(NodeId node_id) const {
  const pb::NodeInfo* node = map().FindNode(node_id);
  return node != nullptr ? &node->address() : nullptr;
}

void StorageClient::ReportFailure(NodeId node_id, ErrorCode error_code) const {
  const Address* address = FindAddress(node_id);
  if (failure_reporter_ != nullptr && address != nullptr) {
    failure_reporter_->ReportFailure(*address, error_code);
    if (error_code == ErrorCode::kTimeout)
      map_follower_.ReportLateServer(map().FindNode(node_id)->name());
  }
}

}  // namespace epochfs
