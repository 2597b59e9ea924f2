// Keeps the kernel's link count of a file above 0 for as long as the file has a name.
//
// `link` fails with ENOENT, without a request, if that count is 0. After an unlink or a replacing
// rename, the kernel decrements its count, which may lack another client's link, or already include
// that removal. See journal/bugs/link-after-an-unlink.md.
#pragma once

#include <list>

#include "client/client.h"
#include "fuse/cache/attributes.h"
#include "fuse/cache/reply_table.h"
#include "fuse/caller/calling_thread.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

class KernelLinkCounts {
 public:
  // See InodeUpdater::RaiseLinkCount.
  using CountRaiser = std::function<Task<>(KernelNode, uint32_t min_link_count)>;

  KernelLinkCounts(CallerContext& callers, Client& client, ReportedAttributes& reported_attributes,
                   ReplyTable& table, CountRaiser raise_count)
      : callers_(callers),
        client_(client),
        reported_attributes_(reported_attributes),
        table_(table),
        raise_count_(std::move(raise_count)) {}

  // Call before the reply to a request that has removed a name of `file`. Returns whether
  // that reply may be threaded.
  Task<bool> PrepareRemovalReply(pid_t thread_id, KernelNode file);
  // Call after that, directly before the reply.
  void RecordRemovalReply(KernelNode file);
  // Returns false if a reply to `thread_id` must wait, and then read `attributes` again. May raise
  // the link count for the mount's own threads.
  bool TryPrepareReply(pid_t thread_id, pb::Attributes& attributes);
  // Returns false only if TryPrepareReply has no effect until the inode's row is invalidated.
  bool MayDelayReply(const pb::Attributes& attributes) const;

  static constexpr Duration kReplyRetryInterval = 200us;

 private:
  struct Removal {
    std::shared_ptr<ThreadRecord> thread;
    uint64_t request_count = 0;  // Of `thread`.
    TimePoint refresh_deadline;  // In the past unless a refresh is in progress.
    std::optional<TimePoint> reply_time;
    Event refreshed;
  };

  bool IsPending(const Removal& removal) const;
  Task<> RefreshLinkCount(KernelNode file, std::shared_ptr<Removal> removal);

  CallerContext& callers_;
  Runtime& runtime_ = callers_.runtime;
  Client& client_;
  ReportedAttributes& reported_attributes_;
  ReplyTable& table_;
  CountRaiser raise_count_;
  // The kernel's lock on a file serializes its removals.
  GenerationalMap<InodeId, std::shared_ptr<Removal>, 3'500> last_removals_;
  std::list<std::shared_ptr<Removal>> refreshing_removals_;
  TaskScope refreshes_;
};

}  // namespace epochfs::fuse
