#pragma once

#include "metadata/clones/share_authority.h"
#include "metadata/clones/share_holder.h"

namespace epochfs {

// A rollback of this shard may have lost tokens that other shards hold, and may have brought back
// files whose tokens it had released. It then exchanges the shares with every shard, and deletes
// none of its segments until that is done.
class ShareRecovery {
 public:
  ShareRecovery(const ShardContext& shard, ShareAuthority& authority, ShareHolder& holder)
      : shard_(shard), authority_(authority), holder_(holder) {}

  // Call it before any transaction can release a segment.
  Task<Status> Start();

 private:
  Task<> Recover();
  Task<Status> ExchangeShares(ShardId peer);

  const ShardContext& shard_;
  ShareAuthority& authority_;
  ShareHolder& holder_;
  TaskScope recovery_;
};

}  // namespace epochfs
