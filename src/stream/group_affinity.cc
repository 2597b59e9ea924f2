#include "stream/group_affinity.h"

namespace epochfs {
namespace {

constexpr size_t kMinNodeCount = 32;
constexpr uint32_t kMaxStreamsPerSecond = 32;
constexpr uint64_t kBytesPerSeed = 16 * kMiB;

}  // namespace

uint64_t GroupAffinity::TakeSeed(size_t node_count) {
  if (node_count < kMinNodeCount) return 0;
  if (runtime_.GetTime() >= window_end_time_) {
    window_end_time_ = runtime_.GetDeadline(1s);
    window_stream_count_ = 0;
  }
  if (++window_stream_count_ > kMaxStreamsPerSecond) return 0;
  if (first_seed_ == 0) first_seed_ = 1 + runtime_.GetRandom(UINT32_MAX);
  return first_seed_ + written_bytes_ / kBytesPerSeed;
}

}  // namespace epochfs
