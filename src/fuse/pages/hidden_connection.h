#pragma once

#include <fcntl.h>

#include <vector>

#include "base/file_descriptor.h"
#include "fuse/caller/descriptor_limit.h"
#include "fuse/pages/kernel_channel.h"
#include "fuse/session/blocking_calls.h"
#include "fuse/session/kernel_probe.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

// A second FUSE connection, whose mount is never attached. Its root contains the hidden inodes,
// whose names are their node ids. They are interchangeable until a page has been read, so the usual
// open takes one from a pool. See journal/hidden-inode.md.
class HiddenConnection final : public KernelChannel {
 public:
  // The handle of each open that the mount makes itself.
  static constexpr uint64_t kInternalHandle = UINT64_MAX;
  // A read through such a handle fails, unless it has this flag. It then gets an empty reply.
  static constexpr int kEndOfFileFlag = O_NOATIME;

  HiddenConnection(SystemRuntime& runtime, MountState& mount, const KernelSession& visible_session,
                   CallerColocation& colocation)
      : runtime_(runtime),
        visible_session_(visible_session),
        dispatcher_(runtime, colocation, /*is_contended=*/nullptr),
        session_(dispatcher_, mount) {}

  // `operations` must handle open, read, write, fsync, release and retrieve_reply.
  Status Mount(fuse_lowlevel_ops operations, const KernelFeatures& features);
  bool is_mounted() const { return root_.is_valid(); }
  int device() const { return session_.device(); }
  // These two require is_mounted().
  std::string GetRootPath() const;
  Task<Status> ServeRequests() { return session_.ServeRequests(); }
  bool HasQueuedRequests() const { return session_.HasQueuedRequests(); }
  // Starts the handlers of the queued requests.
  void ReceiveRequests() { std::ignore = dispatcher_.ReceiveRequests(); }
  Bytes ShareRequestData(std::string_view data) const { return dispatcher_.ShareRequestData(data); }
  // Call for each retrieve_reply; see KernelSession::QueueBarrier.
  void RecordBarrier() {
    ++received_barrier_count_;
    barrier_received_.NotifyAll();
  }
  // Call before either session is destroyed, while both still serve requests.
  Task<> Stop();

  Task<Result<std::shared_ptr<HiddenInode>>> CreateHiddenInode() override;
  Task<> DropVisiblePages(KernelNode node, PageSet pages) override;

 private:
  class Inode;
  struct InodeIds {
    uint64_t node_id = 0;
    int backing_id = 0;
  };

  // Waits while no descriptor is free, because its caller may already have created a file.
  Task<Result<std::shared_ptr<FileDescriptor>>> OpenInode(BlockingCalls& calls, uint64_t node_id,
                                                          int flags = 0);
  void ReleaseInode(InodeIds ids, bool is_reusable);
  Task<> DropPages(const KernelSession& session, KernelNode node, PageSet pages);

  SystemRuntime& runtime_;
  const KernelSession& visible_session_;
  bool writes_back_copies_ = false;
  bool is_passthrough_refused_ = false;
  FileDescriptor root_;  // Is closed after the session, so that its unmount waits for no request.
  RequestDispatcher dispatcher_;
  KernelSession session_;
  uint64_t last_node_id_ = FUSE_ROOT_ID;
  std::vector<InodeIds> unused_inodes_;
  uint64_t queued_barrier_count_ = 0;
  uint64_t received_barrier_count_ = 0;
  Condition barrier_received_;
  // For the writebacks of inodes without a cached descriptor.
  Semaphore temporary_descriptors_{GetDescriptorLimit() / 32 + 1};
  BlockingCalls calls_{runtime_};
  // Those can all be blocked on writebacks that wait for ReferencePages.
  BlockingCalls reference_calls_{runtime_, /*max_thread_count=*/256};
};

}  // namespace epochfs::fuse
