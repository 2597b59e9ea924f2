#pragma once

#include "metadata/locks/lock_offers.h"
#include "metadata/locks/lock_table.h"
#include "metadata/locks/lock_waits.h"
#include "metadata/sessions/request_executor.h"
#include "metadata/tables/inode_table.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the lock methods of proto/metadata.proto and proto/locks.proto.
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
  Task<Result<pb::ReclaimLocksResponse>> ReclaimLocks(CallContext& call,
                                                      const pb::ReclaimLocksRequest& request);
  Task<Result<pb::GetLinkResponse>> GetLink(CallContext& call, const pb::GetLinkRequest& request);
  // For a wait whose lock is free. Fails with kRetry while another waiter has an offer for it.
  // From `deadline` on, it reports that offer as a conflict.
  Status OfferLock(Transaction& transaction, const CallContext& call,
                   const pb::LockRequest& request, TimePoint deadline,
                   pb::TestLockResponse& response);

  Runtime& runtime_;
  InodeTable& inodes_;
  SessionTable& sessions_;
  RequestExecutor& executor_;
  LockTable& locks_;
  HolderChecks& checks_;
  LockWaits waits_{runtime_, locks_};
  LockOffers offers_{runtime_};
};

}  // namespace epochfs
