#pragma once

#include "metadata/files/file_compactor.h"
#include "metadata/files/file_operations.h"
#include "metadata/files/incremental_commits.h"
#include "metadata/locks/poisoned_files.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the methods of proto/metadata.proto that read inodes and write files.
class FileService {
 public:
  struct Dependencies {
    InodeTable& inodes;
    CapabilityTable& capabilities;
    RequestExecutor& executor;
    StreamTable& streams;
    IncrementalCommits& commits;
    FileOperations& files;
    FileCompactor& compactor;
    PoisonedFiles& poisoned_files;
  };

  FileService(const ShardContext& shard, const Dependencies& dependencies)
      : shard_(shard),
        inodes_(dependencies.inodes),
        capabilities_(dependencies.capabilities),
        executor_(dependencies.executor),
        streams_(dependencies.streams),
        commits_(dependencies.commits),
        files_(dependencies.files),
        compactor_(dependencies.compactor),
        poisoned_files_(dependencies.poisoned_files) {}

  static void RegisterMethods(const ShardRoutes<FileService>& routes);

 private:
  Task<Result<pb::InodeResponse>> GetInode(CallContext& call, const pb::GetInodeRequest& request);
  Task<Result<pb::OpenStreamResponse>> OpenStream(CallContext& call,
                                                  const pb::OpenStreamRequest& request);
  Task<Result<pb::AddSegmentsResponse>> AddSegments(CallContext& call,
                                                    const pb::AddSegmentsRequest& request);
  Task<Result<pb::ReserveQuotaResponse>> ReserveQuota(CallContext& call,
                                                      const pb::ReserveQuotaRequest& request);
  Task<Result<pb::EmptyResponse>> AnswerCheck(CallContext& call,
                                              const pb::AnswerCheckRequest& request);
  Task<Result<pb::CommitStreamResponse>> CommitStream(CallContext& call,
                                                      const pb::CommitStreamRequest& request);

  // Revokes what conflicts with a new stream, and returns its capability.
  Result<pb::Capability> AcquireWriteCapability(Transaction& transaction, RequestContext& context,
                                                InodeId inode_id, bool must_be_exclusive);
  // Fails with kBadDescriptor unless the requester has the stream open on the file.
  Result<HeldGrant*> GetWriteGrant(const RequestContext& context, InodeId inode_id,
                                   StreamId stream_id);

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  RequestExecutor& executor_;
  StreamTable& streams_;
  IncrementalCommits& commits_;
  FileOperations& files_;
  FileCompactor& compactor_;
  PoisonedFiles& poisoned_files_;
};

}  // namespace epochfs
