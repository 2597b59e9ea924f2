#pragma once

#include <map>
#include <optional>

#include "metadata/tables/inode_table.h"
#include "proto/cross_shard.pb.h"

namespace epochfs {

struct ShardContext;

// What one operation has read from other shards. It may be stale.
// A read fails with kRetry while it fetches the state.
class RemoteState {
 public:
  explicit RemoteState(const ShardContext& context) : context_(context) {}

  Result<std::optional<pb::StoredInode>> FindInode(Transaction& transaction, InodeId inode_id,
                                                   std::string_view prefetched_name);
  Result<pb::EntryTarget> FindEntry(Transaction& transaction, InodeId parent,
                                    std::string_view name);
  // Makes the body's next run wait until about `count` directories from `directory` upward are at
  // hand: those of other shards here, and this shard's in its cache.
  std::unexpected<Error> RetryAfterPrefetch(Transaction& transaction, InodeId directory,
                                            size_t count);
  void Clear();

  // Whether the latest run of the transaction body ended to wait for a fetch.
  bool is_fetching() const { return is_fetching_; }

 private:
  std::unexpected<Error> RetryAfterFetch(Transaction& transaction, InodeId inode_id,
                                         std::string_view name);
  Task<> Fetch(InodeId inode_id, std::string name);
  Task<> PrefetchAncestors(InodeId directory, size_t count);

  const ShardContext& context_;
  std::map<InodeId, std::optional<pb::StoredInode>> inodes_;
  std::map<std::pair<InodeId, std::string>, pb::EntryTarget> entries_;
  Status fetch_status_;
  bool is_fetching_ = false;
};

// The serving side of a fetch.
Result<pb::FetchStateResponse> ReadStateForPeer(Transaction& transaction, InodeTable& inodes,
                                                const pb::FetchStateRequest& request);

}  // namespace epochfs
