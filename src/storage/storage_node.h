#pragma once

#include <string>

#include "base/result.h"
#include "base/units.h"
#include "rpc/server_options.h"
#include "runtime/runtime.h"
#include "storage/relay/read_relay_options.h"

namespace epochfs {

inline constexpr uint64_t kMinStorageQuota = 4 * kMiB;

struct StorageNodeOptions {
  // The limit on the size of the data directory; at least kMinStorageQuota.
  uint64_t quota_bytes = 4 * kGiB;
  // For the data caches and the index. Allocated on demand.
  uint64_t memory_budget_bytes = 512 * kMiB;
  std::string device_class;
  // The pauses between two passes over all segments.
  Duration scrub_interval = 24h;
  Duration collection_interval = 30s;
  ReadRelayOptions read_relay;
};

// The storage server process.
class StorageNode {
 public:
  StorageNode(Runtime& runtime, ServerOptions server_options, StorageNodeOptions options)
      : runtime_(runtime),
        server_options_(std::move(server_options)),
        options_(std::move(options)) {}

  // Serves until it is cancelled. Returns only on a fatal error, such as a failed disk write.
  Task<Status> Run();

 private:
  // A start writes the index and the identity, so it is repeated while the disk is full.
  Task<Status> RunInstanceWhenDiskHasSpace(bool is_index_rebuild);
  Task<Status> RunInstance(bool is_index_rebuild);

  Runtime& runtime_;
  ServerOptions server_options_;
  StorageNodeOptions options_;
};

}  // namespace epochfs
