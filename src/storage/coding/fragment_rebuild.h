#pragma once

#include "storage/node_epoch.h"
#include "storage/repair/record_fetch.h"

namespace epochfs {

// Returns the record at query.offset of the fragment under query.storage_id. It copies it from
// another holder of that index if it can, and otherwise decodes it. In both cases, it checks the
// record against the checksums that the encoder stored.
// Fails with kNotFound if too few fragments exist, and with kUnavailable if a retry may succeed.
Task<Result<Record>> RebuildFragmentRecord(const RpcClient& rpc, const NodeEpoch& node_epoch,
                                           RecordQuery query);

}  // namespace epochfs
