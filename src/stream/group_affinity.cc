#include "stream/group_affinity.h"

#include <utility>

namespace epochfs {
namespace {

constexpr size_t kMinNodeCount = 32;
constexpr uint32_t kMaxStreamsPerSecond = 32;
constexpr uint64_t kBytesPerSeed = 1 * kMiB;

}  // namespace

uint64_t GroupAffinity::TakeSeed(size_t node_count) {
  if (node_count < kMinNodeCount) return 0;
  if (runtime_.GetTime() >= window_end_time_) {
    window_end_time_ = runtime_.GetDeadline(1s);
    window_stream_count_ = 0;
    is_first_write_pending_ = false;
  }
  if (++window_stream_count_ > kMaxStreamsPerSecond) return 0;
  if (std::exchange(is_first_write_pending_, true)) return 0;
  if (seed_ == 0 || written_bytes_ >= kBytesPerSeed) {
    seed_ = 1 + runtime_.GetRandom(UINT32_MAX);
    written_bytes_ = 0;
  }
  return seed_;
}

void GroupAffinity::AddWrittenBytes(uint64_t size) {
  written_bytes_ += size;
  is_first_write_pending_ = false;
}

}  // namespace epochfs
