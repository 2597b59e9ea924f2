#include "bench/workloads/file_content.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/units.h"

namespace epochfs::bench {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kPaddingSize = 2 * kWordSize;
constexpr size_t kComparisonBlockSize = 4 * kKiB;

// Writes the whole words that cover [offset, offset + length), so `buffer` needs kPaddingSize bytes
// beyond `length`. Returns the index in `buffer` of the byte at `offset`.
size_t FillWords(uint64_t seed, uint64_t offset, size_t length, char* buffer) {
  const size_t word_count = (offset % kWordSize + length + kWordSize - 1) / kWordSize;
  for (size_t index = 0; index < word_count; ++index) {
    const uint64_t word = GetRandomWord(seed, offset / kWordSize + index);
    std::memcpy(buffer + index * kWordSize, &word, kWordSize);
  }
  return offset % kWordSize;
}

}  // namespace

Bytes GenerateContent(uint64_t seed, uint64_t offset, size_t length) {
  const MutableBytes buffer(length + kPaddingSize);
  const size_t start_index = FillWords(seed, offset, length, buffer.data());
  return buffer.Share().Slice(start_index, length);
}

std::optional<uint64_t> FindContentMismatch(uint64_t seed, uint64_t offset, std::string_view data) {
  std::array<char, kComparisonBlockSize + kPaddingSize> buffer;
  for (size_t index = 0; index < data.size(); index += kComparisonBlockSize) {
    const std::string_view actual = data.substr(index, kComparisonBlockSize);
    const size_t start_index = FillWords(seed, offset + index, actual.size(), buffer.data());
    const std::string_view expected(buffer.data() + start_index, actual.size());
    if (actual != expected) {
      return offset + index + (std::ranges::mismatch(actual, expected).in1 - actual.begin());
    }
  }
  return std::nullopt;
}

}  // namespace epochfs::bench
