// The one rule for the space that an action frees and takes, given stripes, clones and snapshots.
// Admission, compaction and the expiry of snapshots all ask it. See journal/space-effects.md.
#pragma once

#include "map/cluster_map.h"
#include "metadata/files/segment_ledger.h"
#include "proto/stored_inode.pb.h"

namespace epochfs {

// Returns whether no live file on any shard uses the segment once `removed_bytes` of this shard's
// references and `removed_token_count` of the other shards' tokens are gone.
bool IsLastReference(const pb::SegmentUsage& usage, uint64_t removed_bytes,
                     size_t removed_token_count = 0);

// The net effect of rewriting a file's part of a segment as replicas, from best to worst.
enum class CopyEffect : uint8_t {
  kFreesSpace,        // Neither the pool's usage nor the nodes' grows.
  kFreesOnlyQuota,    // The new replicas take more of the nodes than the old stripe.
  kTakesLittleSpace,  // The segment stays, and is over four times as large as the copy.
  kTakesSpace,        // The segment stays.
};
// The file has `live_bytes` in the segment.
CopyEffect GetCopyEffect(const ClusterMap& map, const pb::SegmentUsage& usage, uint64_t live_bytes,
                         bool is_in_snapshot);

// Admits the deletion of the rows of `extents`, which `ledger` still counts. While no checkpoint
// fits, it fails with kNoSpace unless they have a part of the stored data that outweighs them.
Status ReserveExtentRemoval(Transaction& transaction, SegmentLedger& ledger,
                            std::span<const pb::Extent> extents);

// Declares a truncation or hole of `inode`, which is still unchanged, for its admission. Only bytes
// that it makes deletable, or rows that it deletes, pay for the use of a reserve.
Status DeclareContentRemoval(Transaction& transaction, pb::StoredInode& inode,
                             uint64_t begin_offset, uint64_t end_offset);

}  // namespace epochfs
