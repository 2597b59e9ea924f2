#pragma once

#include "metadata/capabilities/capability_table.h"
#include "metadata/tables/inode_table.h"
#include "proto/inspection.pb.h"
#include "rpc/rpc_server.h"
#include "shard/shard_context.h"

namespace epochfs {

// Serves protocol/inspection_methods.h.
class InspectionService {
 public:
  InspectionService(const ShardContext& context, InodeTable& inodes, CapabilityTable& capabilities)
      : context_(context), inodes_(inodes), capabilities_(capabilities) {}

  Task<Result<pb::ListInodesResponse>> ListInodes(CallContext& call,
                                                  pb::ListInodesRequest& request);
  Task<Result<pb::InodeDump>> DumpInode(CallContext& call, pb::DumpInodeRequest& request);
  Task<Result<pb::AcceptLostWritesResponse>> AcceptLostWrites(CallContext& call,
                                                              pb::AcceptLostWritesRequest& request);

 private:
  // Covers both the recovered streams of the file and its open one.
  Result<bool> MayHaveLostWrites(Transaction& transaction, const pb::StoredInode& inode);

  const ShardContext& context_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
};

}  // namespace epochfs
