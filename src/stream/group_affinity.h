#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace epochfs {

// Keeps a client's new files on one group, and their spares on another, so that its appends use
// open connections. Every shard derives the same groups from the client's seed.
class GroupAffinity {
 public:
  explicit GroupAffinity(Runtime& runtime) : runtime_(runtime) {}

  // Returns GroupPreferences::affinity_seed for one new stream. It is 0 in a small cluster and for
  // a busy client: both keep all connections open, and need the bandwidth of many groups. A
  // group's share is unknown until the previous stream has written, so the streams that are opened
  // meanwhile get other seeds: a few that change together with the first, and then 0.
  uint64_t TakeSeed(size_t node_count);
  // Files that one client writes together are often read by all, so a group gets few of their
  // bytes. Files that it writes seconds apart stay on the group, up to a larger limit.
  void AddWrittenBytes(uint64_t size);

 private:
  Runtime& runtime_;
  uint64_t seed_ = 0;
  uint64_t written_bytes_ = 0;  // Since seed_ was chosen.
  TimePoint burst_end_time_;    // When those bytes would be written at the rate of a slow writer.
  uint8_t unwritten_stream_count_ = 0;  // Opened since the last write.
  TimePoint window_end_time_;
  uint32_t window_stream_count_ = 0;
};

}  // namespace epochfs
