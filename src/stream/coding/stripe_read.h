#pragma once

#include "stream/storage_client.h"

namespace epochfs {

// Makes one pass to read a range of the source of `stripe`, whose group must be in the map. It
// reads the data fragments, and decodes a missing, damaged or late range from other fragments.
// Fails with kUnavailable if another pass may succeed. If too few fragments exist, fails with
// kCorrupt if one of them is damaged, and otherwise with kNotFound.
Task<Result<Bytes>> ReadStripe(StorageClient& storage, pb::StripeLocation stripe, uint64_t offset,
                               uint64_t length);

}  // namespace epochfs
