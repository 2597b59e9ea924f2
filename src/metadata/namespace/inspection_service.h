#pragma once

#include "metadata/inode_table.h"
#include "proto/inspection.pb.h"
#include "rpc/rpc_server.h"
#include "shard/shard_context.h"

namespace epochfs {

// Serves protocol/inspection_methods.h.
class InspectionService {
 public:
  InspectionService(const ShardContext& context, InodeTable& inodes)
      : context_(context), inodes_(inodes) {}

  Task<Result<pb::ListInodesResponse>> ListInodes(CallContext& call,
                                                  pb::ListInodesRequest& request);
  Task<Result<pb::InodeDump>> DumpInode(CallContext& call, pb::DumpInodeRequest& request);

 private:
  const ShardContext& context_;
  InodeTable& inodes_;
};

}  // namespace epochfs
