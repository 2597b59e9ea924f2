#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/tables/inode_table.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the queries of clients at a snapshot. They need no grant and no lock.
class SnapshotReader {
 public:
  SnapshotReader(const ShardContext& shard, RequestExecutor& executor)
      : shard_(shard), executor_(executor) {}

  static void RegisterMethods(const ShardRoutes<SnapshotReader>& routes);

 private:
  template <typename Request, typename Response>
  using Query = Status (SnapshotReader::*)(Transaction&, const Request&, Response&);

  template <typename Request, typename Response>
  static void AddQuery(const ShardRoutes<SnapshotReader>& routes,
                       const Method<Request, Response>& method, Query<Request, Response> query);
  template <typename Request, typename Response>
  Task<Result<Response>> RunQuery(CallContext& call, const Request& request,
                                  Query<Request, Response> query);
  // Fails with kCorrupt if the authority still lists a snapshot whose cut this shard lacks.
  Task<Status> CheckSnapshotIsDeleted(uint64_t snapshot_id) const;

  Status Lookup(Transaction& snapshot, const pb::LookupRequest& request,
                pb::EntryResponse& response);
  Status GetInode(Transaction& snapshot, const pb::GetInodeRequest& request,
                  pb::InodeResponse& response);
  Status ReadDirectory(Transaction& snapshot, const pb::ReadDirectoryRequest& request,
                       pb::ReadDirectoryResponse& response);
  Status GetXattr(Transaction& snapshot, const pb::GetXattrRequest& request,
                  pb::GetXattrResponse& response);
  Status AddStateIfLocal(Transaction& snapshot, pb::DirectoryEntry& entry);

  const ShardContext& shard_;
  RequestExecutor& executor_;
  InodeTable inodes_{shard_.runtime};  // Unlike the live table, it has no locks.
};

}  // namespace epochfs
