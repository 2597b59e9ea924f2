#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/tables/inode_table.h"
#include "shard/shard_router.h"

namespace epochfs {

// The files that a client has created or changed and still has open, but without a stream.
// Each gets its feed record with a close_reason at the client's CloseFile or after
// the client is blocklisted. Until then, an unlink does not delete it.
class UnclosedFiles {
 public:
  UnclosedFiles(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
                RequestExecutor& executor)
      : shard_(shard), inodes_(inodes), capabilities_(capabilities), executor_(executor) {}

  static void RegisterMethods(const ShardRoutes<UnclosedFiles>& routes);
  static void AddFile(Transaction& transaction, const pb::StoredStream& stream);
  // For a creation or a truncation by the transaction's caller, who has the file open for writing.
  // `stream_id` is the caller's stream on the file, or 0.
  static Status RecordChange(Transaction& transaction, CapabilityTable& capabilities,
                             InstanceId instance_id, InodeId inode_id, StreamId stream_id);
  // Removes the file, and returns its writer if it was present.
  static Result<std::optional<pb::Caller>> TakeFile(Transaction& transaction,
                                                    InstanceId instance_id, InodeId inode_id);
  Task<Status> LoadFiles();
  // Reports the files of blocklisted clients until it is cancelled.
  Task<> Run();
  // Call it after AddFile for a client that is already blocklisted.
  void RequestScan() { is_scan_requested_ = true; }

 private:
  Task<Result<pb::EmptyResponse>> CloseFile(CallContext& call, const pb::CloseFileRequest& request);
  Task<Status> ReportEvictedFiles();
  Status AddCloseRecord(Transaction& transaction, RevocationSet& revocations,
                        InstanceId instance_id, InodeId inode_id,
                        pb::FeedRecord::CloseReason reason);

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  RequestExecutor& executor_;
  bool is_scan_requested_ = true;
};

}  // namespace epochfs
