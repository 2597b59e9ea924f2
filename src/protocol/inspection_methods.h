// The methods that `epochfs fsck` calls on shards. proto/inspection.proto has their contracts.
#pragma once

#include "proto/inspection.pb.h"
#include "rpc/method.h"

namespace epochfs {

inline constexpr Method<pb::ListInodesRequest, pb::ListInodesResponse> kListInodes{
    {380, "ListInodes", Role::kServer | Role::kAdmin}};
inline constexpr Method<pb::DumpInodeRequest, pb::InodeDump> kDumpInode{
    {381, "DumpInode", Role::kServer | Role::kAdmin}};

}  // namespace epochfs
