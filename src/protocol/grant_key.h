// Identifies and classifies capability grants, at clients and at shards.
#pragma once

#include <string>

#include "base/ids.h"
#include "proto/metadata.pb.h"

namespace epochfs {

// What a grant covers. Both write capabilities use CAPABILITY_EXCLUSIVE_WRITE here.
struct GrantKey {
  pb::Capability capability{};
  InodeId inode_id{};
  std::string name{};  // CAPABILITY_LOOKUP only.

  bool operator==(const GrantKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const GrantKey& key) {
    return State::combine(std::move(state), key.capability, key.inode_id, key.name);
  }
};

// Part of the format of shard data.
uint64_t ComputeGrantKeyHash(const GrantKey& key);

// The sequence of a grant with this key is its stream id.
inline GrantKey MakeStreamKey(InodeId inode_id) {
  return {pb::CAPABILITY_EXCLUSIVE_WRITE, inode_id, {}};
}

constexpr bool IsWriteCapability(pb::Capability capability) {
  return capability == pb::CAPABILITY_EXCLUSIVE_WRITE || capability == pb::CAPABILITY_SHARED_WRITE;
}

constexpr bool IsCacheCapability(pb::Capability capability) {
  return capability != pb::CAPABILITY_OPEN && !IsWriteCapability(capability);
}

}  // namespace epochfs
