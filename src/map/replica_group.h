#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string_view>

#include "base/ids.h"

namespace epochfs {

inline constexpr size_t kReplicaCount = 3;
inline constexpr std::array kAllPools = {PoolId::kData, PoolId::kMetadata, PoolId::kFeed};
inline constexpr size_t kPoolCount = kAllPools.size();

constexpr std::string_view GetPoolName(PoolId pool_id) {
  return std::array{"data", "metadata", "feed"}[ToInteger(pool_id)];
}

// Part of the map, storage and journal formats, which all store group ids.
inline constexpr uint32_t kGroupIdStride = 3;
static_assert(kPoolCount <= kGroupIdStride, "another pool needs a new format of group ids");
static_assert(ToInteger(PoolId::kData) == 0 && ToInteger(PoolId::kMetadata) == 1 &&
              ToInteger(PoolId::kFeed) == 2);

// A group's id names its pool. Requires counter > 0.
constexpr GroupId MakeGroupId(PoolId pool_id, uint32_t counter) {
  return static_cast<GroupId>((counter * kGroupIdStride) + ToInteger(pool_id));
}
constexpr PoolId GetPool(GroupId group_id) {
  return static_cast<PoolId>(ToInteger(group_id) % kGroupIdStride);
}

// The values are part of the map format.
enum class MemberState : uint8_t {
  kTrusted = 0,     // It has caught up since its start, or the group is newer than its start.
  kRestarted = 1,   // It was trusted, and has passed the disk check at every start since.
  kIncomplete = 2,  // It is new in the group, or has failed a disk check.
  // Like kRestarted, but it has rebuilt its index, and so cannot tell if a container is missing.
  kReindexed = 3,
};

using GroupMembers = std::array<NodeId, kReplicaCount>;

struct ReplicaGroup {
  GroupId group_id{};
  GroupMembers node_ids{};
  // The epoch of the group's creation, or of its latest member start, replacement or retirement.
  uint64_t version = 0;
  // For each index, the replaced member that must keep its data until all members are trusted, or
  // NodeId{0}. It can serve reads of committed ranges.
  GroupMembers former_node_ids{};
  std::array<MemberState, kReplicaCount> member_states{};
  // For each index, true if the former member was trusted when it was replaced, and has not started
  // since. No segment is registered while a group has a former member, so it is still complete.
  std::array<bool, kReplicaCount> former_trust_flags{};
  bool is_retired = false;  // It gets no new segment, and leaves the map once it is empty.

  std::optional<size_t> FindMemberIndex(NodeId node_id) const {
    const size_t index = std::ranges::find(node_ids, node_id) - node_ids.begin();
    return index < kReplicaCount ? std::optional(index) : std::nullopt;
  }
  bool HasMember(NodeId node_id) const { return FindMemberIndex(node_id).has_value(); }
  size_t CountMembersIn(std::span<const NodeId> candidates) const {
    return std::ranges::count_if(node_ids, [&](NodeId member) {
      return std::ranges::find(candidates, member) != candidates.end();
    });
  }
  bool HasMemberInState(NodeId node_id, MemberState state) const {
    const std::optional<size_t> index = FindMemberIndex(node_id);
    return index && member_states[*index] == state;
  }
  bool HasTrustedMember(NodeId node_id) const {
    return HasMemberInState(node_id, MemberState::kTrusted);
  }
  // True for a trusted or a restarted member.
  bool HasIntactMember(NodeId node_id) const {
    return HasTrustedMember(node_id) || HasMemberInState(node_id, MemberState::kRestarted);
  }
  bool HasFormerMember(NodeId node_id) const {
    return std::ranges::count(former_node_ids, node_id) > 0;
  }
  bool AreAllMembersTrusted() const {
    return std::ranges::count(member_states, MemberState::kTrusted) == kReplicaCount;
  }
  bool operator==(const ReplicaGroup&) const = default;
};

}  // namespace epochfs
