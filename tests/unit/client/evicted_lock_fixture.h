#pragma once

#include <fcntl.h>

#include "support/client_files.h"
#include "support/simulated_cluster.h"
#include "support/task_runner.h"

namespace epochfs {

// Two shards on different servers, each with the files `lock` and `data` in one directory. The
// tests evict `holder_`. Methods that return no task advance virtual time.
class EvictedLockFixture : public testing::Test, public TaskRunner {
 protected:
  static constexpr pb::FileLock::Type kShared = pb::FileLock::SHARED;
  static constexpr pb::FileLock::Type kExclusive = pb::FileLock::EXCLUSIVE;
  static constexpr pb::FileLock::Type kUnlock = pb::FileLock::UNLOCK;
  static constexpr uint32_t kProcessId = 4321;

  explicit EvictedLockFixture(FeatureLevel feature_level = kHighestFeatureLevel,
                              ClientOptions holder_options = {.process_id = kProcessId})
      : TaskRunner(simulator_, tasks_),
        cluster_(simulator_, {.shard_count = 2,
                              .metadata_server_count = 3,
                              .map = {.feature_level = feature_level}}),
        holder_(cluster_.AddClient(std::move(holder_options))) {
    for (int index = 0; directories_[0].empty() || directories_[1].empty(); ++index) {
      const std::string path = fmt::format("/directory-{}", index);
      directories_.at(ToInteger(GetShard(RunTask(MakeDirectory(other_, path)).value()))) = path;
      EXPECT_OK(RunTask(WriteFile(other_, path + "/lock", "content")));
      EXPECT_OK(RunTask(WriteFile(other_, path + "/data", "content")));
    }
    simulator_.RunFor(1s);  // The streams end.
  }

  std::string GetDirectory(int shard_index) { return directories_.at(shard_index); }
  std::string GetLockPath(int shard_index = 0) { return directories_.at(shard_index) + "/lock"; }
  std::string GetDataPath(int shard_index = 1) { return directories_.at(shard_index) + "/data"; }
  SimulatedProcess& GetServer(uint32_t shard_index) {
    return cluster_.GetActiveServer(ShardId{shard_index});
  }
  FileHandle OpenLockFile(Client& client, int shard_index = 0) {
    return RunTask(OpenFileHandle(client, GetLockPath(shard_index), O_RDWR)).value();
  }
  static pb::FileLock MakeLock(pb::FileLock::Type type, uint64_t begin = 0,
                               uint64_t end = UINT64_MAX) {
    pb::FileLock lock = MakeWholeFileLock(type, /*owner=*/1, /*is_flock=*/false);
    lock.set_begin(begin);
    lock.set_end(end);
    return lock;
  }
  Status SetLock(Client& client, FileHandle file, const pb::FileLock& lock) {
    return RunTask(client.SetLock(file, lock));
  }
  FileHandle OpenAndLock(Client& client, const pb::FileLock& lock, int shard_index = 0) {
    const FileHandle file = OpenLockFile(client, shard_index);
    EXPECT_OK(SetLock(client, file, lock));
    return file;
  }
  // Returns whether `other_` gets `lock`, which it releases again.
  bool TryLockAndUnlock(const pb::FileLock& lock, int shard_index = 0) {
    const FileHandle file = OpenLockFile(other_, shard_index);
    const Status status = SetLock(other_, file, lock);
    if (!status) EXPECT_ERROR(status, ErrorCode::kWouldBlock);
    EXPECT_OK(SetLock(other_, file, MakeLock(kUnlock)));
    EXPECT_OK(other_.Close(file));
    return status.has_value();
  }
  Status WriteAsHolder() { return RunTask(WriteFile(holder_, GetDataPath(), "holder")); }

  void Blocklist(const Client& client) {
    EXPECT_OK(RunTask(cluster_.client().Blocklist({client.instance_id()})));
  }
  // Returns once the shards have ended the sessions of `holder_`, which cannot notice that yet.
  void EvictIsolatedHolder() {
    simulator_.network().Isolate(holder_process_);
    Blocklist(holder_);
    simulator_.RunFor(15s);
  }
  // Returns as soon as `holder_` has a new instance.
  void WaitForRejoin() {
    const InstanceId evicted_id = holder_.instance_id();
    simulator_.network().Heal(holder_process_);
    EXPECT_TRUE(simulator_.RunUntil([&] { return holder_.instance_id() != evicted_id; }));
  }

  Simulator simulator_{GetTestSeeds(/*default_seed_count=*/1).front()};
  SimulatedCluster cluster_;
  Client& holder_;
  Client& other_ = cluster_.AddClient();
  SimulatedProcess& holder_process_ = cluster_.GetClientProcess(holder_);

 private:
  std::array<std::string, 2> directories_;  // By shard.
  TaskScope tasks_;
};

}  // namespace epochfs
