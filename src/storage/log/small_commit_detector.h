#pragma once

#include <cstdint>
#include <optional>

#include "storage/log/entry_format.h"

namespace epochfs {

// Tells whether a log should overwrite files of zeros. A small commit takes two to three times as
// long if it extends its file, but zeros would halve the bandwidth of large commits. See
// journal/prepared-files.md.
class SmallCommitDetector {
 public:
  explicit SmallCommitDetector(LogKind log) : log_(log) {}

  // While the log is busy with small commits, every 32nd call returns its bytes per second.
  std::optional<uint64_t> RecordCommit(uint64_t size, TimePoint now);

 private:
  LogKind log_;
  int64_t commit_count_ = 0;
  double mean_size_ = 0;
  TimePoint window_start_time_;
  uint64_t window_bytes_ = 0;
};

}  // namespace epochfs
