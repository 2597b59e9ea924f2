#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

namespace epochfs::fuse {

// The values that a size may have. To bound its memory, it can also contain values between them.
class SizeSet {
 public:
  bool Contains(uint64_t size) const {
    return std::ranges::any_of(
        ranges_, [size](const Range& range) { return range.first <= size && size <= range.last; });
  }

  bool HasValueBelow(uint64_t size) const {
    return std::ranges::any_of(ranges_, [size](const Range& range) { return range.first < size; });
  }

  bool HasValueAbove(uint64_t size) const {
    return std::ranges::any_of(ranges_, [size](const Range& range) { return range.last > size; });
  }

  void Add(uint64_t size) { AddRange({.first = size, .last = size}); }

  void AddValuesAbove(const SizeSet& other, uint64_t size) {
    for (const Range& range : other.ranges_) {
      if (range.last > size)
        AddRange({.first = std::max(range.first, size + 1), .last = range.last});
    }
  }

  // Replaces each value below `min_size` by it.
  void RaiseTo(uint64_t min_size) {
    const auto removed =
        std::ranges::remove_if(ranges_, [&](const Range& range) { return range.last < min_size; });
    const bool is_raised = !removed.empty() || ranges_.empty();
    ranges_.erase(removed.begin(), removed.end());
    for (Range& range : ranges_) range.first = std::max(range.first, min_size);
    if (is_raised) Add(min_size);
  }

 private:
  struct Range {
    uint64_t first;
    uint64_t last;
  };
  static constexpr size_t kMaxRangeCount = 16;

  void AddRange(Range added) {
    const auto contains_added = [added](const Range& range) {
      return range.first <= added.first && added.last <= range.last;
    };
    if (std::ranges::any_of(ranges_, contains_added)) return;
    ranges_.push_back(added);
    if (ranges_.size() <= kMaxRangeCount) return;
    ranges_ = {{.first = std::ranges::min(ranges_, {}, &Range::first).first,
                .last = std::ranges::max(ranges_, {}, &Range::last).last}};
  }

  absl::InlinedVector<Range, 1> ranges_;
};

}  // namespace epochfs::fuse
