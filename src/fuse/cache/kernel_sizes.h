#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <list>
#include <memory>

#include "base/generational_map.h"
#include "client/client.h"
#include "fuse/cache/change_reply.h"
#include "fuse/cache/inode_channel.h"
#include "fuse/cache/pending_zeroings.h"
#include "fuse/cache/reply_table.h"
#include "fuse/cache/reported_permissions.h"
#include "fuse/cache/size_set.h"
#include "protocol/limits.h"
#include "runtime/pending_operations.h"

namespace epochfs::fuse {

// Tracks the size that the kernel has cached for each open file, and raises it when the file has
// grown through another client. Without any request, the kernel ends copy_file_range, sendfile,
// splice and asynchronous reads at that size, and makes it the offset of an append. See
// journal/posix-exceptions.md.
//
// The kernel ignores a reply that another one or a notification overtakes, and an append takes its
// offset some time before its request arrives. So only the possible offsets are known. Only a
// caller that excludes appends, usually through the kernel's inode lock, may remove any.
class KernelSizes {
 public:
  // The cached size of an evicted node, which no other client's change updates. It makes the kernel
  // send each read, which then fails. See journal/bugs/evicted-descriptor-end-of-file.md.
  static constexpr uint64_t kEvictedSize = kMaxFileSize;

  KernelSizes(CallerContext& callers, Client& client, InodeChannel& kernel, ReplyTable& table)
      : callers_(callers), client_(client), kernel_(kernel), table_(table) {}

  // If so, repeating the last RecordSize has no effect. The end of that invalidates a file's row.
  bool IsIdle(KernelNode node) const { return !open_nodes_.contains(node.id); }

  // Call before the reply to an open or a create.
  Task<> PrepareOpenReply(KernelNode node, FileHandle file, uint64_t size, int open_flags,
                          pid_t thread_id);
  void RecordClose(KernelNode node, FileHandle file, int open_flags);
  // Call whenever the result of FileNodes::CheckNotEvicted may have changed. Keeps `guard` until
  // the kernel no longer answers from the node's cached pages and size.
  void SetEvicted(KernelNode node, bool is_evicted, std::shared_ptr<void> guard = nullptr);
  // Only a reader needs kEvictedSize, at which RLIMIT_FSIZE gives an appender SIGXFSZ.
  bool NeedsEvictedSize(KernelNode node);
  // If the first returns true for a reopened node, refresh its size and then call the second.
  Task<bool> MayHaveEvictedSize(KernelNode node);
  void RecordRestoredSize(KernelNode node);
  // See ChangeReply. Call directly before or after a reply that the kernel still waits for.
  void RecordChangingThread(KernelNode node, pid_t thread_id, bool holds_inode_lock = true);
  // Returns true only if the kernel has applied that reply. `thread_id` waits for a later request.
  bool HasAppliedChangeReply(KernelNode node, pid_t thread_id);
  // Their record lasts as long as that of the sizes: while the node is open, and then for a while.
  std::shared_ptr<ReportedPermissions> GetPermissions(KernelNode node);
  // Call at the arrival of a request that holds the inode lock.
  void RecordLockAcquisition(KernelNode node);
  // Enclose the change of a setattr request that sets the size. The node need not be open.
  void BeginTruncation(KernelNode node);
  Task<> EndTruncation(KernelNode node);

  // A cached last page has zeros after the file's end, which a larger cached size would turn into
  // content. Call the first with the end of each page read, and the second before reporting `size`.
  void RecordPadding(KernelNode node, uint64_t offset);
  Task<> DropPaddedPages(KernelNode node, uint64_t size);
  // Call before the reply to a link, or to a setattr that leaves the size unchanged.
  Task<> PrepareChangeReply(KernelNode node, uint64_t size);

  // Call directly before each reply that makes the kernel replace the cached size. If
  // DropPaddedPages was needed first, this makes the kernel ignore the reply to a lookup or a
  // getattr.
  void RecordSize(CallingThread& request, KernelNode node, uint64_t size);
  // Returns the data for a read into the page cache. The reply must follow without a suspension.
  // Instead of data that the kernel may briefly zero, it gives kInterrupted if `may_interrupt`.
  Task<Result<BytesList>> ReadPages(KernelNode node, FileHandle file, uint64_t offset, size_t size,
                                    std::function<Task<bool>()> may_interrupt);
  // Call after the kernel has accepted the reply to a write or a copy, or to a truncation.
  void RecordWrite(KernelNode node, uint64_t end_offset);
  void RecordTruncation(KernelNode node, uint64_t size);

  // These are for a request that holds the inode lock of an open node.
  bool IsBelowCachedSize(KernelNode node, uint64_t offset) const;
  bool MayBeCachedSize(KernelNode node, uint64_t offset) const;
  // Returns whether a write that ends at `end_offset` would add a possible size below another one.
  bool MayCacheWriteEnd(KernelNode node, uint64_t end_offset) const;
  // Raises the cached size to the file's size, but at least beyond `offset`, and returns a lower
  // bound for RecordMinSize. No notification can lower the cached size, so this fails with kStale
  // if an earlier call has raised it to `offset`, beyond the file's size.
  Task<Result<uint64_t>> RaiseBeyondOffset(KernelNode node, uint64_t offset);
  // The same, but never beyond the file's size. Returns 0 if it fails.
  Task<uint64_t> RaiseToFileSize(KernelNode node);
  void RecordMinSize(KernelNode node, uint64_t min_size);

  // Call before a reply to getattr or setattr. Includes RecordSize.
  Task<> PrepareAttributesReply(CallingThread& request, KernelNode node, uint64_t size);
  // Call before that for the getattr of stat, after which a program may map or copy `size` bytes.
  Task<> PrepareStatReply(KernelNode node, uint64_t size);
  // Call before it for the getattr of lseek, which then returns the cached size.
  Task<> PrepareSeekReply(KernelNode node, uint64_t size);
  // Call directly before that reply, and the second before the kernel is told kEvictedSize.
  void RecordSeekingThread(KernelNode node, pid_t thread_id);
  Task<> WaitForSeekingThread(KernelNode node);
  // Returns whether the cached size may be above the file's `size`.
  bool MayExceedSize(KernelNode node, uint64_t size);
  // Makes the kernel cache the current size and owner, even if the size is lower. See InodeChannel.
  Task<> RefreshSize(KernelNode node, std::string path, Duration timeout);
  // Enclose a refresh that directly follows EnsureSize. Call the second only if it has succeeded.
  uint64_t BeginLowering(KernelNode node);
  void ConfirmLowering(KernelNode node, uint64_t lowering_id);
  std::vector<pid_t> ListOpeningThreads(KernelNode node);
  // Call before the reply to a copy from the node, so that the next call sees all of the file.
  Task<Status> PrepareCopyReply(KernelNode node);
  // The same before the reply to a direct read which shows that a byte may be at `last_offset`.
  Task<Status> PrepareReadReply(KernelNode node, uint64_t last_offset);
  // If so, that does nothing for a file of `size`. The end of that invalidates the file's rows.
  bool HasReportedSize(KernelNode node, uint64_t size);
  // Waits until the thread of RecordChangingThread has applied its reply up to `stage`.
  Task<> WaitForChangingThread(KernelNode node,
                               ChangeReply::Stage stage = ChangeReply::Stage::kAttributesStored);
  // Raises the cached size of an open node if it may be below the file's current `size`, and
  // keeps earlier notifications from raising it further afterwards. Waits for no page.
  Task<> EnsureSize(KernelNode node, uint64_t size);
  // Raises the cached size if `size` exceeds the last that the kernel was told.
  Task<> FollowGrowth(KernelNode node, uint64_t size, bool should_drop_pages);

  // Call before the InodeChannel stops.
  Task<> Stop();

 private:
  struct ReportedSizes {
    void RecordSentSize(uint64_t size) {
      max_sent = std::max(max_sent, size);
      recent_max_sent = std::max(recent_max_sent, size);
      zeroings.RecordSize(size);
    }

    uint64_t last = 0;
    SizeSet possible;
    std::shared_ptr<ChangeReply> change_reply;         // The last one, if it may be pending.
    std::shared_ptr<ReportedPermissions> permissions;  // Null until GetPermissions.
    PendingZeroings zeroings;
    uint64_t max_sent = 0;  // An upper bound, without the notifications that have yet to start.
    uint64_t recent_max_sent = 0;  // Since the start of `lowering_id`.
    uint64_t lowering_id = 0;
    bool may_have_evicted_size = false;  // `possible` omits kEvictedSize.
  };
  struct OpenNode {
    // A pending notification can restore its size at any later time, so none may be removed.
    bool HasPendingNotification() const {
      return notifications_sent && !notifications_sent->is_set();
    }

    uint32_t open_count = 0;
    uint32_t reader_count = 0;
    uint32_t writer_count = 0;
    absl::btree_map<FileHandle, pid_t> opening_threads;
    uint32_t held_read_count = 0;  // The page reads that wait for RefreshSize.
    ReportedSizes sizes;
    // The kernel raises the cached size to a write's end only when the writing thread next runs. So
    // the end of an overwrite becomes possible if a reply lowers the size before that.
    SizeSet overwrite_ends;
    uint64_t min_size = 0;  // Proven under the inode lock, so it does not depend on closed_nodes_.
    uint64_t raised_size = 0;     // The largest in a notification.
    uint64_t ensured_size = 0;    // That of the last notification, or of a smaller reply since.
    uint64_t applied_size = 0;    // The same, but only of a notification that has taken effect.
    uint64_t decrease_count = 0;  // Of the replies with a size below raised_size.
    std::optional<uint64_t> inflated_size;  // Beyond the file's size; see RaiseBeyondOffset.
    bool is_size_frozen = false;  // During a truncation, the kernel ignores other replies.
    std::shared_ptr<Event> notifications_sent;  // Null before the first notification.
    std::list<uint64_t> delayed_raises;  // The sizes of the notifications that wait for a drop.
    PendingOperations running_raises;    // The others.
    PendingOperations delayed_replies;   // Those in PrepareChangeReply.
    uint64_t operation_count = 0;        // The last key of those two.
    Semaphore drop_mutex{1};             // A locked page then blocks only one worker.
    std::shared_ptr<ChangeReply> seek_reply;  // The last one.
    bool is_evicted = false;
    bool has_read_pages = false;
    absl::btree_set<uint64_t> padding_offsets;
  };

  struct NodeReleaser {
    void operator()(OpenNode* /*state*/) const { sizes->ReleaseNode(node); }
    KernelSizes* sizes;
    KernelNode node;
  };
  using NodeReference = std::unique_ptr<OpenNode, NodeReleaser>;

  // Makes the node count as open while the result exists.
  NodeReference AcquireNode(KernelNode node);
  void ReleaseNode(KernelNode node);
  OpenNode* FindNode(KernelNode node);
  void RecordSize(KernelNode node, uint64_t size);
  Task<Status> PreparePageRead(KernelNode node, FileHandle file, uint64_t offset, uint64_t length);
  // Returns false if the file has meanwhile grown beyond `end_offset`.
  Task<bool> PrepareShortPageRead(KernelNode node, FileHandle file, uint64_t end_offset);
  void StartLockProbe(KernelNode node, const std::shared_ptr<ChangeReply>& reply);
  Task<Status> FollowCurrentSize(KernelNode node);
  // Returns `size` if the cached size is now certainly at least that, and otherwise 0.
  Task<uint64_t> EnforceMinSize(KernelNode node, uint64_t size, bool should_drop_pages);
  void StartRaise(KernelNode node, uint64_t size, bool should_drop_pages);
  Task<> SendRaise(KernelNode node, uint64_t size, bool should_drop_pages,
                   std::shared_ptr<Event> earlier_sent, std::shared_ptr<Event> sent);
  Task<> RaiseToEvictedSize(KernelNode node, std::shared_ptr<void> guard);
  Task<> DropAllPages(KernelNode node);
  Task<> RaiseSize(KernelNode node, uint64_t size);
  Task<> DropPaddedPagesAndRaise(KernelNode node, uint64_t size);
  bool HasPaddingBelow(KernelNode node, uint64_t size);
  static void LimitDelayedRaises(OpenNode& state, uint64_t max_size);
  Task<> WaitForRunningRaises(KernelNode node, Duration timeout);
  // Returns false after the timeout.
  Task<bool> WaitForNotifications(KernelNode node, Duration timeout);

  CallerContext& callers_;
  Runtime& runtime_ = callers_.runtime;
  Client& client_;
  InodeChannel& kernel_;
  ReplyTable& table_;
  bool is_stopped_ = false;
  uint64_t lowering_count_ = 0;
  absl::node_hash_map<uint64_t, OpenNode> open_nodes_;
  GenerationalMap<uint64_t, ReportedSizes, 14'000> closed_nodes_;
  TaskScope notifications_;
};

}  // namespace epochfs::fuse
