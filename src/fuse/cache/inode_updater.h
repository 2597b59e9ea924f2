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
#include "fuse/cache/inode_channel.h"
#include "fuse/session/blocking_calls.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

// For a call on a path with kInodePathPrefix. An unlink in the root directory can hold that
// directory's lock while it waits for a lock that the waiting call holds.
inline constexpr Duration kRootLockTimeout = 1s;
inline constexpr const char* kInodePathPrefix = ".epochfs-inode-";

// Changes what the kernel has cached of the visible inodes. No notification lowers the size or sets
// the owner, so for those a worker calls statx. See journal/bugs/confirmation-after-a-timeout.md.
class InodeUpdater final : public InodeChannel {
 public:
  // Without CAP_DAC_READ_SEARCH, the mount cannot open `node` by its id. It then uses a descriptor
  // or the working directory of one of `thread_ids`, or else `path`.
  struct Target {
    KernelNode node;
    std::vector<pid_t> thread_ids;
    std::string path;
    bool should_search_all_processes = false;  // For a descriptor, after `thread_ids`.
    bool needs_size = true;  // Otherwise the refresh ends once the kernel has the mode and owner.
  };

  enum class Outcome : uint8_t {
    kCached,   // Also if nothing leads to the file.
    kIgnored,  // As throughout the kernel's own truncation or extending copy.
    kFailed,   // After an error, or if the path has been locked for kRootLockTimeout.
  };

  InodeUpdater(SystemRuntime& runtime, const KernelSession& session)
      : runtime_(runtime), session_(session) {}

  void SetMount(std::string mount_point, dev_t device);
  // Returns a path of the regular file `node` that only this process can resolve.
  std::string GetInodePath(KernelNode node) const {
    return fmt::format("{}/{}{}", mount_point_, kInodePathPrefix, node.id);
  }

  void InvalidateAttributes(KernelNode node) override { session_.InvalidateAttributes(node); }
  Task<> DropAllPages(KernelNode node) override;
  Task<> DropPage(KernelNode node, uint64_t offset) override;
  Task<> RaiseSize(KernelNode node, uint64_t size) override;
  Task<> RefreshSize(KernelNode node, std::vector<pid_t> thread_ids, std::string path) override;
  Task<bool> ProbeInodeLock(KernelNode node, std::vector<pid_t> thread_ids) override;

  // Waits for no page. May be cancelled.
  Task<Outcome> RefreshAttributes(Target target, KnownAttributesGetter get_attributes);
  // Waits until the workers that are now in a refresh of `inode` have ended. May be cancelled.
  Task<> WaitForEarlierJobs(InodeId inode);
  // Returns whether the thread runs an awaited RefreshAttributes.
  bool IsRefreshing(pid_t thread_id) const;
  // Returns the reply to a getattr or a lookup, if its thread is a worker with `get_attributes`.
  // Asking the shard instead could wait for the client that waits for this refresh.
  std::optional<pb::Attributes> FindReply(pid_t thread_id, InodeId inode) const;
  // Fetches the attributes of `node` until the kernel has cached `min_link_count`, or fails to.
  Task<> RaiseLinkCount(KernelNode node, uint32_t min_link_count);

  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  struct Job {
    std::shared_ptr<BlockingCalls::Call> call;
    std::atomic<bool> is_resolving_path = false;
    std::atomic<bool> is_fetching = false;
    std::atomic<Outcome> outcome = Outcome::kFailed;
  };
  struct Refresh {
    InodeId inode;
    std::shared_ptr<Job> job;
    KnownAttributesGetter get_attributes;
  };

  // Returns an O_PATH descriptor, or none without CAP_DAC_READ_SEARCH. Call on a worker.
  FileDescriptor OpenNode(KernelNode node) const;
  Task<> RunUntilBlocked(std::move_only_function<void()> notify_kernel, Duration poll_interval);
  void RunJob(Job& job, const Target& target) const;
  bool RunLockProbe(KernelNode node, const std::vector<pid_t>& thread_ids) const;
  Task<Outcome> WaitUntilBlocked(const Job& job);

  SystemRuntime& runtime_;
  const KernelSession& session_;
  std::string mount_point_;
  dev_t device_ = 0;
  std::list<Refresh> refreshes_;  // Those that are awaited.
  std::multimap<InodeId, std::shared_ptr<Job>> running_jobs_;
  // A notification must not queue behind the calls that wait for it.
  BlockingCalls notifications_{runtime_};
  BlockingCalls drops_{runtime_};
  BlockingCalls calls_{runtime_};
  TaskScope jobs_;
};

}  // namespace epochfs::fuse
