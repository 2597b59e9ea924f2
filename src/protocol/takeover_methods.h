// proto/takeover.proto has the contracts of these methods.
#pragma once

#include "proto/takeover.pb.h"
#include "protocol/metadata_methods.h"

namespace epochfs::metadata_methods {

// A proxy answers kWaitForSuccessor within this time.
inline constexpr Duration kMaxSuccessorWait = 500ms;

inline constexpr Method<pb::WaitForSuccessorRequest, pb::WaitForSuccessorResponse>
    kWaitForSuccessor{{494, "WaitForSuccessor", kCallers, Priority::kUrgent}};
inline constexpr Method<pb::RemoveEndedSessionsRequest, pb::RemoveEndedSessionsResponse>
    kRemoveEndedSessions{{495, "RemoveEndedSessions", Role::kServer, Priority::kUrgent}};

}  // namespace epochfs::metadata_methods
