// The methods that handle an evicted client's locks. proto/locks.proto has their contracts.
#pragma once

#include "proto/locks.pb.h"
#include "protocol/metadata_methods.h"

namespace epochfs::lock_methods {

inline constexpr Method<pb::ReclaimLocksRequest, pb::ReclaimLocksResponse> kReclaimLocks{
    {370, "ReclaimLocks", metadata_methods::kCallers}};
inline constexpr Method<pb::GetLinkRequest, pb::GetLinkResponse> kGetLink{
    {371, "GetLink", metadata_methods::kCallers}};
inline constexpr Method<pb::ConfirmEpochRequest, pb::ConfirmEpochResponse> kConfirmEpoch{
    {372, "ConfirmEpoch", Role::kServer, Priority::kUrgent}};

}  // namespace epochfs::lock_methods
