// The rules of a snapshot schedule. Performs no I/O and reads no clock.
#pragma once

#include "base/result.h"
#include "proto/snapshot_cut.pb.h"

namespace epochfs {

// Fails with kInvalidArgument.
Status ValidateSchedule(const pb::SnapshotSchedule& schedule);

// Returns the name of the snapshot for the period of a valid `interval` that has `time_ns`, such as
// "hourly-2027-01-31T23". Periods are in UTC, and a week starts on Monday.
std::string MakeScheduledName(std::string_view interval, int64_t time_ns);

// Returns `settings` with the name of `snapshot` as the last one of its interval.
pb::SnapshotSettings RecordScheduledSnapshot(pb::SnapshotSettings settings,
                                             const pb::Snapshot& snapshot);

}  // namespace epochfs
