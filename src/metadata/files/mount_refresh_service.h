#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/tables/inode_table.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves RefreshMounts of proto/metadata.proto.
class MountRefreshService {
 public:
  MountRefreshService(Runtime& runtime, InodeTable& inodes, CapabilityTable& capabilities,
                      RequestExecutor& executor)
      : runtime_(runtime), inodes_(inodes), capabilities_(capabilities), executor_(executor) {}

  static void RegisterMethods(const ShardRoutes<MountRefreshService>& routes);

 private:
  Task<Result<pb::EmptyResponse>> RefreshMounts(CallContext& call,
                                                const pb::RefreshMountsRequest& request);
  // Ends when the mount has answered `check`, or no longer has the file open. SessionMonitor evicts
  // one that does neither.
  Task<> RefreshMount(SessionPointer session, pb::Revocation check, Semaphore& window);

  Runtime& runtime_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  RequestExecutor& executor_;
};

}  // namespace epochfs
