#pragma once

#include <memory>
#include <vector>

#include "stream/storage_client.h"
#include "stream/stream_types.h"

namespace epochfs {

struct TailedWrite {
  uint64_t sequence = 0;
  uint64_t offset = 0;
  Bytes data;
};

// Reads the acknowledged writes of a live stream without fencing its writer. A write is known to be
// acknowledged once a later record says so, so the tailer is at least one write behind.
class StreamTailer {
 public:
  // The first write returned is `after_sequence` + 1.
  StreamTailer(StorageClient& storage, uint64_t after_sequence);
  ~StreamTailer();

  // Polls `segments`, the stream's registered segments (tokens are not needed), once. Returns the
  // next acknowledged writes without gaps, a bounded number of bytes at a time. The result is empty
  // if there is nothing new, if replicas are unreachable, or if the next write is in none of
  // `segments`. One call at a time.
  Task<std::vector<TailedWrite>> Poll(std::vector<pb::SegmentGrant> segments);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace epochfs
