#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bitset>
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

// A coded group takes this many consecutive ids of the data pool, from a multiple of it on. Member
// i stores its fragments under the i-th, its storage id, so that a node which rejoins at another
// index cannot take its old fragments for the new ones. Part of the map and storage formats.
inline constexpr uint32_t kMaxMemberCount = 16;

// Both require a storage id of a coded group.
constexpr size_t GetFragmentIndex(GroupId storage_id) {
  return ToInteger(storage_id) / kGroupIdStride % kMaxMemberCount;
}
constexpr GroupId GetCodedGroupId(GroupId storage_id) {
  return static_cast<GroupId>(ToInteger(storage_id) -
                              (GetFragmentIndex(storage_id) * kGroupIdStride));
}

// A Reed-Solomon code: any data_count of its fragments determine the others.
struct StripeCode {
  uint8_t data_count = 0;
  uint8_t parity_count = 0;

  // Returns nullopt unless the counts are those of a code that a group can have.
  static constexpr std::optional<StripeCode> Create(uint64_t data_count, uint64_t parity_count) {
    if (parity_count == 0 || data_count <= parity_count || data_count > kMaxMemberCount ||
        data_count + parity_count > kMaxMemberCount) {
      return std::nullopt;
    }
    return StripeCode{static_cast<uint8_t>(data_count), static_cast<uint8_t>(parity_count)};
  }

  constexpr size_t fragment_count() const { return data_count + parity_count; }
  bool operator==(const StripeCode&) const = default;
};

// The values are part of the map format.
enum class MemberState : uint8_t {
  kTrusted = 0,     // It has caught up since its start, or the group is newer than its start.
  kRestarted = 1,   // It was trusted, and has passed the disk check at every start since.
  kIncomplete = 2,  // It is new in the group, or has failed a disk check.
  // Like kRestarted, but it has rebuilt its index, and so cannot tell if a container is missing.
  kReindexed = 3,
};

using GroupMembers = absl::InlinedVector<NodeId, kReplicaCount>;

// Three nodes that store replicas or, if is_coded(), one node for each fragment of `code`.
struct ReplicaGroup {
  GroupId group_id{};
  StripeCode code;
  bool is_retired = false;  // It gets no new segment, and leaves the map once it is empty.
  GroupMembers node_ids = GroupMembers(kReplicaCount);
  // The epoch of the group's creation, or of its latest member start, replacement or retirement.
  uint64_t version = 0;
  // For each index, the replaced member that must keep its data until all members are trusted, or
  // NodeId{0}. It can serve reads of committed ranges.
  GroupMembers former_node_ids = GroupMembers(node_ids.size());
  absl::InlinedVector<MemberState, kMaxMemberCount> member_states =
      decltype(member_states)(node_ids.size());
  // For each index, true if the former member was trusted when it was replaced, and has not started
  // since. No segment is registered while a group has a former member, so it is still complete.
  std::bitset<kMaxMemberCount> former_trust_flags;

  bool is_coded() const { return code.data_count != 0; }
  size_t member_count() const { return node_ids.size(); }
  // The members that a read or a repair needs.
  size_t min_source_count() const { return is_coded() ? code.data_count : 1; }

  // Returns the group id under which the member at `index` stores its segments.
  GroupId GetStorageId(size_t index) const {
    return static_cast<GroupId>(ToInteger(group_id) + (is_coded() ? index * kGroupIdStride : 0));
  }

  std::optional<size_t> FindMemberIndex(NodeId node_id) const {
    const size_t index = std::ranges::find(node_ids, node_id) - node_ids.begin();
    return index < member_count() ? std::optional(index) : std::nullopt;
  }

  // True if `node_id` is a member that stores its segments under `storage_id`.
  bool HasMemberAt(NodeId node_id, GroupId storage_id) const {
    const std::optional<size_t> index = FindMemberIndex(node_id);
    return index && GetStorageId(*index) == storage_id;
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
    return std::ranges::all_of(member_states,
                               [](MemberState state) { return state == MemberState::kTrusted; });
  }
  bool operator==(const ReplicaGroup&) const = default;
};

}  // namespace epochfs
