#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/locks/lock_record.h"
#include "runtime/task_scope.h"

namespace epochfs::fuse {

// Extends the fence for lost locks to the next mount on the same directory, which the lock holders
// of this one reach by an absolute path.
//
// A mount records its locked files on the host. Its successor is fenced while a process has one of
// them open through the earlier connection. See journal/locks-across-mounts.md.
class RemountFence {
 public:
  RemountFence(Runtime& runtime, Client& client) : runtime_(runtime), client_(client) {}
  RemountFence(const RemountFence&) = delete;
  ~RemountFence() { client_.SetLockRecorder(nullptr); }

  // Call once, after mounting and before serving a request.
  Task<Status> Start(std::string mount_point, dev_t device);

 private:
  struct Predecessor;

  Status OpenRecords(const MountIdentity& mount);
  // Returns whether the client is still fenced.
  Task<bool> UpdateFence();

  Runtime& runtime_;
  Client& client_;
  std::shared_ptr<LockRecord> record_;
  std::vector<std::shared_ptr<Predecessor>> predecessors_;  // Shared with a worker thread.
  TaskScope updates_;
};

}  // namespace epochfs::fuse
