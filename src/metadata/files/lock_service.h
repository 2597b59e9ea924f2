#pragma once

#include <absl/container/btree_set.h>

#include "metadata/files/lock_table.h"
#include "metadata/files/lock_waits.h"
#include "metadata/inode_table.h"
#include "metadata/sessions/request_executor.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the lock methods of proto/metadata.proto.
class LockService {
 public:
  LockService(Runtime& runtime, InodeTable& inodes, SessionTable& sessions,
              RequestExecutor& executor, LockTable& locks, HolderChecks& checks)
      : runtime_(runtime),
        inodes_(inodes),
        sessions_(sessions),
        executor_(executor),
        locks_(locks),
        checks_(checks) {}

  static void RegisterMethods(const ShardRoutes<LockService>& routes);

 private:
  Task<Result<pb::EmptyResponse>> SetLock(CallContext& call, const pb::LockRequest& request);
  Task<Result<pb::TestLockResponse>> TestLock(CallContext& call, const pb::LockRequest& request);
  // Sends a lock check, and adds `holder_id` to `confirmed_ids` if it answers before `deadline`.
  Task<> QueryHolder(InstanceId holder_id, InodeId inode_id, TimePoint deadline,
                     absl::btree_set<InstanceId>& confirmed_ids);

  Runtime& runtime_;
  InodeTable& inodes_;
  SessionTable& sessions_;
  RequestExecutor& executor_;
  LockTable& locks_;
  HolderChecks& checks_;
  LockWaits waits_{runtime_, locks_};
};

}  // namespace epochfs
