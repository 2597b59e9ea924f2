#include "metadata/metadata_server.h"

#include "metadata/active_shard.h"
#include "shard/server/shard_server.h"

namespace epochfs {

Task<Status> MetadataServer::Run() {
  return RunShardServer(runtime_, server_options_, options_,
                        ShardApplication::Create<ActiveShard>());
}

}  // namespace epochfs
