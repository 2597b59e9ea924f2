// The methods between the metadata servers that hold the same shard.
#pragma once

#include "proto/journal.pb.h"
#include "rpc/method.h"

namespace epochfs {

// A standby's long poll. Returns once the acknowledged journal extends beyond its position.
inline constexpr Duration kMaxFollowDuration = 5s;
inline constexpr Method<pb::FollowJournalRequest, pb::ShardImage> kFollowJournal{
    {490, "FollowJournal", Role::kServer}};

// Succeeds if the receiver served the shard as that writer and has stopped, which ends its lease.
inline constexpr Method<pb::ConfirmWriterStoppedRequest, pb::ConfirmWriterStoppedResponse>
    kConfirmWriterStopped{{491, "ConfirmWriterStopped", Role::kServer}};

// Returns the position of the receiver's local replica. Only the request's shard_id is used.
inline constexpr Method<pb::FollowJournalRequest, pb::JournalPosition> kGetReplicaPosition{
    {492, "GetReplicaPosition", Role::kServer}};

// The request's writer would discard batches that the receiver's replica has. The receiver then
// sends a ShardReport with that writer_instance_id, upon which the map service assigns it the
// shard.
inline constexpr Method<pb::ConfirmWriterStoppedRequest, pb::ConfirmWriterStoppedResponse>
    kRequestTakeover{{493, "RequestTakeover", Role::kServer}};

}  // namespace epochfs
