// A shard deletes its oldest expired locks beyond the limits on their number.
#include <numeric>

#include "metadata/locks/lock_table.h"
#include "protocol/lock_methods.h"
#include "runtime/for_each.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

pb::FileLock MakeByteLock(uint64_t offset) {
  pb::FileLock lock = MakeWholeFileLock(pb::FileLock::EXCLUSIVE, /*owner=*/1, /*is_flock=*/false);
  lock.set_begin(offset);
  lock.set_end(offset + 1);
  return lock;
}

class ExpiredLockLimitsTest : public SingleShardFixture {
 protected:
  // Returns the request that reclaims the lock.
  pb::ReclaimLocksRequest AddExpiredLock(const std::string& path) {
    EXPECT_OK(RunTask(WriteFile(client_, path, "")));
    RawSession& holder = AddRawSession();
    pb::LockRequest request;
    request.set_inode(RunTask(StatPath(client_, path)).value().inode());
    *request.mutable_lock() = MakeByteLock(0);
    EXPECT_OK(holder.Mutate(methods::kSetLock, request));
    Evict(holder.instance_id());
    pb::ReclaimLocksRequest reclaim;
    reclaim.set_inode(request.inode());
    *reclaim.add_locks() = request.lock();
    reclaim.add_evicted_instance_ids(ToInteger(holder.instance_id()));
    return reclaim;
  }
  void Evict(InstanceId instance_id) {
    EXPECT_OK(RunTask(cluster.client().Blocklist({instance_id})));
    simulator.RunFor(15s);
  }
  void EvictIsolatedClient() {
    simulator.network().Isolate(cluster.GetClientProcess(client_));
    Evict(client_.instance_id());
  }
  Status Reclaim(pb::ReclaimLocksRequest request) {
    RETURN_IF_ERROR(AddRawSession().Mutate(lock_methods::kReclaimLocks, request));
    return {};
  }

  Client& client_ = cluster.AddClient();
};

TEST(ExpiredLockRulesTest, LocksOfOneFileDisplaceTheOldestBeyondTheLimit) {
  pb::StoredLocks locks;
  uint64_t offset = 0;
  const auto add_expired_locks = [&](InstanceId instance_id, int lock_count) {
    for (int index = 0; index < lock_count; ++index)
      *locks.add_locks() = MakeHeldLock(instance_id, MakeByteLock(offset++)).value();
    EndLocks(instance_id, /*expiry_time_ns=*/offset, locks);
  };
  add_expired_locks(InstanceId{1}, 2);
  add_expired_locks(InstanceId{2}, kMaxLocksPerFile - 2);
  ASSERT_EQ(locks.expired_locks_size(), kMaxLocksPerFile);
  add_expired_locks(InstanceId{3}, 1);
  EXPECT_EQ(locks.expired_locks_size(), kMaxLocksPerFile);

  const auto reclaim_bytes = [&](const std::vector<uint64_t>& offsets) {
    pb::ReclaimLocksRequest request;
    request.add_evicted_instance_ids(1);
    for (const uint64_t lock_offset : offsets) *request.add_locks() = MakeByteLock(lock_offset);
    pb::StoredLocks copy = locks;
    return ReclaimLocks(InstanceId{4}, request, copy);
  };
  EXPECT_ERROR(reclaim_bytes({0, 1}), ErrorCode::kNotFound);
  EXPECT_OK(reclaim_bytes({1}));
}

TEST_F(ExpiredLockLimitsTest, FilesOfOneShardDisplaceTheOldestBeyondTheLimit) {
  const pb::ReclaimLocksRequest oldest = AddExpiredLock("/oldest");
  const pb::ReclaimLocksRequest second = AddExpiredLock("/second");
  std::vector<size_t> indexes(kMaxFilesWithExpiredLocks - 1);
  std::iota(indexes.begin(), indexes.end(), 0);
  const auto create_and_lock = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        const FileHandle file,
        co_await OpenFileHandle(client_, fmt::format("/{}", index), O_RDONLY | O_CREAT));
    co_return co_await client_.SetLock(file, MakeByteLock(0));
  };
  ASSERT_OK(RunTask(ForEachConcurrently(indexes, /*concurrency=*/256, create_and_lock)));
  EvictIsolatedClient();
  simulator.RunFor(2min);
  EXPECT_ERROR(Reclaim(oldest), ErrorCode::kNotFound);
  EXPECT_OK(Reclaim(second));
}

}  // namespace
}  // namespace epochfs
