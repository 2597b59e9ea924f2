#pragma once

#include "base/units.h"

namespace epochfs {

struct ReadRelayOptions {
  bool is_enabled = true;  // See ClusterConfig::relay_hot_reads.
  // A shorter read costs a node about as much as its redirection.
  uint64_t min_length = 32 * kKiB;
  // A range is hot once about this many instances have read it at one node within 1 to 2 s.
  int min_reader_count = 8;
  // A node serves hot ranges itself up to this rate.
  uint64_t direct_bytes_per_second = 32 * kMiB;
};

}  // namespace epochfs
