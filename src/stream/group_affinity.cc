#include "stream/group_affinity.h"

namespace epochfs {
namespace {

constexpr size_t kMinNodeCount = 32;
constexpr uint32_t kMaxStreamsPerSecond = 32;
// A stream on a random group usually waits for three handshakes. See journal/packets-per-file.md.
constexpr uint32_t kMaxConcurrentSeedCount = 4;
// A shard also tries the successors of a seed, so the concurrent seeds are far apart.
constexpr uint64_t kSeedStride = uint64_t{1} << 32;
constexpr uint64_t kMaxBytesPerSeed = 16 * kMiB;
// A seed ends once its bytes are kMaxBurst ahead of this rate, as after one file of 1 MiB.
constexpr int64_t kSlowBytesPerSecond = 512 * kKiB;
constexpr Duration kMaxBurst = 1800ms;

}  // namespace

uint64_t GroupAffinity::TakeSeed(size_t node_count) {
  if (node_count < kMinNodeCount) return 0;
  if (runtime_.GetTime() >= window_end_time_) {
    window_end_time_ = runtime_.GetDeadline(1s);
    window_stream_count_ = 0;
    unwritten_stream_count_ = 0;
  }
  if (++window_stream_count_ > kMaxStreamsPerSecond) return 0;
  if (unwritten_stream_count_ == kMaxConcurrentSeedCount) return 0;
  if (seed_ == 0 || written_bytes_ >= kMaxBytesPerSeed) {
    seed_ = 1 + runtime_.GetRandom(UINT32_MAX);
    written_bytes_ = 0;
    burst_end_time_ = {};
  }
  return seed_ + (unwritten_stream_count_++ * kSeedStride);
}

void GroupAffinity::AddWrittenBytes(uint64_t size) {
  written_bytes_ += size;
  burst_end_time_ = std::max(burst_end_time_, runtime_.GetTime()) +
                    Duration(1s) * static_cast<int64_t>(size) / kSlowBytesPerSecond;
  if (burst_end_time_ >= runtime_.GetDeadline(kMaxBurst)) seed_ = 0;
  unwritten_stream_count_ = 0;
}

}  // namespace epochfs
