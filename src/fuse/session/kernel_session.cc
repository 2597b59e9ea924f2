#include "fuse/session/kernel_session.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

// With the kernel's default of 12, the held readahead of one file would block all other files.
constexpr unsigned kMaxBackgroundRequestCount = 4096;

// Of Linux 6.9, whose structures also use fields that older headers call unused or padding.
constexpr uint32_t kOpenPassthrough = 1U << 7;
struct BackingMap {
  int32_t descriptor = -1;
  uint32_t flags = 0;
  uint64_t padding = 0;
};
constexpr auto kBackingOpenCommand = _IOW(FUSE_DEV_IOC_MAGIC, 1, BackingMap);
constexpr auto kBackingCloseCommand = _IOW(FUSE_DEV_IOC_MAGIC, 2, uint32_t);

constexpr size_t kMaxStackDepthOffset = offsetof(fuse_init_out, flags2) + sizeof(uint32_t);

void SetField(const iovec& body, size_t offset, uint32_t value) {
  std::memcpy(static_cast<char*>(body.iov_base) + offset, &value, sizeof(value));
}

void PatchInitReply(uint64_t extended_flags, const iovec& body) {
  auto* reply = static_cast<fuse_init_out*>(body.iov_base);
  // Without FUSE_HANDLE_KILLPRIV, the kernel would clear set-ID bits by sending a mode that another
  // client may have replaced.
  reply->flags |= FUSE_PARALLEL_DIROPS | FUSE_INIT_EXT | FUSE_HANDLE_KILLPRIV;
  reply->flags2 |= extended_flags >> 32;
  if ((extended_flags & kPassthrough) != 0) SetField(body, kMaxStackDepthOffset, 1);
  // For a buffer of max_write bytes that is not page-aligned. fs.fuse.max_pages_limit caps it.
  ++reply->max_pages;
}

// The replies to open and create both end with a fuse_open_out.
void PatchOpenReply(int backing_id, const iovec& body) {
  void* body_end = static_cast<char*>(body.iov_base) + body.iov_len;
  uint32_t& flags = static_cast<fuse_open_out*>(body_end)[-1].open_flags;
  flags |= FOPEN_PARALLEL_DIRECT_WRITES | (backing_id != 0 ? kOpenPassthrough : 0);
  SetField(body, body.iov_len - sizeof(uint32_t), backing_id);
}

dev_t ReadDevice(const std::string& path) {
  return ReadFileIdentity(path).value_or(FileIdentity()).device;
}

// libfuse unmounts by path, unless the session's descriptor reports POLLERR, as a broken pipe does.
void CloseWithoutUnmount(fuse_session* session) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return;
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  dup3(write_end.get(), fuse_session_fd(session), O_CLOEXEC);
}

}  // namespace

void SessionDeleter::operator()(fuse_session* session) const {
  if (ReadDevice(mount_point) != device) CloseWithoutUnmount(session);
  fuse_session_unmount(session);
  fuse_session_destroy(session);
}

Result<SessionPointer> MountSession(const std::string& mount_point, const std::string& option_list,
                                    const fuse_lowlevel_ops& operations, void* user_data) {
  fuse_args arguments{};
  for (const char* argument : {"epochfs", "-o", option_list.c_str()}) {
    fuse_opt_add_arg(&arguments, argument);
  }
  SessionPointer session(fuse_session_new(&arguments, &operations, sizeof(operations), user_data));
  fuse_opt_free_args(&arguments);
  // libfuse prints the cause of either failure.
  if (session == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid mount options: {}", option_list);
  }
  if (fuse_session_mount(session.get(), mount_point.c_str()) != 0) {
    return MakeError(ErrorCode::kIo, "cannot mount on {}", mount_point);
  }
  session.get_deleter() = {.mount_point = mount_point, .device = ReadDevice(mount_point)};
  if (fcntl(fuse_session_fd(session.get()), F_SETFL, O_NONBLOCK) != 0) {
    return MakeSystemError(errno, "fcntl /dev/fuse");
  }
  return session;
}

// FUSE_NOTIFY_STORE raises the size before it copies the data. A null buffer ends it there with
// EFAULT, so it cannot overwrite a byte of a dirty page.
Status SendSizeRaise(int device, KernelNode node, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } message{.header = {.len = sizeof(message) + 1, .error = FUSE_NOTIFY_STORE},
            .store = {.nodeid = node.id, .offset = size - 1, .size = 1}};
  const std::array parts{iovec{&message, sizeof(message)}, iovec{nullptr, 1}};
  // The sanitizers' writev would check the buffer. ENOENT means that no size is cached.
  if (syscall(SYS_writev, device, parts.data(), parts.size()) < 0 && errno != EFAULT &&
      errno != ENOENT) {
    return MakeSystemError(errno, "FUSE_NOTIFY_STORE");
  }
  return {};
}

IoVectors ToIoVectors(const BytesList& data) {
  IoVectors parts;
  for (const Bytes& bytes : data)
    parts.push_back({.iov_base = const_cast<char*>(bytes.data()), .iov_len = bytes.size()});
  return parts;
}

Status KernelSession::Mount(const std::string& mount_point, const std::vector<std::string>& options,
                            fuse_lowlevel_ops operations, Features features) {
  features_ = features;
  operations.init = ConfigureConnection;
  ASSIGN_OR_RETURN(session_,
                   MountSession(mount_point, absl::StrJoin(options, ","), operations, this));
  const int descriptor = device();
  // libfuse requires a read function, although DeviceReader reads the requests.
  const fuse_custom_io custom_io{.writev = WriteMessage,
                                 .read = [](int, void*, size_t, void*) { return ssize_t{-1}; }};
  if (const int result = fuse_session_custom_io(session_.get(), &custom_io, descriptor);
      result != 0) {
    return MakeSystemError(-result, "fuse_session_custom_io");
  }
  return {};
}

void KernelSession::ConfigureConnection(void* session, fuse_conn_info* connection) {
  auto& self = *static_cast<KernelSession*>(session);
  connection->want = self.features_.capabilities;
  connection->max_background = kMaxBackgroundRequestCount;
  connection->congestion_threshold = kMaxBackgroundRequestCount;
  self.patch_next_reply_ = std::bind_front(PatchInitReply, self.features_.extended_flags);
}

ssize_t KernelSession::WriteMessage(int descriptor, iovec* parts, int part_count, void* session) {
  const auto& header = *static_cast<const fuse_out_header*>(parts[0].iov_base);
  // Notifications, which other threads send, have no request id.
  if (header.unique != 0) {
    auto& self = *static_cast<KernelSession*>(session);
    self.dispatcher_.RecordReply(header.unique);
    const auto patch = std::exchange(self.patch_next_reply_, {});
    if (patch != nullptr && part_count == 2) patch(parts[1]);
    if (auto data = std::exchange(self.threaded_reply_data_, {})) {
      self.QueueReply({parts, parts + part_count}, *std::move(data));
      return header.len;
    }
    return self.dispatcher_.colocation().WriteReply(
        [&] { return writev(descriptor, parts, part_count); });
  }
  return writev(descriptor, parts, part_count);
}

void KernelSession::QueueReply(std::span<const iovec> parts, BytesList data) {
  std::string unowned_parts;
  for (const iovec& part : parts.first(parts.size() - data.size()))
    unowned_parts.append(static_cast<const char*>(part.iov_base), part.iov_len);
  data.insert(data.begin(), Bytes::FromString(std::move(unowned_parts)));
  reply_writers_.QueueReply(device(), data);
}

void KernelSession::SetBackingIdOfNextReply(int backing_id) {
  patch_next_reply_ = [backing_id](const iovec& body) { PatchOpenReply(backing_id, body); };
}

Result<int> KernelSession::OpenBackingFile(int descriptor) const {
  const BackingMap map{.descriptor = descriptor};
  const int backing_id = ioctl(device(), kBackingOpenCommand, &map);
  if (backing_id < 0) return MakeSystemError(errno, "FUSE_DEV_IOC_BACKING_OPEN");
  return backing_id;
}

void KernelSession::CloseBackingFile(int backing_id) const {
  ioctl(device(), kBackingCloseCommand, &backing_id);
}

bool KernelSession::InvalidateAttributes(KernelNode node) const {
  return fuse_lowlevel_notify_inval_inode(session_.get(), ToKernelId(node), /*off=*/-1,
                                          /*len=*/0) != -ENOENT;
}

bool KernelSession::QueueBarrier(KernelNode node) const {
  return fuse_lowlevel_notify_retrieve(session_.get(), node.id, /*size=*/0, /*offset=*/0,
                                       /*cookie=*/nullptr) == 0;
}

void KernelSession::InvalidatePages(KernelNode node, uint64_t offset, uint64_t length) const {
  fuse_lowlevel_notify_inval_inode(session_.get(), node.id, offset, length);
}

bool KernelSession::RaiseSize(KernelNode node, uint64_t size) const {
  const Status status = SendSizeRaise(device(), node, size);
  if (!status) {
    LOG(kWarning, "cannot raise the cached size of inode={} to {}: {}", node.inode(), size,
        status.error().message);
  }
  return status.has_value();
}

void KernelSession::InvalidateEntry(KernelNode parent, const std::string& name) const {
  fuse_lowlevel_notify_inval_entry(session_.get(), ToKernelId(parent), name.c_str(), name.size());
}

// Linux 6.12 locks the parent of this notification before it fails with ENOTDIR, which libfuse
// would print.
void KernelSession::WaitForInodeLock(KernelNode file) const {
  struct {
    fuse_out_header header;
    fuse_notify_inval_entry_out entry;
    std::array<char, 8> name;
  } message{.header = {.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_ENTRY},
            .entry = {.parent = file.id, .namelen = sizeof(message.name) - 1},
            .name = {"unnamed"}};
  std::ignore = write(device(), &message, sizeof(message));
}

}  // namespace epochfs::fuse
