#pragma once

#include "stream/storage_client.h"

namespace epochfs {

// Makes one pass to read a range of the source of `stripe`, whose group must be in the map. It
// reads the data fragments, and decodes a missing, damaged or late range from other fragments.
// Fails with kUnavailable if another pass may succeed. If too few fragments exist, fails with
// kCorrupt if one of them is damaged, and otherwise with kNotFound.
Task<Result<Bytes>> ReadStripe(StorageClient& storage, pb::StripeLocation stripe, uint64_t offset,
                               uint64_t length);

// Returns the length of the prefix of `extent` that one node stores, as far as its stripe is
// cached. A read of more is copied together from several fragments.
uint64_t GetDirectReadLength(StorageClient& storage, const pb::Extent& extent);

// Caches the stripes of the first few segments of `extents`, so that their reads skip the replicas.
Task<> PrefetchStripes(StorageClient& storage, std::vector<pb::Extent> extents);

}  // namespace epochfs
