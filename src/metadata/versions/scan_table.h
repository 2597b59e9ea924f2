#pragma once

#include <deque>
#include <map>
#include <memory>

#include "runtime/key_value_store.h"
#include "shard/keys.h"

namespace epochfs {

// The progress of a shard's scans in snapshots. A scan that skips millions of rows outlasts the
// timeout of its request. The rows of a snapshot never change, so the retries continue that scan.
class ScanTable {
 public:
  // The snapshot, the partition and the first key.
  using Key = std::tuple<uint64_t, Table, uint64_t, std::string>;

  // The snapshot's rows from a scan's first key up to next_key.
  struct Scan {
    std::vector<KeyValue> pairs;
    std::optional<std::string> next_key;  // nullopt at the end of the partition.
    TimePoint start_time;
  };

  // Returns the scan that another request has started, or else a new one.
  std::shared_ptr<Scan> AcquireScan(const Key& key, TimePoint now);
  // If `scan` is slow, keeps it for a retry that arrives after the end of all earlier requests.
  void RetainIfSlow(const std::shared_ptr<Scan>& scan, TimePoint now);

 private:
  std::map<Key, std::weak_ptr<Scan>> scans_;  // A scan's deleter removes its entry.
  std::deque<std::shared_ptr<Scan>> slow_scans_;
};

}  // namespace epochfs
