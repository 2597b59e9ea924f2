// The methods for clones. proto/clone.proto has their contracts.
#pragma once

#include "proto/clone.pb.h"
#include "protocol/metadata_methods.h"

namespace epochfs {

// Bounds the extents of a request, those that it replaces, and the shares of a message.
inline constexpr size_t kMaxCloneExtentCount = 1024;

inline constexpr Method<pb::CloneRangeRequest, pb::CloneRangeResponse> kCloneRange{
    {470, "CloneRange", metadata_methods::kCallers}};

using SharesMethod = Method<pb::SharesRequest, pb::SharesResponse>;

// From a holder to the segments' authority.
// Refuses each segment that is registered or gone, or lacks the share's bytes. Returns the other
// shares, with the length of the segment as end_offset.
inline constexpr SharesMethod kShareSegments{{471, "ShareSegments", Role::kServer}};
inline constexpr SharesMethod kReleaseSegments{{472, "ReleaseSegments", Role::kServer}};
// After a rollback of the holder. Ignores the segments that are gone.
inline constexpr SharesMethod kRestoreShares{{473, "RestoreShares", Role::kServer}};
// Returns the shares whose token the authority lacks.
inline constexpr SharesMethod kFindMissingShares{{474, "FindMissingShares", Role::kServer}};

// To a holder.
inline constexpr SharesMethod kFindDeniedShares{{475, "FindDeniedShares", Role::kServer}};
inline constexpr Method<pb::ListSharesRequest, pb::SharePage> kListShares{
    {476, "ListShares", Role::kServer}};
// For fsck: like kListShares, but for all authorities, and only the shares that they lack.
inline constexpr Method<pb::ListSharesRequest, pb::SharePage> kCheckShares{
    {477, "CheckShares", Role::kAdmin | Role::kServer}};

}  // namespace epochfs
