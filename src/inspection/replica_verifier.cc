#include "inspection/replica_verifier.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "stream/coding/reed_solomon.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kVerifyTimeout = 2min;

constexpr uint64_t kParitySampleSize = 16 * kKiB;

// Fails with kNotFound only if the node is a trusted member by its own map, and otherwise with
// kUntrusted. The caller's map cannot tell: it may be older or newer than the node's answer.
Task<Result<Bytes>> ReadSegmentRange(const RpcClient& rpc, Address address,
                                     const pb::Extent& extent, uint64_t segment_offset,
                                     uint64_t length) {
  pb::ReadSegmentRequest request;
  request.set_segment_id(extent.segment_id());
  request.set_group_id(extent.group_id());
  request.set_segment_offset(segment_offset);
  request.set_length(length);
  Bytes payload;
  CO_RETURN_IF_ERROR(co_await rpc.Call(kReadSegment, address, request,
                                       {.timeout = kVerifyTimeout, .response_payload = &payload}));
  co_return payload;
}

std::vector<std::string> DescribeMissingGroup(const pb::Extent& extent, uint32_t group_id) {
  return {fmt::format("segment={} is in group={}, which is not in the map", extent.segment_id(),
                      group_id)};
}

}  // namespace

Task<std::vector<std::string>> ReplicaVerifier::FindDamage(const pb::Extent& extent) {
  const uint64_t segment_id = extent.segment_id();
  while (!active_segment_ids_.insert(segment_id).second) co_await segment_ended_.Wait();
  const absl::Cleanup end_segment = [&] {
    active_segment_ids_.erase(segment_id);
    segment_ended_.NotifyAll();
  };
  const auto intact = intact_lengths_.find(segment_id);
  if (intact != intact_lengths_.end() &&
      extent.segment_offset() + extent.length() <= intact->second) {
    co_return {};
  }
  uint64_t intact_length = 0;
  std::vector<std::string> damage = co_await VerifySegment(extent, intact_length);
  if (intact_lengths_.size() >= kMaxIntactSegmentCount) intact_lengths_.clear();
  if (damage.empty()) intact_lengths_[segment_id] = intact_length;
  co_return damage;
}

Task<std::vector<std::string>> ReplicaVerifier::VerifySegment(const pb::Extent& extent,
                                                              uint64_t& intact_length) {
  const Semaphore::Permit permit = co_await segment_permits_.Acquire();
  const SegmentId segment_id{extent.segment_id()};
  pb::StripeLocation stripe;
  std::optional<std::vector<std::string>> damage;
  // The segment may be coded during its verification, so damage counts only at an unchanged
  // location.
  while (!damage || !damage->empty()) {
    if (!map_.coded_groups().empty()) {
      const auto location =
          co_await locator_.LocateSegment(segment_id, stripe.stripe_id(), kVerifyTimeout);
      if (!location) {
        co_return std::vector{
            fmt::format("cannot locate segment={}: {}", segment_id, location.error().message)};
      }
      if (location->stripe.stripe_id() != stripe.stripe_id()) damage.reset();
      stripe = location->stripe;
    }
    if (damage) break;
    intact_length = stripe.source_length();
    damage = co_await (stripe.stripe_id() != 0 ? FindStripeDamage(extent, stripe)
                                               : FindReplicaDamage(extent, intact_length));
  }
  co_return *std::move(damage);
}

Task<std::vector<std::string>> ReplicaVerifier::FindReplicaDamage(const pb::Extent& extent,
                                                                  uint64_t& intact_length) {
  if (map_.FindGroup(GroupId{extent.group_id()}) == nullptr)
    co_return DescribeMissingGroup(extent, extent.group_id());
  const ReplicaGroup group = *map_.FindGroup(GroupId{extent.group_id()});
  Findings findings;
  const std::vector<ReplicaState> states = co_await VerifyMembers(group, extent, findings);
  intact_length = findings.min_length.value_or(0);
  if (std::cmp_less(std::ranges::count(states, ReplicaState::kPending), kReplicaCount))
    co_return findings.damage;
  for (const NodeId node_id : group.former_node_ids) {
    if (co_await VerifyReplica(node_id, extent, findings) == ReplicaState::kIntact)
      co_return findings.damage;
  }
  findings.damage.push_back(fmt::format("segment={} has no intact replica", extent.segment_id()));
  co_return findings.damage;
}

Task<std::vector<std::string>> ReplicaVerifier::FindStripeDamage(const pb::Extent& extent,
                                                                 const pb::StripeLocation& stripe) {
  const ReplicaGroup* current = map_.FindGroup(GroupId{stripe.group_id()});
  if (current == nullptr || !current->is_coded())
    co_return DescribeMissingGroup(extent, stripe.group_id());
  const ReplicaGroup group = *current;
  pb::Extent fragment;
  fragment.set_segment_id(stripe.stripe_id());
  fragment.set_length(GetFragmentSize(group.code, stripe.source_length()));
  Findings findings{.is_coded = true};
  const std::vector<ReplicaState> states = co_await VerifyMembers(group, fragment, findings);
  GroupMembers holder_ids = group.node_ids;
  size_t missing_count = 0;
  for (size_t index = 0; index < group.member_count(); ++index) {
    if (states[index] == ReplicaState::kIntact) continue;
    holder_ids[index] = group.former_node_ids[index];
    fragment.set_group_id(ToInteger(group.GetStorageId(index)));
    if (co_await VerifyReplica(holder_ids[index], fragment, findings) == ReplicaState::kIntact)
      continue;
    holder_ids[index] = NodeId{};
    if (states[index] != ReplicaState::kUnavailable) ++missing_count;
  }
  const auto add_damage = [&](std::string_view finding) {
    findings.damage.push_back(fmt::format("stripe={} of segment={} {}", stripe.stripe_id(),
                                          extent.segment_id(), finding));
  };
  if (missing_count > group.code.parity_count) add_damage("has too few intact fragments");
  if (extent.segment_offset() + extent.length() > stripe.source_length())
    add_damage(fmt::format("has only {} bytes", stripe.source_length()));
  if (!co_await IsParityValid(group, holder_ids, fragment)) add_damage("has invalid parity");
  co_return findings.damage;
}

Task<bool> ReplicaVerifier::IsParityValid(const ReplicaGroup& group, GroupMembers holder_ids,
                                          pb::Extent fragment) {
  const uint64_t length = std::min(fragment.length(), kParitySampleSize);
  const uint64_t offset = rpc_.runtime().GetRandom(fragment.length() - length + 1);
  std::vector<FragmentRange> ranges;
  TaskScope reads;
  for (size_t index = 0; index < holder_ids.size(); ++index) {
    const pb::NodeInfo* node = map_.FindNode(holder_ids[index]);
    if (node == nullptr) continue;
    fragment.set_group_id(ToInteger(group.GetStorageId(index)));
    reads.Spawn([&, index, fragment, address = node->address()]() -> Task<> {
      const Result<Bytes> data = co_await ReadSegmentRange(rpc_, address, fragment, offset, length);
      if (data && data->size() == length) ranges.push_back({index, *data});
    });
  }
  co_await reads.Join();
  co_return AreFragmentsConsistent(group.code, ranges);
}

Task<std::vector<ReplicaVerifier::ReplicaState>> ReplicaVerifier::VerifyMembers(
    const ReplicaGroup& group, pb::Extent extent, Findings& findings) {
  std::vector<Task<ReplicaState>> calls;
  for (size_t index = 0; index < group.member_count(); ++index) {
    extent.set_group_id(ToInteger(group.GetStorageId(index)));
    calls.push_back(VerifyReplica(group.node_ids[index], extent, findings));
  }
  const std::vector<ReplicaState> states = co_await WaitForAll(std::move(calls));
  if (findings.node_names_by_checksum.size() > 1) {
    std::vector<std::string> versions;
    versions.reserve(findings.node_names_by_checksum.size());
    for (const auto& [checksum, names] : findings.node_names_by_checksum) {
      versions.push_back(fmt::format("checksum={:08x} on {}", checksum, fmt::join(names, " and ")));
    }
    findings.damage.push_back(fmt::format("segment={} has replicas with different content: {}",
                                          extent.segment_id(), fmt::join(versions, ", ")));
  }
  report_.pending_replica_count += std::ranges::count(states, ReplicaState::kPending);
  co_return states;
}

Task<ReplicaVerifier::ReplicaState> ReplicaVerifier::VerifyReplica(NodeId node_id,
                                                                   pb::Extent extent,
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
      findings.min_length = std::min(findings.min_length.value_or(UINT64_MAX), replica.length());
      const uint32_t checksum =
          findings.is_coded ? replica.header_checksum() : replica.content_checksum();
      findings.node_names_by_checksum[checksum].push_back(node.name());
      co_return ReplicaState::kIntact;
    }
    const auto status =
        co_await ReadSegmentRange(rpc_, node.address(), extent, required_length - 1, 1);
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
