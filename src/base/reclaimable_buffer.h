#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace epochfs {

// An append-only buffer. Once it is sealed, the kernel may take its pages at any time (MADV_FREE),
// as it takes page cache, when the host or the process's cgroup is short of memory.
class ReclaimableBuffer {
 public:
  static constexpr size_t kCapacity = 4 * kMiB;

  // Returns none if the kernel refuses the mapping.
  static std::vector<ReclaimableBuffer> CreateBuffers(size_t count);

  // Allocates the pages of an empty buffer. The kernel may take them until they are appended to.
  void PrefaultPages();
  // Appends the prefix of `data` that fits, and returns its size. Requires an unsealed buffer.
  size_t Append(std::string_view data);
  void Seal();
  // Empties and unseals the buffer. Pages that the kernel has not taken are reused.
  void Clear();

  // Returns nullopt if the kernel has taken a page of the range, which must end within size().
  std::optional<Bytes> CopyRange(size_t offset, size_t length) const;
  bool IsRangeIntact(size_t offset, size_t length) const;
  // Unlike the two above, it does not make the kernel regard the page as recently used.
  bool IsFirstPageResident() const;

  size_t size() const { return size_; }
  // Only the methods above tell whether the content is intact.
  std::string_view view() const { return {mapping_.get(), size_}; }

 private:
  // A divisor of every page size.
  static constexpr size_t kMinPageSize = 4 * kKiB;

  struct Unmapper {
    void operator()(char* address) const;
  };

  explicit ReclaimableBuffer(char* address) : mapping_(address) {}
  bool IsZeroPage(size_t page_index) const;

  std::unique_ptr<char, Unmapper> mapping_;
  size_t size_ = 0;
  // As of Seal. A page that the kernel has taken reads as zeros until it is written again.
  std::bitset<kCapacity / kMinPageSize> nonzero_pages_;
};

}  // namespace epochfs
