// What the reads of replicas and of fragments share.
#pragma once

#include "proto/storage.pb.h"
#include "stream/storage_client.h"

namespace epochfs {

// Sends `request` once, and records the node's latency or failure. Sets its history_id and
// start_id. Follows a redirection to a relay, and asks `node_id` again if the relay fails.
Task<Result<Bytes>> ReadFromNode(StorageClient& storage, NodeId node_id,
                                 pb::ReadSegmentRequest request);

// Returns after how long a read of `length` bytes is repeated elsewhere, within the retry budget.
Duration GetReadHedgeDelay(StorageClient& storage, uint64_t length);
void RecordHedgedRead(StorageClient& storage, NodeId late_node_id);

}  // namespace epochfs
