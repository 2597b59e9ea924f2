#include "client/client_instance.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/files/file_locks.h"
#include "client/requests.h"
#include "protocol/permissions.h"

namespace epochfs {

ClientInstance::ClientInstance(RpcClient rpc, MapFollowerOptions map_options,
                               const ClientOptions& options, const HeldLocks& held_locks)
    : options_(options),
      held_locks_(held_locks),
      context_(std::move(rpc), std::move(map_options)),
      cache_(context_.gate, sessions_, options),
      file_reader_(context_.storage, namespace_reader_, context_.activity,
                   options.data_cache_bytes) {
  context_.is_mount = !options.mount_point.empty();
}

Task<Result<ClientInstance::OpenResult>> ClientInstance::Open(Credentials caller, InodeId inode_id,
                                                              int flags) {
  const auto file =
      std::make_shared<OpenFile>(file_writer_, cache_.GetInode(inode_id), std::move(caller), flags);
  CachedInode& inode = file->inode();
  const bool should_truncate = (flags & O_TRUNC) != 0;
  const uint32_t access_mask = file->access_mask() | (should_truncate ? W_OK : 0);
  if (access_mask == R_OK &&
      co_await namespace_reader_.TryUseCacheAfterRenewal(inode, Freshness::kExact)) {
    CO_RETURN_IF_ERROR(CheckAccess(file->opener(), inode.attributes, R_OK));
  } else {
    CO_RETURN_IF_ERROR(co_await OpenAtShard(*file, access_mask));
  }
  if (!S_ISREG(inode.attributes.mode())) {
    co_return MakeError(
        inode.is_directory() ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
        "inode={} with mode={:o} is not a regular file", inode_id, inode.attributes.mode());
  }
  OpenResult result{.file = file, .attributes = inode.GetVisibleAttributes()};
  if (should_truncate) {
    auto request = MakeInodeRequest<pb::SetAttributesRequest>(file->opener(), inode_id);
    request.mutable_changes()->set_size(0);
    request.mutable_changes()->set_is_mtime_now(true);
    request.set_write_token(file->write_token());
    CO_ASSIGN_OR_RETURN(result.attributes,
                        co_await namespace_writer_.SetAttributes(std::move(request)));
  }
  co_return result;
}

Task<Result<ClientInstance::OpenResult>> ClientInstance::Create(pb::CreateRequest request,
                                                                int flags) {
  Credentials caller = request.header().credentials();
  request.set_should_open_stream((flags & O_ACCMODE) != O_RDONLY);
  request.mutable_header()->set_affinity_seed(context_.storage.TakeAffinitySeed());
  CO_ASSIGN_OR_RETURN(const auto created, co_await namespace_writer_.Create(std::move(request)));
  const pb::EntryResponse& response = created.reply.message;
  const auto file =
      std::make_shared<OpenFile>(file_writer_, created.inode, std::move(caller), flags);
  file->set_write_token(response.write_token());
  // The stream keeps the file from deletion until another grant does.
  const FileWriter::UsedStream stream =
      response.has_stream() ? file_writer_.AddStream(*file, response.stream(), created.reply.stamp)
                            : FileWriter::UsedStream();
  if (!created.inode->attributes_grant)
    CO_RETURN_IF_ERROR(co_await OpenAtShard(*file, /*access_mask=*/0));
  pb::Attributes attributes = co_await namespace_reader_.WaitUntilUsable(*created.inode);
  co_return OpenResult{.file = file, .attributes = std::move(attributes)};
}

Task<Status> ClientInstance::OpenAtShard(OpenFile& file, uint32_t access_mask) {
  auto request = MakeInodeRequest<pb::GetInodeRequest>(file.opener(), file.inode().id);
  request.set_should_open(true);
  request.set_access_mask(access_mask);
  CO_ASSIGN_OR_RETURN(const pb::InodeResponse response,
                      co_await namespace_reader_.FetchInode(file.inode(), std::move(request)));
  if ((access_mask & W_OK) != 0) file.set_write_token(response.write_token());
  co_return {};
}

Task<Result<SpaceUsage>> ClientInstance::GetSpaceUsage(InodeId inode_id, uint32_t uid) {
  auto request = MakeUserRequest<pb::SpaceUsageRequest>(uid);
  request.set_inode(ToInteger(inode_id));
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await sessions_.GetSession(kRootInodeId).Query(metadata_methods::kGetSpaceUsage, request));
  const pb::SpaceUsageResponse& usage = reply.message;
  co_return SpaceUsage{.total_bytes = usage.used_bytes() + usage.available_bytes(),
                       .available_bytes = usage.available_bytes(),
                       .total_file_count = usage.used_file_count() + usage.available_file_count(),
                       .available_file_count = usage.available_file_count()};
}

Task<Status> ClientInstance::Shutdown() {
  co_await file_writer_.CloseAllStreams();
  is_closing_sessions_ = true;
  check_answers_.Cancel();
  retained_locks_.Clear();
  CancelKernelCacheUpdates();
  co_await sessions_.CloseAll();
  co_return {};
}

void ClientInstance::HandleRevocation(const pb::Revocation& revocation) {
  if (IsWriteCapability(revocation.capability())) {
    file_writer_.HandleRevocation(revocation);
  } else {
    cache_.HandleRevocation(revocation);
  }
}

void ClientInstance::HandleCheck(const pb::Revocation& check) {
  if (is_closing_sessions_) return;
  (options_.kernel_cache_observer != nullptr ? kernel_cache_updates_ : check_answers_)
      .Spawn(AnswerCheck(check));
}

Task<> ClientInstance::UpdateKernelCache(const pb::Revocation& check) {
  KernelCacheObserver* const observer = options_.kernel_cache_observer;
  if (observer != nullptr && check.has_attributes() && !S_ISREG(check.attributes().mode()))
    co_return co_await observer->UpdateOwner(check.attributes());
  const InodeReference inode = cache_.GetInode(InodeId{check.inode()});
  if (observer == nullptr || inode->open_count == 0) co_return;
  if (check.has_attributes()) inode->UpdateAttributes(check.attributes());
  if (check.should_drop_pages()) co_await observer->DropPages(inode->id);
  if (!check.has_attributes()) co_return;
  co_await observer->UpdateAttributes(inode->id, [inode] {
    return KnownAttributes{
        .attributes = inode->IsSettled() ? inode->GetVisibleAttributes() : inode->attributes,
        .includes_own_writes = inode->IsSettled()};
  });
}

Task<> ClientInstance::AnswerCheck(pb::Revocation check) {
  const InodeId inode_id{check.inode()};
  if (check.check() == pb::Revocation::UNLOCKS) {
    co_await WaitForUnlocks(context_.runtime, options_, held_locks_, inode_id);
    if (options_.kernel_cache_observer != nullptr) {
      // Readahead delays the kernel's report of a close.
      co_await options_.kernel_cache_observer->WaitForPageReads(inode_id);
      co_await WaitForUnlocks(context_.runtime, options_, held_locks_, inode_id);
    }
    co_await retained_locks_.ReleaseFile(inode_id);
  } else if (check.check() == pb::Revocation::KERNEL_CACHE) {
    co_await UpdateKernelCache(check);
  } else if (check.check() == pb::Revocation::SYNCHRONOUS_COMMITS) {
    context_.synchronous_commits.RecordPending(GetShard(inode_id), check.pending_snapshot_id());
    co_await file_writer_.CommitShardWrites(GetShard(inode_id));
  } else {
    co_await file_writer_.CommitAcknowledgedWrites(inode_id);
  }
  pb::AnswerCheckRequest request;
  request.set_check_id(check.sequence());
  std::ignore =
      co_await sessions_.GetSession(inode_id).Query(metadata_methods::kAnswerCheck, request);
}

}  // namespace epochfs
