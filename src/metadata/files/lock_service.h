#pragma once

#include "metadata/files/lock_table.h"
#include "metadata/inode_table.h"
#include "metadata/sessions/request_executor.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the lock methods of proto/metadata.proto.
class LockService {
 public:
  LockService(Runtime& runtime, InodeTable& inodes, RequestExecutor& executor, LockTable& locks)
      : runtime_(runtime), inodes_(inodes), executor_(executor), locks_(locks) {}

  static void RegisterMethods(const ShardRoutes<LockService>& routes);

 private:
  Task<Result<pb::EmptyResponse>> SetLock(CallContext& call, const pb::LockRequest& request);
  Task<Result<pb::TestLockResponse>> TestLock(CallContext& call, const pb::LockRequest& request);

  Runtime& runtime_;
  InodeTable& inodes_;
  RequestExecutor& executor_;
  LockTable& locks_;
};

}  // namespace epochfs
