#pragma once

#include "stream/storage_client.h"

namespace epochfs {

// No group has this id. The read of an extent that names it fails with kCorrupt.
inline constexpr GroupId kLostGroupId{0};

// Implements StorageClient::ReadExtent for an extent of at most kMaxReadSize bytes.
Task<Result<Bytes>> ReadFromReplicas(StorageClient& storage, pb::Extent extent);

}  // namespace epochfs
