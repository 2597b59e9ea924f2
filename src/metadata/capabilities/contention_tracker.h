#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace epochfs {

// The inodes on which the accesses of two clients conflicted in the last 2 to 4 seconds.
class ContentionTracker {
 public:
  explicit ContentionTracker(Runtime& runtime) : runtime_(runtime) {}

  void MarkContended(InodeId inode_id) {
    ExpireMarks();
    current_marks_.insert(inode_id);
  }
  bool IsContended(InodeId inode_id) {
    ExpireMarks();
    return current_marks_.contains(inode_id) || previous_marks_.contains(inode_id);
  }

 private:
  static constexpr Duration kPeriod = 2s;

  void ExpireMarks() {
    const int64_t period_index = runtime_.GetTime().time_since_epoch() / kPeriod;
    if (period_index == period_index_) return;
    previous_marks_ = std::exchange(current_marks_, {});
    if (period_index != period_index_ + 1) previous_marks_.clear();
    period_index_ = period_index;
  }

  Runtime& runtime_;
  int64_t period_index_ = 0;
  absl::flat_hash_set<InodeId> current_marks_;
  absl::flat_hash_set<InodeId> previous_marks_;
};

}  // namespace epochfs
