#include "base/reclaimable_buffer.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstring>

namespace epochfs {

std::vector<ReclaimableBuffer> ReclaimableBuffer::CreateBuffers(size_t count) {
  std::vector<ReclaimableBuffer> buffers;
  void* const address = mmap(nullptr, count * kCapacity, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return buffers;
  for (size_t index = 0; index < count; ++index)
    buffers.push_back(ReclaimableBuffer(static_cast<char*>(address) + index * kCapacity));
  return buffers;
}

// MADV_POPULATE_WRITE would hold the lock of the whole address space.
void ReclaimableBuffer::PrefaultPages() {
  for (size_t offset = 0; offset < kCapacity; offset += kMinPageSize) mapping_.get()[offset] = 0;
  Seal();
}

void ReclaimableBuffer::Unmapper::operator()(char* address) const { munmap(address, kCapacity); }

size_t ReclaimableBuffer::Append(std::string_view data) {
  const size_t length = data.copy(mapping_.get() + size_, kCapacity - size_);
  size_ += length;
  return length;
}

void ReclaimableBuffer::Seal() {
  for (size_t index = 0; index * kMinPageSize < size_; ++index)
    nonzero_pages_[index] = !IsZeroPage(index);
  madvise(mapping_.get(), kCapacity, MADV_FREE);
}

void ReclaimableBuffer::Clear() {
  size_ = 0;
  nonzero_pages_.reset();
}

std::optional<Bytes> ReclaimableBuffer::CopyRange(size_t offset, size_t length) const {
  Bytes copy = Bytes::Copy({mapping_.get() + offset, length});
  // A page that is intact after the copy was intact throughout it.
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!IsRangeIntact(offset, length)) return std::nullopt;
  return copy;
}

bool ReclaimableBuffer::IsRangeIntact(size_t offset, size_t length) const {
  for (size_t index = offset / kMinPageSize; index * kMinPageSize < offset + length; ++index) {
    if (nonzero_pages_[index] && IsZeroPage(index)) return false;
  }
  return true;
}

bool ReclaimableBuffer::IsFirstPageResident() const {
  unsigned char residency = 0;
  return mincore(mapping_.get(), 1, &residency) == 0 && (residency & 1) != 0;
}

bool ReclaimableBuffer::IsZeroPage(size_t page_index) const {
  static constexpr std::array<char, kMinPageSize> kZeros{};
  return std::memcmp(mapping_.get() + page_index * kMinPageSize, kZeros.data(), kMinPageSize) == 0;
}

}  // namespace epochfs
