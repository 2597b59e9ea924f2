#include "storage/log/small_commit_detector.h"

#include <algorithm>

namespace epochfs {
namespace {

// A log is busy if it makes this many commits within this time.
constexpr int64_t kWindowCommitCount = 32;
constexpr Duration kMaxWindowDuration = 2s;
// Several windows, so that a short gap between large files does not count.
constexpr int64_t kSmoothingCommitCount = 512;
constexpr double kMaxMeanDataSize = 48 * kKiB;
// Journals have few of a node's bytes, and every metadata change waits for them.
constexpr double kMaxMeanJournalSize = 256 * kKiB;

}  // namespace

std::optional<uint64_t> SmallCommitDetector::RecordCommit(uint64_t size, TimePoint now) {
  if (!IsLatencyCritical(log_)) return std::nullopt;
  if (commit_count_++ % kWindowCommitCount == 0) {
    window_start_time_ = now;
    window_bytes_ = 0;
  }
  window_bytes_ += size;
  mean_size_ += (static_cast<double>(size) - mean_size_) /
                static_cast<double>(std::min(commit_count_, kSmoothingCommitCount));
  const Duration duration = std::max<Duration>(now - window_start_time_, 1ms);
  if (commit_count_ % kWindowCommitCount != 0 || duration > kMaxWindowDuration ||
      mean_size_ > (log_ == LogKind::kJournal ? kMaxMeanJournalSize : kMaxMeanDataSize)) {
    return std::nullopt;
  }
  return static_cast<uint64_t>(static_cast<double>(window_bytes_) / ToSeconds(duration));
}

}  // namespace epochfs
