#pragma once

#include "stream/storage_client.h"

namespace epochfs {

// Implements StorageClient::ReadExtent for an extent of at most kMaxReadSize bytes.
Task<Result<Bytes>> ReadFromReplicas(StorageClient& storage, pb::Extent extent);

}  // namespace epochfs
