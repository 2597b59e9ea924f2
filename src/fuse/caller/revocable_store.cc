#include "fuse/caller/revocable_store.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <string>

#include "base/log.h"

namespace epochfs::fuse {
namespace {

constexpr int kMaxAttemptCount = 100;

}  // namespace

Result<std::shared_ptr<RevocableStore>> RevocableStore::Create(Bytes data) {
  // A shared mapping merges with no neighbor, so Revoke needs no split, which could fail.
  void* source = mmap(nullptr, data.size(), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, /*fd=*/-1, /*offset=*/0);
  if (source == MAP_FAILED)
    return MakeSystemError(errno, fmt::format("mmap of size={}", data.size()));
  std::ranges::copy(data.view(), static_cast<char*>(source));
  return std::make_shared<RevocableStore>(std::move(data), static_cast<char*>(source));
}

RevocableStore::~RevocableStore() { munmap(source_, data_.size()); }

bool RevocableStore::CopyTo(pid_t thread_id, std::span<const iovec> buffers,
                            const std::function<bool()>& may_continue) const {
  const size_t page_size = getpagesize();
  size_t stored_size = 0;
  for (const iovec& buffer : buffers) {
    for (size_t offset = 0; offset < buffer.iov_len && stored_size < data_.size();) {
      char* address = static_cast<char*>(buffer.iov_base) + offset;
      const size_t size = std::min({buffer.iov_len - offset, data_.size() - stored_size,
                                    page_size - (std::bit_cast<uintptr_t>(address) % page_size)});
      if (!CopyToPage(thread_id, {address, size}, stored_size, may_continue)) return false;
      stored_size += size;
      offset += size;
    }
  }
  return stored_size == data_.size();
}

// This copy pins the page too, so it counts only once the data can be read back.
bool RevocableStore::CopyToPage(pid_t thread_id, iovec target, size_t offset,
                                const std::function<bool()>& may_continue) const {
  std::string stored_data(target.iov_len, '\0');
  const iovec source{.iov_base = source_ + offset, .iov_len = target.iov_len};
  const iovec stored{.iov_base = stored_data.data(), .iov_len = target.iov_len};
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (!may_continue() || process_vm_writev(thread_id, &source, 1, &target, 1, 0) < 0 ||
        process_vm_readv(thread_id, &stored, 1, &target, 1, 0) < 0) {
      return false;
    }
    if (stored_data == data_.view().substr(offset, target.iov_len)) return true;
  }
  return false;
}

void RevocableStore::Revoke() const { CHECK(mprotect(source_, data_.size(), PROT_NONE) == 0); }

}  // namespace epochfs::fuse
