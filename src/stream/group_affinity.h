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
  // a busy client: both keep all connections open, and need the bandwidth of many groups.
  uint64_t TakeSeed(size_t node_count);
  // The seed advances with these bytes, which stripes small files like one large file.
  void AddWrittenBytes(uint64_t size) { written_bytes_ += size; }

 private:
  Runtime& runtime_;
  uint64_t first_seed_ = 0;
  uint64_t written_bytes_ = 0;
  TimePoint window_end_time_;
  uint32_t window_stream_count_ = 0;
};

}  // namespace epochfs
