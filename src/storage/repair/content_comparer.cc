#include "storage/repair/content_comparer.h"

#include "storage/repair/record_fetch.h"

namespace epochfs {
namespace {

constexpr Duration kVerifyTimeout = 15s;
// Keeps an unreachable member from costing the scrub one timeout for each segment.
constexpr Duration kRetryDelay = 1min;
constexpr Duration kRecheckInterval = 10s;
constexpr size_t kMaxDifferenceCount = 10'000;  // The next pass finds the others again.

}  // namespace

Task<> ContentComparer::VerifyAndCompare(const Segment& segment) {
  const SegmentKey key = segment.key();
  const auto local = co_await store_.reader().VerifySegment(segment, segment.length());
  const ReplicaGroup* group = node_epoch_.map().FindGroup(key.group_id);
  const auto index =
      group != nullptr ? group->FindMemberIndex(node_epoch_.node_id()) : std::nullopt;
  if (!index) co_return;
  const GroupMembers members = group->node_ids;
  for (size_t distance = 1; distance < members.size(); ++distance) {
    const NodeId node_id = members[(*index + distance) % members.size()];
    const Outcome outcome = co_await CompareWithNode(segment, local, node_id);
    if (outcome == Outcome::kEqual) co_return;
    if (outcome != Outcome::kDifferent) continue;
    if (differences_.size() < kMaxDifferenceCount && differences_.emplace(key, node_id).second) {
      LOG(kError, "segment_id={} has different content on node_id={}", key.segment_id, node_id);
    }
    collector_.AddCandidates({&key, 1});  // No file may refer to it.
    co_return;
  }
}

Task<Status> ContentComparer::ConfirmContent(const Segment& segment, GroupMembers members) {
  constexpr VerificationScope kScope = VerificationScope::kHeaders;
  store_.PostponeCompaction(segment);
  const auto local = co_await store_.reader().VerifySegment(segment, segment.length(), kScope);
  for (const NodeId node_id : members) {
    if (node_id == node_epoch_.node_id()) continue;
    const Outcome outcome = co_await CompareWithNode(segment, local, node_id, kScope);
    if (outcome == Outcome::kEqual || outcome == Outcome::kEqualPrefix) continue;
    co_return MakeError(
        outcome == Outcome::kDifferent ? ErrorCode::kCorrupt : ErrorCode::kUnavailable,
        "node_id={} did not confirm the content of segment_id={}", node_id,
        segment.key().segment_id);
  }
  co_return {};
}

Task<ContentComparer::Outcome> ContentComparer::CompareWithNode(
    const Segment& segment, pb::VerifySegmentsResponse::Replica local, NodeId node_id,
    VerificationScope scope) {
  if (local.length() == 0) co_return Outcome::kEqual;
  const pb::NodeInfo* node = node_epoch_.map().FindNode(node_id);
  const ReplicaGroup* group = node_epoch_.map().FindGroup(segment.key().group_id);
  if (local.is_corrupt() || group == nullptr || node == nullptr || !node->is_up() ||
      rpc_.runtime().GetTime() < retry_times_[node_id]) {
    co_return Outcome::kUnknown;
  }
  pb::VerifySegmentsRequest request;
  request.set_is_for_coding(scope == VerificationScope::kHeaders);
  pb::SegmentReference& reference = *request.add_segments();
  reference.set_segment_id(ToInteger(segment.key().segment_id));
  reference.set_group_id(ToInteger(GetStorageIdOfNode(*group, node_id)));
  reference.set_min_length(local.length());
  const Address address = node->address();
  // Fragments differ, but each header lists the checksums of all of them.
  const auto get_checksum = [is_coded = group->is_coded()](const auto& replica) {
    return is_coded ? replica.header_checksum() : replica.content_checksum();
  };
  const auto response =
      co_await rpc_.Call(kVerifySegments, address, request, {.timeout = kVerifyTimeout});
  if (HasErrorCode(response, ErrorCode::kTimeout)) {
    retry_times_[node_id] = rpc_.runtime().GetDeadline(kRetryDelay);
  }
  if (!response || response->replicas_size() != 1) co_return Outcome::kUnknown;
  const auto& remote = response->replicas(0);
  const bool is_shorter = remote.length() < local.length();
  if (is_shorter) local = co_await store_.reader().VerifySegment(segment, remote.length(), scope);
  if (remote.is_corrupt() || local.is_corrupt() || local.length() == 0) co_return Outcome::kUnknown;
  if (get_checksum(remote) != get_checksum(local)) co_return Outcome::kDifferent;
  co_return is_shorter ? Outcome::kEqualPrefix : Outcome::kEqual;
}

Task<> ContentComparer::RunRechecks() {
  while (true) {
    co_await rpc_.runtime().Sleep(kRecheckInterval);
    while (!differences_.empty()) {
      const auto [key, node_id] = *differences_.begin();
      if (!co_await IsResolved(key, node_id)) break;
      differences_.erase(key);
    }
  }
}

Task<bool> ContentComparer::IsResolved(SegmentKey key, NodeId node_id) {
  const ReplicaGroup* group = node_epoch_.map().FindGroup(key.group_id);
  if (group == nullptr || !group->HasMember(node_id)) co_return true;
  const Result<SegmentPtr> segment = co_await store_.LoadSegment(key);
  if (!segment) co_return false;
  const auto local = co_await store_.reader().VerifySegment(**segment, (*segment)->length());
  const Outcome outcome = co_await CompareWithNode(**segment, local, node_id);
  co_return outcome == Outcome::kEqual || outcome == Outcome::kEqualPrefix;
}

}  // namespace epochfs
