#include "fuse/session/kernel_probe.h"

#include <absl/cleanup/cleanup.h>
#include <liburing.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/utsname.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <thread>

#include "base/file_descriptor.h"
#include "fuse/session/kernel_session.h"
#include "fuse/session/start_thread.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kRaisedFileSize = 16;

struct ProbeState {
  int device = -1;  // The descriptor of /dev/fuse.
  KernelFeatures features;
};

ProbeState& GetProbeState(fuse_req_t request) {
  return *static_cast<ProbeState*>(fuse_req_userdata(request));
}

// The root is a direct_io file. It is empty until an open raises its cached size.
fuse_lowlevel_ops MakeProbeOperations() {
  fuse_lowlevel_ops operations{};
  operations.init = [](void*, fuse_conn_info* connection) { connection->want = 0; };
  operations.getattr = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
    const struct stat attributes{.st_ino = inode, .st_mode = S_IFREG | S_IRUSR};
    fuse_reply_attr(request, &attributes, /*attr_timeout=*/0);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t inode, fuse_file_info* file_info) {
    std::ignore = SendSizeRaise(GetProbeState(request).device, inode, kRaisedFileSize);
    file_info->direct_io = 1;
    fuse_reply_open(request, file_info);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t, size_t, off_t, fuse_file_info*) {
    fuse_reply_buf(request, "x", 1);
  };
  operations.poll = [](fuse_req_t request, fuse_ino_t, fuse_file_info* file_info,
                       fuse_pollhandle* poll_handle) {
    fuse_pollhandle_destroy(poll_handle);
    GetProbeState(request).features.io_uring.polls_before_call = file_info->poll_events == POLLIN;
    fuse_reply_poll(request, POLLIN);
  };
  return operations;
}

// Reads one byte at the file position through io_uring. Returns whether the position advanced.
bool TestPositionAdvance(const std::string& path, int open_flags) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | open_flags));
  io_uring ring{};
  if (io_uring_queue_init(/*entries=*/1, &ring, /*flags=*/0) != 0) return false;
  char byte = 0;
  io_uring_prep_read(io_uring_get_sqe(&ring), file.get(), &byte, 1, kFilePositionOffset);
  if (io_uring_submit(&ring) == 1) {
    io_uring_cqe* completion = nullptr;
    while (io_uring_wait_cqe(&ring, &completion) == -EINTR) {
    }
  }
  io_uring_queue_exit(&ring);
  return lseek(file.get(), 0, SEEK_CUR) == 1;
}

Status TestFile(const std::string& path, KernelFeatures& features) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct statx cached{};
  if (!file.is_valid() ||
      statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached) != 0) {
    return MakeSystemError(errno, "kernel probe on " + path);
  }
  features.supports_size_raise = cached.stx_size == kRaisedFileSize;
  features.io_uring.advances_offset = TestPositionAdvance(path, 0);
  features.io_uring.advances_direct_offset = TestPositionAdvance(path, O_DIRECT);
  return {};
}

// libfuse 3.14 does not report these flags.
void RecordInitFlags(const fuse_in_header& request, KernelFeatures& features) {
  if (request.opcode != FUSE_INIT) return;
  const auto* init = static_cast<const fuse_init_in*>(static_cast<const void*>(&request + 1));
  const uint64_t flags = (init->flags & FUSE_INIT_EXT) != 0 ? uint64_t{init->flags2} << 32 : 0;
  features.supports_passthrough = (flags & kPassthrough) != 0;
  features.supports_visible_mappings = (flags & kDirectIoAllowMmap) != 0;
}

void ServeUntilEvent(fuse_session* session, ProbeState& state, int event_descriptor) {
  std::array descriptors{pollfd{.fd = state.device, .events = POLLIN},
                         pollfd{.fd = event_descriptor, .events = POLLIN}};
  fuse_buf buffer{};
  while (descriptors[1].revents == 0) {
    poll(descriptors.data(), descriptors.size(), /*timeout=*/-1);
    if (fuse_session_receive_buf(session, &buffer) <= 0) continue;
    RecordInitFlags(*static_cast<const fuse_in_header*>(buffer.mem), state.features);
    fuse_session_process_buf(session, &buffer);
  }
  std::free(buffer.mem);
}

}  // namespace

Result<KernelFeatures> ProbeKernel() {
  const FileDescriptor finished(eventfd(0, EFD_CLOEXEC));
  std::error_code error;  // Then the path is in the working directory.
  std::string path = std::filesystem::temp_directory_path(error) / "epochfs-probe-XXXXXX";
  if (!finished.is_valid() || !FileDescriptor(mkstemp(path.data())).is_valid()) {
    return MakeSystemError(errno, "the kernel probe needs a writable TMPDIR: create " + path);
  }
  const absl::Cleanup remove_file = [&] { unlink(path.c_str()); };
  ProbeState state;
  ASSIGN_OR_RETURN(const SessionPointer session,
                   MountSession(path, "fsname=epochfs-probe", MakeProbeOperations(), &state));
  state.device = fuse_session_fd(session.get());

  Status status;
  const auto test_file = [&] {
    // If this thread kept the device open, its request would wait forever after a SIGKILL.
    close_range(state.device, state.device, CLOSE_RANGE_UNSHARE);
    // ThreadSanitizer assumes one descriptor table, so this one must not reuse that number.
    syscall(SYS_dup3, finished.get(), state.device, O_CLOEXEC);
    status = TestFile(path, state.features);
    eventfd_write(finished.get(), 1);
  };
  ASSIGN_OR_RETURN(std::jthread caller, StartThread(test_file));
  ServeUntilEvent(session.get(), state, finished.get());
  caller.join();
  RETURN_IF_ERROR(status);
  // The version suffices here: ignoring a backport only costs time.
  utsname system{};
  uname(&system);
  state.features.drops_pages_during_writeback = strverscmp(system.release, "6.16") < 0;
  return state.features;
}

Status CheckKernelFeatures(const KernelFeatures& features) {
  if (!features.supports_size_raise) {
    return MakeError(ErrorCode::kUnsupported,
                     "FUSE_NOTIFY_STORE does not raise a file's cached size on this kernel, so "
                     "appends could overwrite data; it does on Linux 6.1 and 6.12");
  }
  return {};
}

}  // namespace epochfs::fuse
