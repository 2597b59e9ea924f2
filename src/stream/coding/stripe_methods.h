// The remote procedures of erasure coding. See docs/erasure-coding.md.
#pragma once

#include "proto/stripe.pb.h"
#include "rpc/method.h"

namespace epochfs {

// Served by a trusted member of the source's group. Encodes the first `length` bytes of the source,
// and succeeds once every member of the granted group has synced its fragment at the granted
// version. Fails with kCorrupt if another member of that group has other content. After a failure,
// the caller must delete the stripe and never use its id again.
inline constexpr Method<pb::EncodeSegmentRequest, pb::EncodeSegmentResponse> kEncodeSegment{
    {220, "EncodeSegment", Role::kServer}};

// Served by the authority of a segment of the data pool. Only it can tell a deleted segment from a
// coded one.
inline constexpr Method<pb::LocateSegmentRequest, pb::LocateSegmentResponse> kLocateSegment{
    {291, "LocateSegment", Role::kServer | Role::kAdmin | Role::kClient}};

}  // namespace epochfs
