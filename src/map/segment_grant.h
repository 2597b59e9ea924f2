// Issues and verifies segment grants. Both need a keyring with Role::kServer.
#pragma once

#include "map/replica_group.h"
#include "proto/segment.pb.h"
#include "rpc/keyring.h"

namespace epochfs {

// Returns a signed grant that lets `writer` append to `segment_id` at the group's current version.
// Its epoch is the first one with that version.
pb::SegmentGrant IssueSegmentGrant(const Keyring& keyring, SegmentId segment_id,
                                   const ReplicaGroup& group, InstanceId writer);

// True if `grant` is unmodified and was issued to `writer`.
bool VerifySegmentGrant(const Keyring& keyring, const pb::SegmentGrant& grant, InstanceId writer);

}  // namespace epochfs
