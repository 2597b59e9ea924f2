#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "client/client_types.h"
#include "fuse/session/kernel_session.h"
#include "runtime/system/worker_pool.h"

namespace epochfs::fuse {

// For a call on GetInodePath. An unlink in the root directory can hold that directory's lock while
// it waits for a lock that the waiting call holds.
inline constexpr Duration kRootLockTimeout = 1s;
inline constexpr const char* kInodePathPrefix = ".epochfs-inode-";

// Returns a path of the regular file `node` that only this process can resolve.
inline std::string GetInodePath(const std::string& mount_point, KernelNode node) {
  return fmt::format("{}/{}{}", mount_point, kInodePathPrefix, node.id);
}

// Makes the kernel cache a file's current size and owner. No notification lowers the size or sets
// the owner, so a worker calls statx. See journal/confirmation-after-a-timeout.md.
class AttributeRefresher {
 public:
  // Without CAP_DAC_READ_SEARCH, the mount cannot open `node` by its id. It then uses a descriptor
  // of one of `thread_ids`, or else `path`.
  struct Target {
    KernelNode node;
    std::vector<pid_t> thread_ids;
    std::string path;
    bool should_search_all_processes = false;  // For a descriptor, after `thread_ids`.
  };

  enum class Outcome : uint8_t {
    kCached,   // Also if nothing leads to the file.
    kIgnored,  // As throughout the kernel's own truncation or extending copy.
    kFailed,   // After an error, or if the path has been locked for kRootLockTimeout.
  };

  explicit AttributeRefresher(SystemRuntime& runtime) : runtime_(runtime) {}

  void SetMount(std::string mount_point, dev_t device);

  // Waits for no page. May be cancelled.
  Task<Outcome> RefreshAttributes(Target target, KnownAttributesGetter get_attributes);
  // Waits until the workers that are now in a refresh of `inode` have ended. May be cancelled.
  Task<> WaitForEarlierJobs(InodeId inode);
  // Returns the reply to a getattr or a lookup, if its thread is a worker with `get_attributes`.
  // Asking the shard instead could wait for the client that waits for this refresh.
  std::optional<pb::Attributes> FindReply(pid_t thread_id, InodeId inode) const;
  // Waits until a worker has acquired the kernel's inode lock of the regular file `node`. Returns
  // false if nothing leads to that file. See Target for `thread_ids`.
  Task<bool> ProbeInodeLock(KernelNode node, std::vector<pid_t> thread_ids);
  // Returns an O_PATH descriptor, or none without CAP_DAC_READ_SEARCH. Call on a worker.
  FileDescriptor OpenNode(KernelNode node) const;

  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  struct Job {
    std::atomic<pid_t> thread_id = 0;  // While it runs.
    std::atomic<bool> is_resolving_path = false;
    std::atomic<bool> is_fetching = false;
    std::atomic<Outcome> outcome = Outcome::kFailed;
    Event ended;
  };
  struct Refresh {
    InodeId inode;
    std::shared_ptr<Job> job;
    KnownAttributesGetter get_attributes;
  };

  void RunJob(Job& job, const Target& target) const;
  bool RunLockProbe(KernelNode node, const std::vector<pid_t>& thread_ids) const;
  Task<Outcome> WaitUntilBlocked(const Job& job);

  SystemRuntime& runtime_;
  std::string mount_point_;
  dev_t device_ = 0;
  bool is_stopped_ = false;
  std::list<Refresh> refreshes_;  // Those that are awaited.
  std::multimap<InodeId, std::shared_ptr<Job>> running_jobs_;
  // A job must not queue behind workers whose pages stay locked until it has run.
  WorkerPool workers_{runtime_, /*max_thread_count=*/1024};
  TaskScope jobs_;
};

}  // namespace epochfs::fuse
