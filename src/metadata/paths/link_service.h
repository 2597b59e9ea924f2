#pragma once

#include "metadata/tables/inode_table.h"
#include "proto/feed.pb.h"
#include "shard/shard_context.h"
#include "shard/shard_router.h"

namespace epochfs {

// Tells feed consumers which names this shard's directories had at given times. From construction
// on, it deletes each former name once every shard's earlier records are acknowledged.
class LinkService {
 public:
  LinkService(const ShardContext& context, InodeTable& inodes);

  static void RegisterMethods(const ShardRoutes<LinkService>& routes);

 private:
  Task<Result<pb::GetDirectoryLinksResponse>> GetDirectoryLinks(
      CallContext& call, pb::GetDirectoryLinksRequest& request);
  Task<> RunExpiry();
  Task<Status> DeleteExpiredLinks();
  // Waits until the current records are acknowledged, and returns a time before all other records.
  Task<Result<int64_t>> WaitForConsumers();
  Task<Result<pb::FeedStatus>> GetFeedStatus(uint32_t shard_index, bool should_journal_clock);

  const ShardContext& context_;
  InodeTable& inodes_;
  TaskScope expiry_;
};

}  // namespace epochfs
