#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string_view>

#include "client/client_types.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// The handlers answer these names by the caller, or without a grant.
bool IsReservedName(std::string_view name);

// The part of ReplyTable that answers the first lookup of a missing name. For each directory whose
// entries the client has completely, it keeps the hashes of the names that may exist. A collision
// only leaves a lookup to its handler. It is not thread-safe.
class ListingTable {
 public:
  // A larger directory would make its export cost more than the lookups that it saves.
  static constexpr size_t kMaxNameCountPerDirectory = 1024;
  static constexpr size_t kMaxNameCount = 64 * kMaxNameCountPerDirectory;

  // Returns the shard whose lease covers the answer, or nullopt if `name` may exist.
  std::optional<ShardId> FindMissingName(KernelNode directory, std::string_view name) const;
  bool Contains(InodeId directory) const { return listings_.contains(directory); }

  // Removes all other listings if their names would exceed kMaxNameCount.
  void StoreListing(KernelNode directory, const ExportedListing& exported);
  // Call before `name` changes. Removes the listing at either limit.
  void AddName(InodeId directory, std::string_view name);
  void RemoveListing(InodeId directory);

 private:
  struct Listing {
    uint64_t node_id = 0;
    ShardId shard_id{};
    absl::flat_hash_set<size_t> name_hashes;
  };

  absl::flat_hash_map<InodeId, Listing> listings_;
  size_t name_count_ = 0;  // Includes one for each listing, which may be empty.
};

}  // namespace epochfs::fuse
