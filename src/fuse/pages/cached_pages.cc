#include "fuse/pages/cached_pages.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/file_descriptor.h"

namespace epochfs::fuse {
namespace {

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

// Returns nullopt if cachestat is unavailable.
std::optional<PageCounts> ReadPageCounts(int descriptor, PageRange range) {
  const std::array<uint64_t, 2> offset_and_length{range.lower(), boost::icl::length(range)};
  PageCounts counts;
  if (syscall(kCachestatCallNumber, descriptor, &offset_and_length, &counts, 0) != 0)
    return std::nullopt;
  return counts;
}

bool SyncRange(int descriptor, PageRange range, unsigned flags) {
  return sync_file_range(descriptor, static_cast<off_t>(range.lower()),
                         static_cast<off_t>(boost::icl::length(range)), flags) == 0;
}

}  // namespace

bool MayHaveAllPages(int descriptor, PageRange range) {
  const auto counts = ReadPageCounts(descriptor, range);
  return !counts || counts->cached * getpagesize() == boost::icl::length(range);
}

bool MayHaveUnwrittenPages(int descriptor, PageRange range) {
  const auto counts = ReadPageCounts(descriptor, range);
  return !counts || counts->dirty + counts->under_writeback > 0;
}

// A failure only leaves the pages to the slower writeback of an invalidation.
void StartPageWriteback(int descriptor, const PageSet& pages) {
  for (const PageRange& range : pages) SyncRange(descriptor, range, SYNC_FILE_RANGE_WRITE);
}

// Only with all three flags does the kernel start writebacks on a congested mount. The first
// attempt writes nothing if it reports the error of an earlier writeback.
void WriteBackPages(int descriptor, PageRange range) {
  if (!SyncRange(descriptor, range, SYNC_FILE_RANGE_WRITE_AND_WAIT))
    SyncRange(descriptor, range, SYNC_FILE_RANGE_WRITE_AND_WAIT);
}

void DiscardUnusedPages(int descriptor, PageRange range) {
  posix_fadvise(descriptor, static_cast<off_t>(range.lower()),
                static_cast<off_t>(boost::icl::length(range)), POSIX_FADV_DONTNEED);
}

// The pages stay in a socket's receive queue. Unlike a pipe, that can be read without consuming it,
// and counts against no per-user limit.
HiddenInode::References ReferenceCachedPages(int descriptor, uint64_t offset, size_t length) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return {};
  FileDescriptor receiver(sockets[0]);
  const FileDescriptor sender(sockets[1]);
  auto position = static_cast<off_t>(offset);
  const size_t size = std::max<ssize_t>(sendfile(sender.get(), descriptor, &position, length), 0);
  return {.size = size, .read_content = [receiver = std::move(receiver), size] {
            std::string content(size, '\0');
            const ssize_t read_size = recv(receiver.get(), content.data(), size, MSG_PEEK);
            CHECK(std::cmp_equal(read_size, size), "read_size={} size={}", read_size, size);
            return content;
          }};
}

}  // namespace epochfs::fuse
