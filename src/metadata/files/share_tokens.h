// The rows of Table::kSharedSegment, with which shards keep each other's segments for clones.
//
// A shard whose files refer to another shard's segment, the holder, has its own usage row for it,
// with an own_token. Invariant: the authority's row has that token for as long as the holder's row
// exists, and a row with a token is never released. See docs/clones.md.
#pragma once

#include "proto/stored_file.pb.h"
#include "shard/keys.h"

namespace epochfs {

// On a holder: the tokens to release, by segment id and token. The values are empty.
inline constexpr Partition kPendingReleasePartition{Table::kSharedSegment, 0};
// On an authority: each token of its usage rows, by holder, segment id and token.
inline constexpr Partition kIssuedTokenPartition{Table::kSharedSegment, 1};
// Has the key "" while a rollback may have lost tokens. See ShareRecovery.
inline constexpr Partition kShareRecoveryPartition{Table::kSharedSegment, 2};

bool HasShareToken(const pb::SegmentUsage& usage, ShardId holder, uint64_t token);
// These two are idempotent. The caller then writes `usage`.
void AddShareToken(Transaction& transaction, pb::SegmentUsage& usage, ShardId holder,
                   uint64_t token);
void RemoveShareToken(Transaction& transaction, pb::SegmentUsage& usage, ShardId holder,
                      uint64_t token);

void AddPendingRelease(Transaction& transaction, SegmentId segment_id, uint64_t token);
void RemovePendingRelease(Transaction& transaction, SegmentId segment_id, uint64_t token);

// For a segment of this shard that has lost its last use. While tokens may be missing, it adds one
// that the shard holds itself and denies afterwards, and returns true.
bool TryKeepForShareRecovery(Transaction& transaction, pb::SegmentUsage& usage);
// Fails with kUnavailable while tokens may be missing.
Status CheckSharesAreKnown(Transaction& transaction);

}  // namespace epochfs
