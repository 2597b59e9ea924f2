#include "fuse/pages/internal_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <array>

#include "fuse/cache/entry_replies.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

// For the mount's own threads, either prefix and a node id name that file in the root directory.
constexpr const char* kInternalFilePrefix = ".epochfs-pages-";
constexpr const char* kInodePathPrefix = ".epochfs-inode-";
constexpr uint64_t kInternalHandle = UINT64_MAX;
// Of Linux 6.5, on every architecture.
constexpr int kCachestatCallNumber = 451;

// The layout of struct cachestat.
struct PageCounts {
  uint64_t cached = 0;
  uint64_t dirty = 0;
  uint64_t under_writeback = 0;
  uint64_t evicted = 0;
  uint64_t recently_evicted = 0;
};

// A `length` of 0 extends to the end of the file. Returns nullopt if cachestat is unavailable.
std::optional<PageCounts> ReadPageCounts(int descriptor, uint64_t offset, uint64_t length) {
  // Unless this process counts as the owner, cachestat sends a request. O_NOATIME has that test
  // too.
  if (fcntl(descriptor, F_SETFL, 0) != 0 || fcntl(descriptor, F_SETFL, O_NOATIME) != 0)
    return std::nullopt;
  const std::array<uint64_t, 2> offset_and_length{offset, length};
  PageCounts counts;
  if (syscall(kCachestatCallNumber, descriptor, &offset_and_length, &counts, 0) != 0)
    return std::nullopt;
  return counts;
}

// A new size or mtime in a reply would drop the file's pages, so the kernel must ignore the reply.
Task<Result<struct stat>> PrepareIgnoredAttributes(Request& request, KernelNode node) {
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await request.client().GetAttributes(node.inode()));
  if (request.mount().session.InvalidateAttributes(node)) co_return ToStat(attributes);
  co_return MakeError(ErrorCode::kNotFound, "the kernel has forgotten node_id={}", node.id);
}

Task<Result<pb::Attributes>> GetRefreshedAttributes(Request& request, InodeId inode) {
  auto attributes = request.mount().kernel_sizes.refresher().FindReply(request.thread_id(), inode);
  if (attributes) co_return *std::move(attributes);
  co_return co_await request.client().GetAttributes(inode);
}

Task<Status> ReplyToRefresh(Request& request, KernelNode node) {
  CO_ASSIGN_OR_RETURN(auto attributes, co_await GetRefreshedAttributes(request, node.inode()));
  co_await request.mount().kernel_sizes.DropPaddedPages(node, attributes.size());
  request.mount().kernel_link_counts.TryPrepareReply(request.thread_id(), attributes);
  request.mount().kernel_sizes.RecordSize(node, attributes.size());
  request.mount().page_cache.RecordSizeReply(node.inode(), attributes.size(), request.thread_id());
  request.mount().reported_attributes.Record(attributes);
  const struct stat values = ToStat(attributes);
  request.Reply(fuse_reply_attr, &values, /*attr_timeout=*/0.0);
  co_return {};
}

Task<Status> LookUpInodePath(Request& request, KernelNode node) {
  CO_ASSIGN_OR_RETURN(auto attributes, co_await GetRefreshedAttributes(request, node.inode()));
  request.mount().kernel_link_counts.TryPrepareReply(request.thread_id(), attributes);
  request.mount().reported_attributes.Record(attributes);
  SendFileEntry(request, {.ino = node.id, .attr = ToStat(attributes)});
  co_return {};
}

Task<Status> LookUpInternalFile(Request& request, KernelNode node) {
  fuse_entry_param entry{.ino = node.id};
  CO_ASSIGN_OR_RETURN(entry.attr, co_await PrepareIgnoredAttributes(request, node));
  request.Reply(fuse_reply_entry, &entry);
  co_return {};
}

Task<Status> ReplyWithAttributes(Request& request, KernelNode node) {
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await PrepareIgnoredAttributes(request, node));
  request.Reply(fuse_reply_attr, &attributes, /*attr_timeout=*/0.0);
  co_return {};
}

void StartHandler(fuse_req_t handle, Task<Status> (*handler)(Request&, KernelNode),
                  KernelNode node) {
  static const LatencyHistogram kLatency = MakeRequestHistogram("internal_open");
  StartRequest(handle, kLatency, [&](Request& request) { return handler(request, node); });
}

bool InterceptLookup(fuse_req_t handle, fuse_ino_t /*parent*/, absl::string_view name) {
  uint64_t node_id = 0;
  const bool is_internal_file = absl::ConsumePrefix(&name, kInternalFilePrefix);
  if (!(is_internal_file || absl::ConsumePrefix(&name, kInodePathPrefix)) ||
      !absl::SimpleAtoi(name, &node_id) || ReadProcessId(fuse_req_ctx(handle)->pid) != getpid()) {
    return false;
  }
  StartHandler(handle, is_internal_file ? LookUpInternalFile : LookUpInodePath, node_id);
  return true;
}

bool InterceptGetattr(fuse_req_t handle, KernelNode node, fuse_file_info* /*file_info*/) {
  MountState& mount = GetMountState(handle);
  if (mount.kernel_sizes.refresher().FindReply(fuse_req_ctx(handle)->pid, node.inode())) {
    StartHandler(handle, ReplyToRefresh, node);
    return true;
  }
  if (!mount.page_dropper.FindOpeningNode(fuse_req_ctx(handle)->pid) ||
      node.id == mount.session.root().id) {
    return false;
  }
  StartHandler(handle, ReplyWithAttributes, node);
  return true;
}

bool InterceptOpen(fuse_req_t handle, fuse_ino_t node_id, fuse_file_info* file_info) {
  const auto node = GetMountState(handle).page_dropper.FindOpeningNode(fuse_req_ctx(handle)->pid);
  if (!node) return false;
  if (node->id != node_id) {  // The thread also has the file open from before an eviction.
    fuse_reply_err(handle, ENOENT);
    return true;
  }
  file_info->fh = kInternalHandle;
  // Any other open waits for the parallel writes, which can wait for the page being read.
  file_info->direct_io =
      GetMountState(handle).page_cache.kernel_features().splices_cached_pages ? 1 : 0;
  file_info->keep_cache = 1;
  file_info->noflush = 1;
  fuse_reply_open(handle, file_info);
  return true;
}

bool InterceptRead(fuse_req_t handle, fuse_ino_t inode, size_t size, off_t offset,
                   fuse_file_info* file_info) {
  if (file_info->fh != kInternalHandle) return false;
  PageCache& page_cache = GetMountState(handle).page_cache;
  fuse_reply_err(handle, ENODATA);
  page_cache.RecordMissingPages(inode, offset, size);
  return true;
}

bool InterceptRelease(fuse_req_t handle, fuse_ino_t /*inode*/, fuse_file_info* file_info) {
  if (file_info->fh != kInternalHandle) return false;
  fuse_reply_err(handle, 0);
  return true;
}

// Passes a request to `callback` only if `Interceptor` returns false.
template <auto Interceptor, typename... Arguments>
void AddInterceptor(void (*&callback)(fuse_req_t, Arguments...)) {
  static const auto kNextCallback = callback;
  callback = [](fuse_req_t handle, Arguments... arguments) {
    if (!Interceptor(handle, arguments...)) kNextCallback(handle, arguments...);
  };
}

}  // namespace

// Unlike a pipe, a socket can be read without consuming it, and counts against no per-user limit.
PageReferences::PageReferences(int descriptor, uint64_t offset, size_t length) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return;
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor sender(sockets[1]);
  auto position = static_cast<off_t>(offset);
  size_ = std::max<ssize_t>(sendfile(sender.get(), descriptor, &position, length), 0);
}

std::string PageReferences::ReadContent() const {
  std::string content(size_, '\0');
  const ssize_t read_size = recv(socket_.get(), content.data(), size_, MSG_PEEK);
  CHECK(std::cmp_equal(read_size, size_), "read_size={} size={}", read_size, size_);
  return content;
}

Status InternalFile::Open(const std::string& mount_point, KernelNode node) {
  // A file in a clone of the mount does not make umount fail. Only root can create a clone.
  FileDescriptor root(open_tree(AT_FDCWD, mount_point.c_str(), OPEN_TREE_CLONE | O_CLOEXEC));
  if (!root.is_valid()) root = FileDescriptor(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const std::string name = fmt::format("{}{}", kInternalFilePrefix, node.id);
  return OpenAt(root.get(), name, O_NOFOLLOW);
}

bool InternalFile::TryOpenThroughThread(pid_t thread_id, dev_t device, InodeId inode) {
  for (const char* directory : {"fd", "map_files"}) {
    for (const auto& link : ListProcEntries(fmt::format("/proc/{}/{}", thread_id, directory))) {
      // The thread can replace its descriptor, but not this one.
      const FileDescriptor reference(open(link.c_str(), O_PATH | O_CLOEXEC));
      const std::string path = fmt::format("/proc/self/fd/{}", reference.get());
      const Result<FileIdentity> file = ReadFileIdentity(path);
      if (file && file->device == device && file->inode_number == ToInteger(inode) &&
          OpenAt(AT_FDCWD, path, /*flags=*/0)) {
        return true;
      }
    }
  }
  return false;
}

Status InternalFile::OpenAt(int directory, const std::string& path, int flags) {
  const int descriptor = openat(directory, path.c_str(), O_RDONLY | O_CLOEXEC | flags);
  if (descriptor < 0) return MakeSystemError(errno, "open " + path);
  descriptor_ = FileDescriptor(descriptor);
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  return {};
}

bool InternalFile::MayBeCached(PageRange range) const {
  const auto counts = ReadPageCounts(descriptor_.get(), range.lower(), boost::icl::length(range));
  return !counts || counts->cached * getpagesize() == boost::icl::length(range);
}

// Only with all three flags does the kernel start writebacks on a congested mount. The wait also
// takes a writeback's error from the next close, so it is skipped where possible.
void InternalFile::FinishWriteback() const {
  const auto counts = ReadPageCounts(descriptor_.get(), /*offset=*/0, /*length=*/0);
  if (counts && counts->dirty == 0 && counts->under_writeback == 0) return;
  // The first attempt writes nothing if it reports the error of an earlier writeback.
  for (int attempt_index = 0; attempt_index < 2; ++attempt_index) {
    if (sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0) return;
  }
}

// A failure only leaves the pages to the slower writeback of an invalidation.
void InternalFile::StartWriteback(const PageSet& pages) const {
  for (const PageRange& range : pages) {
    sync_file_range(descriptor_.get(), static_cast<off_t>(range.lower()),
                    static_cast<off_t>(boost::icl::length(range)), SYNC_FILE_RANGE_WRITE);
  }
}

void InternalFile::DiscardUnusedPages(PageRange range) const {
  posix_fadvise(descriptor_.get(), static_cast<off_t>(range.lower()),
                static_cast<off_t>(boost::icl::length(range)), POSIX_FADV_DONTNEED);
}

PageReferences InternalFile::ReferencePages(uint64_t offset, size_t length) const {
  return {descriptor_.get(), offset, length};
}

std::string GetInodePath(const std::string& mount_point, KernelNode node) {
  return fmt::format("{}/{}{}", mount_point, kInodePathPrefix, node.id);
}

void InterceptInternalRequests(fuse_lowlevel_ops& operations) {
  AddInterceptor<InterceptLookup>(operations.lookup);
  AddInterceptor<InterceptGetattr>(operations.getattr);
  AddInterceptor<InterceptOpen>(operations.open);
  AddInterceptor<InterceptRead>(operations.read);
  AddInterceptor<InterceptRelease>(operations.release);
}

}  // namespace epochfs::fuse
