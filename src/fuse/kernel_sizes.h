#pragma once

#include <absl/container/node_hash_map.h>

#include "client/client.h"
#include "fuse/kernel_session.h"

namespace epochfs::fuse {

// Tracks the size that the kernel has cached for each open file, and raises it when the file has
// grown through another client. Without any request, the kernel ends copy_file_range, sendfile and
// splice at that size, and makes it the offset of an append. See journal/posix-exceptions.md.
//
// The other methods ignore a node that is neither open nor being truncated.
class KernelSizes {
 public:
  KernelSizes(SystemRuntime& runtime, Client& client, const KernelSession& session)
      : runtime_(runtime), client_(client), session_(session) {}

  // `size` is from the last reply with attributes. While the node is open for reading, the cached
  // size follows the file's growth within about a second.
  void RecordOpen(KernelNode node, uint64_t size, int open_flags);
  void RecordClose(KernelNode node);
  // Enclose the change of a setattr request that sets the size. The node need not be open.
  void BeginTruncation(KernelNode node);
  Task<> EndTruncation(KernelNode node);
  // Call with each reply that makes the kernel replace the cached size.
  void RecordSize(KernelNode node, uint64_t size);
  // The kernel lowers the cached size to the end of a short read into the page cache.
  void RecordShortPageRead(KernelNode node, uint64_t end_offset);
  // Call after the kernel has accepted the reply to a write or a copy into the node.
  void RecordWrite(KernelNode node, uint64_t end_offset);
  // Returns false if a write at `offset` is certainly not at the cached size.
  bool MayBeCachedSize(KernelNode node, uint64_t offset) const;

  // Call before a reply to getattr, setattr or a truncating open. Includes RecordSize.
  Task<> PrepareAttributesReply(KernelNode node, uint64_t size);
  // Call before the reply to a copy from the node, so that the next call sees all of the file.
  Task<Status> PrepareCopyReply(KernelNode node);
  // The same for a read into the page cache. Call it before reading the data.
  Task<Status> PreparePageRead(KernelNode node, uint64_t offset, uint64_t length);

  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  struct OpenNode {
    uint32_t open_count = 0;
    uint64_t size = 0;  // The last that the kernel was told. It ignores a reply that is overtaken.
    TimePoint size_time;        // Of the last RecordSize.
    uint64_t min_size = 0;      // A lower bound of the cached size while an append holds the inode.
    bool is_truncated = false;  // O_TRUNC takes no inode lock, which invalidates min_size.
    bool is_size_frozen = false;  // During a truncation, the kernel ignores other replies.
    bool was_raised = false;      // Since the last reply with attributes.
    TaskScope poller;
  };

  OpenNode* FindNode(KernelNode node);
  Task<> PollSize(KernelNode node, const OpenNode& state);
  Task<Status> RaiseToCurrentSize(KernelNode node, bool should_drop_pages);
  Task<> RaiseSize(KernelNode node, uint64_t size, bool should_drop_pages);
  Task<> WaitForNotifications();

  SystemRuntime& runtime_;
  Client& client_;
  const KernelSession& session_;
  bool is_stopped_ = false;
  TaskScope notifications_;
  absl::node_hash_map<uint64_t, OpenNode> nodes_;
};

}  // namespace epochfs::fuse
