#pragma once

#include <deque>
#include <memory>

#include "storage/relay/read_redirector.h"
#include "stream/storage_client.h"

namespace epochfs {

// Serves ranges of other groups' segments from memory, and fetches each only once for all of its
// readers. No range becomes stale: a segment's bytes never change, and within one history its id is
// never reused. A deleted segment remains readable here for a few seconds.
class ReadRelay {
 public:
  ReadRelay(RpcClient rpc, MapFollower& map_follower, uint64_t capacity_bytes)
      : storage_(std::move(rpc), map_follower), capacity_bytes_(capacity_bytes) {}

  // Fails with kUntrusted for any cause, so that the reader asks a member of the group.
  Task<Result<Bytes>> ReadRange(const pb::ReadSegmentRequest& request);

 private:
  struct Range {
    ReadKey key;
    uint64_t weight_bytes;
    TimePoint expiry_time;
    std::optional<Bytes> data;  // Unset after a failure.
    Event fetched;
  };

  Task<> FetchRange(std::shared_ptr<Range> range, pb::Extent extent);
  Task<> RemoveExpiredRanges();
  void RemoveOldestRange();

  StorageClient storage_;
  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;  // Includes the ranges that are being fetched.
  absl::flat_hash_map<ReadKey, std::shared_ptr<Range>> ranges_;
  std::deque<std::shared_ptr<Range>> ranges_by_age_;
  TaskScope fetches_;
  TaskScope expiration_;
};

}  // namespace epochfs
