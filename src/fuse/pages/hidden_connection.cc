#include "fuse/pages/hidden_connection.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/mount.h>
#include <unistd.h>

#include "fuse/caller/descriptor_limit.h"
#include "fuse/pages/cached_pages.h"
#include "protocol/limits.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMaxUnusedInodeCount = 1024;
constexpr int kMaxLoweringAttemptCount = 100;
constexpr double kAttributeTimeoutS = 1e9;
constexpr Duration kWorkerCheckInterval = 20ms;
constexpr Duration kOpenRetryInterval = 20ms;
// For the case that abandoned workers fill the pool.
constexpr Duration kReferenceTimeout = 2s;

struct stat GetFixedAttributes(uint64_t node_id) {
  struct stat attributes{};
  attributes.st_ino = node_id;
  attributes.st_mode = node_id == FUSE_ROOT_ID ? S_IFDIR | S_IRWXU : S_IFREG | S_IRWXU;
  attributes.st_nlink = 1;
  attributes.st_size = kMaxFileSize;
  return attributes;
}

void LookUpInode(fuse_req_t request, fuse_ino_t /*parent*/, const char* name) {
  fuse_entry_param entry{.attr_timeout = kAttributeTimeoutS, .entry_timeout = kAttributeTimeoutS};
  if (absl::SimpleAtoi(name, &entry.ino)) entry.attr = GetFixedAttributes(entry.ino);
  fuse_reply_entry(request, &entry);
}

void ReplyWithAttributes(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* /*file_info*/) {
  const struct stat attributes = GetFixedAttributes(node_id);
  fuse_reply_attr(request, &attributes, kAttributeTimeoutS);
}

Result<FileDescriptor> CreateDetachedMount(int device) {
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  if (!context.is_valid()) return MakeSystemError(errno, "fsopen");
  const std::pair<const char*, std::string> parameters[] = {
      {"fd", std::to_string(device)},
      {"rootmode", fmt::format("{:o}", S_IFDIR)},
      {"user_id", std::to_string(geteuid())},
      {"group_id", std::to_string(getegid())}};
  for (const auto& [name, value] : parameters) {
    if (fsconfig(context.get(), FSCONFIG_SET_STRING, name, value.c_str(), 0) != 0)
      return MakeSystemError(errno, fmt::format("fsconfig {}={}", name, value));
  }
  if (fsconfig(context.get(), FSCONFIG_SET_FLAG, "allow_other", nullptr, 0) != 0 ||
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return MakeSystemError(errno, "fsconfig");
  }
  FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  if (!root.is_valid()) return MakeSystemError(errno, "fsmount");
  return root;
}

// A short read lowers the size without dropping any page, unless a notification overtakes it.
void LowerSize(const KernelSession& session, KernelNode node, int descriptor, uint64_t size) {
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  struct statx cached{};
  for (int attempt_count = 0; attempt_count < kMaxLoweringAttemptCount; ++attempt_count) {
    char byte = 0;
    std::ignore = pread(descriptor, &byte, 1, static_cast<off_t>(size));
    session.InvalidatePages(node, size, /*length=*/1);
    if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached) != 0 ||
        cached.stx_size <= size) {
      return;
    }
  }
}

bool IsWaitingForPage(pid_t thread_id) {
  const std::string function =
      ReadProcFile(fmt::format("/proc/self/task/{}/wchan", thread_id)).value_or("");
  return function.starts_with("folio_") || function.starts_with("fuse_");
}

}  // namespace

class HiddenConnection::Inode final : public HiddenInode {
 public:
  Inode(HiddenConnection& connection, InodeIds ids) : connection_(connection), ids_(ids) {}
  Inode(const Inode&) = delete;
  ~Inode() override { connection_.ReleaseInode(ids_, /*is_reusable=*/!is_used_); }

  uint64_t node_id() const override { return ids_.node_id; }
  int backing_id() const override { return ids_.backing_id; }
  void MarkAsUsed() override { is_used_ = true; }

  Task<Result<std::shared_ptr<void>>> LimitSize() override {
    Semaphore::Permit permit = co_await limit_mutex_.Acquire();
    MarkAsUsed();
    CO_ASSIGN_OR_RETURN(const auto file, co_await connection_.OpenInode(connection_.calls_,
                                                                        node_id(), kEndOfFileFlag));
    const KernelSession& session = connection_.session_;
    co_await connection_.calls_.RunCall([&session, file, node = node_id()] {
      LowerSize(session, node, file->get(), GetSmallFileLimit());
    });
    co_return std::shared_ptr<void>(
        nullptr, [this, permit = std::make_shared<Semaphore::Permit>(std::move(permit))](void*) {
          connection_.session_.RaiseSize(node_id(), kMaxFileSize);  // No read locks that page.
        });
  }

  Task<> DropPages(PageSet pages) override {
    return connection_.DropPages(connection_.session_, node_id(), std::move(pages));
  }
  Task<> WaitForInodeLock() override {
    return connection_.calls_.RunCall(
        [&session = connection_.session_, node = node_id()] { session.WaitForInodeLock(node); });
  }
  Task<> ReceiveQueuedRequests() override {
    if (connection_.calls_.is_stopped() || !connection_.session_.QueueBarrier(node_id())) co_return;
    const uint64_t barrier_count = ++connection_.queued_barrier_count_;
    while (connection_.received_barrier_count_ < barrier_count)
      co_await connection_.barrier_received_.Wait();
  }

  Task<Status> OpenDescriptor() override {
    is_descriptor_enabled_ = true;
    const auto has_budget = [&] {
      return MayCacheDescriptor(FileDescriptor(fcntl(connection_.root_.get(), F_DUPFD_CLOEXEC, 0)));
    };
    if (cached_file_ || !has_budget()) co_return {};
    CO_ASSIGN_OR_RETURN(const FilePointer file, co_await ShareDescriptor(connection_.calls_));
    if (is_descriptor_enabled_ && MayCacheDescriptor(*file)) cached_file_ = file;
    co_return {};
  }
  void CloseDescriptor() override {
    is_descriptor_enabled_ = false;
    cached_file_.reset();
  }
  bool MayBeCached(PageRange range) const override {
    const FilePointer file = shared_file_.lock();
    return is_descriptor_enabled_ && (!file || MayHaveAllPages(file->get(), range));
  }
  Task<> StartWriteback(PageSet pages) override {
    const auto [file, permit] = co_await AcquireDescriptor();
    if (!file) co_return;
    co_await connection_.calls_.RunCall([file, pages] { StartPageWriteback(file->get(), pages); });
  }
  // On Linux 6.12, only fdatasync waits for the requests that carry the copies of the pages.
  Task<> WriteBackStores(PageRange range) override {
    const auto [file, permit] = co_await AcquireDescriptor();
    if (!file) co_return;
    if (connection_.writes_back_copies_) {
      co_await connection_.calls_.RunCall([file] { fdatasync(file->get()); });
    } else if (MayHaveUnwrittenPages(file->get(), range)) {
      co_await connection_.calls_.RunCall([file, range] { WriteBackPages(file->get(), range); });
    }
  }
  // If a page was dropped meanwhile, a new one at its offset can stay locked until the caller goes
  // on. So a worker that waits for a page is abandoned.
  Task<References> ReferencePages(uint64_t offset, size_t length) override {
    if (!is_descriptor_enabled_) co_return {};
    Runtime& runtime = connection_.runtime_;
    FilePointer file = shared_file_.lock();
    if (!file) {
      const auto opened_file = co_await runtime.RunWithTimeout(
          ShareDescriptor(connection_.reference_calls_), kReferenceTimeout);
      if (!opened_file || !*opened_file) co_return {};
      file = **opened_file;
    }
    const TimePoint deadline = runtime.GetDeadline(kReferenceTimeout);
    const auto references = std::make_shared<References>();
    const auto call = connection_.reference_calls_.StartCall(
        [=] { *references = ReferenceCachedPages(file->get(), offset, length); });
    while (!co_await RunUntil(call->ended.Wait(), runtime.Sleep(kWorkerCheckInterval))) {
      if (runtime.GetTime() > deadline) co_return {};
      if (IsWaitingForPage(call->thread_id) && call->thread_id != 0) co_return {};
    }
    // PageWatch calls MayBeCached only for referenced pages, so these keep the descriptor open.
    co_return References{
        .size = references->size,
        .read_content = [file, read_content = std::move(references->read_content)] {
          return read_content();
        }};
  }
  void StartDiscardOfUnusedPages(PageRange range) override {
    const FilePointer file = shared_file_.lock();
    if (!is_descriptor_enabled_ || !file) return;
    connection_.calls_.StartCall([file, range] { DiscardUnusedPages(file->get(), range); });
  }

 private:
  using FilePointer = std::shared_ptr<FileDescriptor>;

  Task<Result<FilePointer>> ShareDescriptor(BlockingCalls& calls) {
    if (FilePointer file = shared_file_.lock()) co_return file;
    CO_ASSIGN_OR_RETURN(FilePointer file, co_await connection_.OpenInode(calls, node_id()));
    if (FilePointer concurrent_file = shared_file_.lock()) co_return concurrent_file;
    posix_fadvise(file->get(), 0, 0, POSIX_FADV_RANDOM);
    shared_file_ = file;
    co_return file;
  }
  // Returns null after CloseDescriptor, and once the connection has ended.
  Task<std::pair<FilePointer, Semaphore::Permit>> AcquireDescriptor() {
    if (!is_descriptor_enabled_) co_return {};
    if (FilePointer file = shared_file_.lock()) co_return {std::move(file), nullptr};
    Semaphore::Permit permit = co_await connection_.temporary_descriptors_.Acquire();
    const Result<FilePointer> file = co_await ShareDescriptor(connection_.calls_);
    co_return {file.value_or(nullptr), std::move(permit)};
  }

  HiddenConnection& connection_;
  const InodeIds ids_;
  bool is_used_ = false;
  bool is_descriptor_enabled_ = false;
  Semaphore limit_mutex_{1};
  std::weak_ptr<FileDescriptor> shared_file_;
  FilePointer cached_file_;  // Null beyond the budget. Each use then opens the inode again.
};

Status HiddenConnection::Mount(fuse_lowlevel_ops operations, const KernelFeatures& features) {
  writes_back_copies_ = features.drops_pages_during_writeback;
  operations.lookup = LookUpInode;
  operations.getattr = ReplyWithAttributes;
  FileDescriptor root;  // After a failure, the device must be closed first.
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device.is_valid()) return MakeSystemError(errno, "open /dev/fuse");
  ASSIGN_OR_RETURN(root, CreateDetachedMount(device.get()));
  RETURN_IF_ERROR(session_.Mount(fmt::format("/dev/fd/{}", device.Release()), {"rw"}, operations,
                                 {.capabilities = FUSE_CAP_ASYNC_READ}));
  root_ = std::move(root);
  return {};
}

std::string HiddenConnection::GetRootPath() const {
  return fmt::format("/proc/self/fd/{}", root_.get());
}

Task<> HiddenConnection::Stop() {
  co_await calls_.Stop();
  co_await reference_calls_.Stop();
}

Task<Result<std::shared_ptr<HiddenInode>>> HiddenConnection::CreateHiddenInode() {
  if (!is_mounted() || is_passthrough_refused_) co_return nullptr;
  if (!unused_inodes_.empty()) {
    const InodeIds ids = unused_inodes_.back();
    unused_inodes_.pop_back();
    co_return std::make_shared<Inode>(*this, ids);
  }
  const uint64_t node_id = ++last_node_id_;
  // Linux 6.9 refuses O_PATH for a backing file.
  CO_ASSIGN_OR_RETURN(const auto file, co_await OpenInode(calls_, node_id));
  const Result<int> backing_id = visible_session_.OpenBackingFile(file->get());
  if (backing_id) co_return std::make_shared<Inode>(*this, InodeIds{node_id, *backing_id});
  if (!HasErrorCode(backing_id, ErrorCode::kNotPermitted))
    co_return std::unexpected(backing_id.error());
  if (!std::exchange(is_passthrough_refused_, true))
    LOG(kWarning, "FUSE passthrough needs CAP_SYS_ADMIN in the initial user namespace");
  co_return nullptr;
}

Task<> HiddenConnection::DropVisiblePages(KernelNode node, PageSet pages) {
  return DropPages(visible_session_, node, std::move(pages));
}

Task<Result<std::shared_ptr<FileDescriptor>>> HiddenConnection::OpenInode(BlockingCalls& calls,
                                                                          uint64_t node_id,
                                                                          int flags) {
  while (true) {
    const auto file = std::make_shared<FileDescriptor>();
    const auto error_number = std::make_shared<int>(EIO);
    co_await calls.RunCall([=, root = root_.get()] {
      *file = FileDescriptor(
          openat(root, std::to_string(node_id).c_str(), O_RDONLY | O_CLOEXEC | flags));
      *error_number = errno;
    });
    if (file->is_valid()) co_return file;
    if (*error_number != EMFILE && *error_number != ENFILE && *error_number != ENOMEM)
      co_return MakeSystemError(*error_number, fmt::format("open the hidden node_id={}", node_id));
    co_await runtime_.Sleep(kOpenRetryInterval);
  }
}

// A used inode keeps the errors of its writebacks, and a cancelled drop may still run on it.
void HiddenConnection::ReleaseInode(InodeIds ids, bool is_reusable) {
  if (is_reusable && unused_inodes_.size() < kMaxUnusedInodeCount) {
    unused_inodes_.push_back(ids);
    return;
  }
  calls_.StartCall([this, ids] {
    visible_session_.CloseBackingFile(ids.backing_id);
    session_.InvalidateEntry(FUSE_ROOT_ID, std::to_string(ids.node_id));  // Frees its pages.
  });
}

Task<> HiddenConnection::DropPages(const KernelSession& session, KernelNode node, PageSet pages) {
  return calls_.RunCall([&session, node, pages = std::move(pages)] {
    for (const PageRange& range : pages)
      session.InvalidatePages(node, range.lower(), boost::icl::length(range));
  });
}

}  // namespace epochfs::fuse
