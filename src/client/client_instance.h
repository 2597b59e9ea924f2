#pragma once

#include <memory>

#include "client/files/file_reader.h"
#include "client/files/retained_locks.h"
#include "client/namespace/namespace_writer.h"

namespace epochfs {

// Everything that belongs to one instance id, and that an eviction therefore discards.
// Its tasks and open files must be destroyed before it.
class ClientInstance final : private SessionObserver {
 public:
  struct OpenResult {
    std::shared_ptr<OpenFile> file;
    pb::Attributes attributes;
  };

  // `options` and `held_locks` must outlive the instance.
  ClientInstance(RpcClient rpc, MapFollowerOptions map_options, const ClientOptions& options,
                 const HeldLocks& held_locks);

  InstanceContext& context() { return context_; }
  ShardSessions& sessions() { return sessions_; }
  NamespaceReader& namespace_reader() { return namespace_reader_; }
  NamespaceWriter& namespace_writer() { return namespace_writer_; }
  FileReader& file_reader() { return file_reader_; }
  FileWriter& file_writer() { return file_writer_; }
  RetainedLocks& retained_locks() { return retained_locks_; }

  // With O_TRUNC, only the end of the instance may cancel Open. That always holds for Create.
  Task<Result<OpenResult>> Open(Credentials caller, InodeId inode_id, int flags);
  Task<Result<OpenResult>> Create(pb::CreateRequest request, int flags);

  Task<Result<SpaceUsage>> GetSpaceUsage(InodeId inode_id, uint32_t uid);
  // Closes the streams and sessions. Requires that no operation is in progress.
  Task<Status> Shutdown();
  void ReportEviction() {
    CancelKernelCacheUpdates();
    cache_.ReportEviction();
  }
  void CancelKernelCacheUpdates() { kernel_cache_updates_.Cancel(); }

 private:
  // Makes the shard check `access_mask` and keep the file while it is open.
  Task<Status> OpenAtShard(OpenFile& file, uint32_t access_mask);

  void HandleRevocation(const pb::Revocation& revocation) override;
  void HandleCheck(const pb::Revocation& check) override;
  Task<> AnswerCheck(pb::Revocation check);
  Task<> UpdateKernelCache(const pb::Revocation& check);
  void HandleSessionEnd(ShardId shard_id) override { cache_.HandleSessionEnd(shard_id); }
  void HandleSessionStart(const std::vector<InodeId>& open_inodes) override {
    cache_.HandleSessionStart(open_inodes);
  }
  std::vector<InodeId> ListOpenInodes(ShardId shard_id) const override {
    return cache_.ListOpenInodes(shard_id);
  }
  bool IsReleaseDelayedByLargeWrite(ShardId shard_id) const override {
    return file_writer_.IsReleaseDelayedByLargeWrite(shard_id);
  }
  bool IsSessionNeeded(ShardId shard_id) const override {
    const KernelCacheObserver* const observer = options_.kernel_cache_observer;
    return file_writer_.HasStream(shard_id) || !cache_.ListOpenInodes(shard_id).empty() ||
           held_locks_.HasOwner(shard_id) ||
           (observer != nullptr && observer->MayHaveOpenDirectoryOrFifo(shard_id));
  }

  const ClientOptions& options_;
  const HeldLocks& held_locks_;
  InstanceContext context_;
  ShardSessions sessions_{context_, *this};
  InodeCache cache_;
  NamespaceReader namespace_reader_{context_, sessions_, cache_};
  FileReader file_reader_;
  FileWriter file_writer_{context_, sessions_, cache_};
  NamespaceWriter namespace_writer_{context_.runtime, sessions_, cache_, namespace_reader_,
                                    file_writer_};
  RetainedLocks retained_locks_{context_, sessions_};
  bool is_closing_sessions_ = false;
  TaskScope check_answers_;
  TaskScope kernel_cache_updates_;
};

}  // namespace epochfs
