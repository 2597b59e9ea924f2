#pragma once

#define FUSE_USE_VERSION 314
#include <fuse_lowlevel.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "fuse/names/kernel_node.h"
#include "fuse/session/reply_writers.h"
#include "fuse/session/request_dispatcher.h"
#include "runtime/system_runtime.h"

namespace epochfs::fuse {

struct MountState;

// FUSE_DIRECT_IO_ALLOW_MMAP of Linux 6.6.
inline constexpr uint64_t kDirectIoAllowMmap = uint64_t{1} << 36;
// FUSE_PASSTHROUGH of Linux 6.9.
inline constexpr uint64_t kPassthrough = uint64_t{1} << 37;
// FUSE_OVER_IO_URING of Linux 6.14.

struct SessionDeleter {
  void operator()(fuse_session* session) const;

  std::string mount_point;
  dev_t device = 0;
};
// Unmounts on destruction, unless its mount point now shows another file system. Every request must
// have been answered by then.
using SessionPointer = std::unique_ptr<fuse_session, SessionDeleter>;

// `option_list` is comma-separated. The session's descriptor is non-blocking.
Result<SessionPointer> MountSession(const std::string& mount_point, const std::string& option_list,
                                    const fuse_lowlevel_ops& operations, void* user_data);
// Sends the notification of KernelSession::RaiseSize to `device`, a session's descriptor.
Status SendSizeRaise(int device, KernelNode node, uint64_t size);

using IoVectors = absl::InlinedVector<iovec, 8>;
IoVectors ToIoVectors(const BytesList& data);

// The connection to the kernel: libfuse's session, served on the event loop.
class KernelSession {
 public:
  struct Features {
    unsigned capabilities = 0;    // libfuse's FUSE_CAP_ bits.
    uint64_t extended_flags = 0;  // Of the three constants above.
  };

  KernelSession(RequestDispatcher& dispatcher, MountState& mount)
      : dispatcher_(dispatcher), mount_(mount) {}
  KernelSession(const KernelSession&) = delete;

  // `options` are libfuse's mount options, such as "ro".
  Status Mount(const std::string& mount_point, const std::vector<std::string>& options,
               fuse_lowlevel_ops operations, Features features);
  // Passes requests to `operations` until the file system is unmounted.
  Task<Status> ServeRequests() { return dispatcher_.ServeRequests(session_.get(), root_); }
  // Returns whether the kernel has requests that ServeRequests has yet to read.
  bool HasQueuedRequests() const { return dispatcher_.HasUnreadRequests(); }

  // The next reply must answer an open or a create. It gets FOPEN_PARALLEL_DIRECT_WRITES, and
  // FOPEN_PASSTHROUGH unless `backing_id` is 0.
  void SetBackingIdOfNextReply(int backing_id);
  // Returns a backing id for the file that `descriptor` refers to.
  Result<int> OpenBackingFile(int descriptor) const;
  void CloseBackingFile(int backing_id) const;
  // Lets another thread write the next reply, which then counts as delivered. `data` is empty, or
  // owns the last parts of that reply.
  void AllowThreadedNextReply(BytesList data) { threaded_reply_data_ = std::move(data); }
  bool ShouldThreadReplies() const { return reply_writers_.is_busy(); }
  ReplyWriters& reply_writers() { return reply_writers_; }
  // Does not block. Returns false if the kernel has no such inode.
  bool InvalidateAttributes(KernelNode node) const;
  // The same. Makes the kernel queue an empty retrieve_reply behind the requests that it has
  // queued.
  bool QueueBarrier(KernelNode node) const;
  // These block until other requests are answered, so they must not run on the event loop.
  // Thread-safe.
  void InvalidatePages(KernelNode node, uint64_t offset = 0, uint64_t length = 0) const;
  // Does nothing if the cached size is at least `size`, which must be positive. Returns false
  // on an error.
  bool RaiseSize(KernelNode node, uint64_t size) const;
  void InvalidateEntry(KernelNode parent, const std::string& name) const;
  // Returns once the lock of a regular file has been free.
  void WaitForInodeLock(KernelNode file) const;

  // Returns the descriptor of /dev/fuse, or -1 before Mount.
  int device() const { return session_ ? fuse_session_fd(session_.get()) : -1; }
  MountState& mount() const { return mount_; }
  // The kernel calls its root FUSE_ROOT_ID. The session translates that id to and from `root`, so
  // no other code sees it. Call before Mount.
  void set_root(KernelNode root) { root_ = root; }
  KernelNode root() const { return root_; }

 private:
  uint64_t ToKernelId(KernelNode node) const {
    return node.id == root_.id ? FUSE_ROOT_ID : node.id;
  }
  static void ConfigureConnection(void* session, fuse_conn_info* connection);
  static ssize_t WriteMessage(int descriptor, iovec* parts, int part_count, void* session);
  void QueueReply(std::span<const iovec> parts, BytesList data);

  RequestDispatcher& dispatcher_;
  MountState& mount_;
  SessionPointer session_;
  ReplyWriters reply_writers_;
  std::optional<BytesList> threaded_reply_data_;
  KernelNode root_ = FUSE_ROOT_ID;
  // Sets flags that libfuse 3.14 cannot express in the body of the next reply.
  std::function<void(const iovec& body)> patch_next_reply_;
  Features features_;
};

inline MountState& GetMountState(fuse_req_t handle) {
  return static_cast<KernelSession*>(fuse_req_userdata(handle))->mount();
}

}  // namespace epochfs::fuse
