#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "map/cluster_map.h"
#include "proto/storage.pb.h"
#include "storage/relay/read_relay_options.h"

namespace epochfs {

// Identifies the bytes that a read returns: history id, group id, segment id, offset and length.
using ReadKey = std::tuple<uint64_t, uint32_t, uint64_t, uint64_t, uint64_t>;
ReadKey MakeReadKey(const pb::ReadSegmentRequest& request);

// Sends the readers of a hot range to nodes outside its group, each of which fetches it only once.
// All members choose among the same nodes for a segment, whose number grows with the square root of
// the demand. That balances the bytes that members send to relays against those that relays send.
// Performs no I/O and reads no clock.
class ReadRedirector {
 public:
  explicit ReadRedirector(const ReadRelayOptions& options) : options_(options) {}

  // Counts `request`, and returns the node that should serve it instead of this one, if any.
  std::optional<NodeId> ChooseRelay(const ClusterMap& map, InstanceId reader_id,
                                    const pb::ReadSegmentRequest& request, TimePoint now);

 private:
  struct Demand {
    uint64_t reader_bits = 0;  // One bit for each hash value of a reader's id.
    uint32_t read_count = 0;
  };

  // Returns the demand in the current and the previous window.
  Demand CountRead(InstanceId reader_id, const ReadKey& key, TimePoint now);

  ReadRelayOptions options_;
  absl::flat_hash_map<ReadKey, Demand> demands_;
  absl::flat_hash_map<ReadKey, Demand> previous_demands_;
  TimePoint window_end_time_;
  TimePoint direct_end_time_;  // When the hot bytes served so far are within their rate.
};

}  // namespace epochfs
