// proto/split_directory.proto has the contracts.
#pragma once

#include "proto/split_directory.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr Method<pb::GatherAttributesRequest, pb::GatherAttributesResponse>
    kGatherAttributes{{418, "GatherAttributes", Role::kClient | Role::kAdmin}};
inline constexpr Method<pb::ReadPartitionRequest, pb::ReadPartitionResponse> kReadPartition{
    {419, "ReadPartition", Role::kServer}};

}  // namespace epochfs
