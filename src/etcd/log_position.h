#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "runtime/disk.h"

namespace epochfs {

// The last entry of a Raft log. The order is that of Raft's election restriction.
struct EtcdLogPosition {
  uint64_t term = 0;
  uint64_t index = 0;
  uint64_t cluster_id = 0;  // Positions of different etcd clusters are unrelated.

  auto operator<=>(const EtcdLogPosition&) const = default;
};

struct EtcdLogSummary {
  EtcdLogPosition position;
  uint64_t member_id = 0;  // Of the member that wrote the log. 0 if the record is unreadable.
};

// Reads the summary from the write-ahead log of a stopped member, because etcd itself reports it
// only after it has joined a quorum. A file ends at its first torn or unreadable record.
// Blocks the event loop.
Task<Result<EtcdLogSummary>> ReadEtcdLogSummary(Disk& disk, std::string wal_directory);

}  // namespace epochfs
