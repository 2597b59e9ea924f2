#include "inspection/replica_verifier.h"

#include <fmt/format.h>

#include <algorithm>

#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kVerifyTimeout = 2min;

// Fails with kNotFound only if the node is a trusted member by its own map, and otherwise with
// kUntrusted. The caller's map cannot tell: it may be older or newer than the node's answer.
Task<Status> ReadLastByte(const RpcClient& rpc, Address address, const pb::Extent& extent) {
  pb::ReadSegmentRequest request;
  request.set_segment_id(extent.segment_id());
  request.set_group_id(extent.group_id());
  request.set_segment_offset(extent.segment_offset() + extent.length() - 1);
  request.set_length(1);
  CO_RETURN_IF_ERROR(
      co_await rpc.Call(kReadSegment, address, request, {.timeout = kVerifyTimeout}));
  co_return {};
}

}  // namespace

Task<std::vector<std::string>> ReplicaVerifier::FindDamage(const pb::Extent& extent) {
  const Semaphore::Permit permit = co_await segment_permits_.Acquire();
  const ReplicaGroup* const group = map_.FindGroup(GroupId{extent.group_id()});
  if (group == nullptr) {
    co_return std::vector{fmt::format("segment={} is in group={}, which is not in the map",
                                      extent.segment_id(), extent.group_id())};
  }
  const GroupMembers former_node_ids = group->former_node_ids;
  Findings findings;
  std::vector<std::string>& damage = findings.damage;
  std::vector<Task<ReplicaState>> calls;
  calls.reserve(kReplicaCount);
  for (const NodeId node_id : group->node_ids)
    calls.push_back(VerifyReplica(node_id, extent, findings));
  const std::vector<ReplicaState> states = co_await WaitForAll(std::move(calls));
  if (findings.node_names_by_checksum.size() > 1) {
    std::vector<std::string> versions;
    versions.reserve(findings.node_names_by_checksum.size());
    for (const auto& [checksum, names] : findings.node_names_by_checksum) {
      versions.push_back(fmt::format("checksum={:08x} on {}", checksum, fmt::join(names, " and ")));
    }
    damage.push_back(fmt::format("segment={} has replicas with different content: {}",
                                 extent.segment_id(), fmt::join(versions, ", ")));
  }
  const size_t pending_count = std::ranges::count(states, ReplicaState::kPending);
  report_.pending_replica_count += pending_count;
  if (pending_count < kReplicaCount) co_return damage;

  for (const NodeId node_id : former_node_ids) {
    if (co_await VerifyReplica(node_id, extent, findings) == ReplicaState::kIntact)
      co_return damage;
  }
  damage.push_back(fmt::format("segment={} has no intact replica", extent.segment_id()));
  co_return damage;
}

Task<ReplicaVerifier::ReplicaState> ReplicaVerifier::VerifyReplica(NodeId node_id,
                                                                   const pb::Extent& extent,
                                                                   Findings& findings) {
  if (unavailable_nodes_.contains(node_id) || map_.FindNode(node_id) == nullptr) {
    co_return ReplicaState::kUnavailable;
  }
  const pb::NodeInfo node = *map_.FindNode(node_id);
  Result<ReplicaState> state = co_await QueryReplica(node, extent, findings);
  // The pooled connection may be older than the last start of the node's host.
  if (HasErrorCode(state, ErrorCode::kUnavailable))
    state = co_await QueryReplica(node, extent, findings);
  if (!state && unavailable_nodes_.insert(node_id).second) {
    report_.AddProblem("cannot verify the replicas on node={}: {}", node.name(),
                       state.error().message);
  }
  co_return state.value_or(ReplicaState::kUnavailable);
}

Task<Result<ReplicaVerifier::ReplicaState>> ReplicaVerifier::QueryReplica(const pb::NodeInfo& node,
                                                                          const pb::Extent& extent,
                                                                          Findings& findings) {
  pb::VerifySegmentsRequest request;
  pb::SegmentReference& segment = *request.add_segments();
  segment.set_segment_id(extent.segment_id());
  segment.set_group_id(extent.group_id());
  const uint64_t required_length = extent.segment_offset() + extent.length();
  segment.set_min_length(required_length);
  while (true) {  // Repeats if the copy arrives between the two requests.
    CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await rpc_.Call(kVerifySegments, node.address(), request, {.timeout = kVerifyTimeout}));
    if (response.replicas_size() != 1) {
      co_return MakeError(ErrorCode::kCorrupt, "replica_count={}; expected 1",
                          response.replicas_size());
    }
    const auto& replica = response.replicas(0);
    if (replica.is_corrupt()) {
      findings.damage.push_back(fmt::format("segment={} has a checksum error on node={}",
                                            extent.segment_id(), node.name()));
      co_return ReplicaState::kDamaged;
    }
    if (replica.length() >= required_length) {
      report_.verified_replica_bytes += replica.length();
      findings.node_names_by_checksum[replica.content_checksum()].push_back(node.name());
      co_return ReplicaState::kIntact;
    }
    const Status status = co_await ReadLastByte(rpc_, node.address(), extent);
    if (HasErrorCode(status, ErrorCode::kUntrusted)) co_return ReplicaState::kPending;
    if (HasErrorCode(status, ErrorCode::kNotFound)) {
      findings.damage.push_back(fmt::format("segment={} has only {} of {} bytes on node={}",
                                            extent.segment_id(), replica.length(), required_length,
                                            node.name()));
      co_return ReplicaState::kDamaged;
    }
    CO_RETURN_IF_ERROR(status);
  }
}

}  // namespace epochfs
