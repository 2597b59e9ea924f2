#include "client/namespace/namespace_writer.h"

#include "client/requests.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"
#include "protocol/snapshot_methods.h"

namespace epochfs {

template <typename Request, typename Sender>
std::invoke_result_t<Sender, const EntryName&> NamespaceWriter::SendToPartition(Request& request,
                                                                                Sender send) {
  const uint64_t directory = request.parent();
  while (true) {
    CO_ASSIGN_OR_RETURN(const EntryName entry, MakeEntryName(directory, request.name()));
    request.set_parent(ToInteger(entry.directory->id));
    auto result = co_await send(entry);
    if (!HasErrorCode(result, ErrorCode::kMoved)) co_return result;
    runtime_.ReachTracePoint("client.redirected");
    co_await reader_.RefreshSplits(*entry.directory, entry.name, GetUid(request));
  }
}

Task<Result<NamespaceWriter::CreatedInode>> NamespaceWriter::Create(pb::CreateRequest request) {
  if (request.is_unnamed()) co_return co_await SendCreate(request, /*entry=*/nullptr);
  co_return co_await SendToPartition(
      request, [&](const EntryName& entry) { return SendCreate(request, &entry); });
}

Task<Result<NamespaceWriter::CreatedInode>> NamespaceWriter::SendCreate(pb::CreateRequest& request,
                                                                        const EntryName* entry) {
  PendingMutation mutation(cache_, sessions_.GetSession(InodeId{request.parent()}));
  if (entry != nullptr) co_await mutation.LockNames(*entry);
  CO_ASSIGN_OR_RETURN(auto reply, co_await mutation.Send(metadata_methods::kCreate, request));
  if (entry != nullptr)
    cache_.ApplyEntryChange(*entry->directory, entry->name, reply.message.entry(), reply.stamp);
  InodeReference inode = cache_.GetInode(InodeId{reply.message.entry().inode()});
  if (request.should_open_stream() && !reply.message.has_stream())
    file_writer_.RecordUnclosedFile(inode->id);
  co_return CreatedInode{.inode = std::move(inode), .reply = std::move(reply)};
}

Task<Result<pb::Attributes>> NamespaceWriter::MakeNode(pb::CreateRequest request) {
  const uint32_t uid = GetUid(request);
  CO_ASSIGN_OR_RETURN(const CreatedInode created, co_await Create(std::move(request)));
  if (!created.reply.message.entry().has_state()) {
    // Only the new directory's own shard can grant CAPABILITY_COMPLETE. This fails if another
    // client has already removed the directory.
    if (co_await reader_.FetchInode(*created.inode, MakeUserRequest<pb::GetInodeRequest>(uid)))
      co_return created.inode->attributes;
  }
  co_return co_await GetNewAttributes(*created.inode, created.reply.message, uid);
}

Task<Result<pb::Attributes>> NamespaceWriter::Link(pb::LinkRequest request) {
  const InodeReference inode = cache_.GetInode(InodeId{request.inode()});
  const auto send = [&](const EntryName& entry) -> Task<Result<pb::Attributes>> {
    PendingMutation mutation(cache_, sessions_.GetSession(entry.directory->id));
    co_await mutation.LockNames(entry);
    mutation.DeclareChangedInode(inode);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await mutation.Send(metadata_methods::kLink, request));
    cache_.ApplyEntryChange(*entry.directory, entry.name, reply.message.entry(), reply.stamp);
    cache_.RecordLink(inode->id);
    co_return co_await GetNewAttributes(*inode, reply.message, GetUid(request));
  };
  co_return co_await SendToPartition(request, send);
}

Task<Status> NamespaceWriter::Remove(pb::RemoveRequest request) {
  const auto send = [&](const EntryName& entry) -> Task<Status> {
    PendingMutation mutation(cache_, sessions_.GetSession(entry.directory->id));
    co_await mutation.LockNames(entry);
    mutation.DeclareRemovedTarget(entry);
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await mutation.Send(metadata_methods::kRemove, request));
    cache_.ApplyEntryChange(*entry.directory, entry.name, pb::DirectoryEntry(), reply.stamp);
    co_return {};
  };
  co_return co_await SendToPartition(request, send);
}

template <typename Sender>
Task<Status> NamespaceWriter::SendToPartitions(pb::RenameRequest& request, Sender send) {
  const uint64_t new_directory = request.new_parent();
  const auto send_from_source = [&](const EntryName& source) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const EntryName destination,
                        MakeEntryName(new_directory, request.new_name()));
    request.set_new_parent(ToInteger(destination.directory->id));
    const Status status = co_await send(source, destination);
    if (HasErrorCode(status, ErrorCode::kMoved) && destination.directory != source.directory)
      co_await reader_.RefreshSplits(*destination.directory, destination.name, GetUid(request));
    co_return status;
  };
  co_return co_await SendToPartition(request, send_from_source);
}

Task<Status> NamespaceWriter::Rename(pb::RenameRequest request) {
  co_return co_await SendToPartitions(request,
                                      [&](const EntryName& source, const EntryName& destination) {
                                        return SendRename(request, source, destination);
                                      });
}

Task<Status> NamespaceWriter::WaitForRename(pb::RenameRequest request) {
  const auto send = [&](const EntryName& source, const EntryName&) -> Task<Status> {
    ShardSession& session = sessions_.GetSession(source.directory->id);
    auto reply = co_await session.Query(metadata_methods::kWaitForRename, request);
    if (HasErrorCode(reply, ErrorCode::kUnsupported)) {
      auto old_request = MakeUserRequest<pb::EmptyRequest>(GetUid(request));
      reply = co_await session.Query(metadata_methods::kWaitForShards, old_request);
    }
    CO_RETURN_IF_ERROR(reply);
    co_return {};
  };
  co_return co_await SendToPartitions(request, send);
}

Task<Status> NamespaceWriter::SendRename(pb::RenameRequest& request, const EntryName& source,
                                         const EntryName& destination) {
  PendingMutation mutation(cache_, sessions_.GetSession(source.directory->id));
  co_await mutation.LockNames(source, destination);
  mutation.DeclareMovedTarget(source);
  if (request.is_exchange()) {
    mutation.DeclareMovedTarget(destination);
  } else if (!request.is_no_replace()) {
    mutation.DeclareRemovedTarget(destination);
  }
  const auto& method =
      request.is_exchange() ? metadata_methods::kExchange : metadata_methods::kRename;
  CO_ASSIGN_OR_RETURN(const auto reply, co_await mutation.Send(method, request));
  if (reply.message.is_deferred()) {
    co_return MakeError(ErrorCode::kWouldBlock, "the rename of name={:?} would wait", source.name);
  }
  if (reply.message.is_unchanged()) co_return {};
  cache_.ApplyEntryChange(*source.directory, source.name, reply.message.exchanged_entry(),
                          reply.stamp);
  cache_.ApplyEntryChange(*destination.directory, destination.name, reply.message.entry(),
                          reply.stamp);
  co_return {};
}

Task<Result<pb::Attributes>> NamespaceWriter::SetAttributes(pb::SetAttributesRequest request) {
  const InodeReference inode = cache_.GetInode(InodeId{request.inode()});
  const bool has_content_change = HasContentChange(request.changes());
  const bool has_size_or_owner = request.changes().has_size() ||
                                 request.changes().has_allocation() ||
                                 request.changes().has_uid() || request.changes().has_gid();
  inode->last_uid = GetUid(request);
  const uint64_t shared_change_count = inode->shared_change_count;
  const bool is_change_of_open_file = IsChangeOfOpenFile(request);
  if (is_change_of_open_file) co_await file_writer_.FinishPreviousClose(inode->id);
  auto attributes = co_await CommitAndSendAttributes(inode, request);
  if (HasErrorCode(attributes, ErrorCode::kBusy)) {  // The stream is under another user's quota.
    const auto send_again = [&]() -> Task<> {
      attributes = co_await SendAttributes(inode, std::move(request));
    };
    co_await file_writer_.RunWithoutStream(*inode, send_again());
  }
  if (is_change_of_open_file) file_writer_.RecordChange(*inode);
  const bool is_cached_by_kernels =
      has_size_or_owner || (has_content_change && !file_writer_.ExcludesOtherPages(inode->id));
  if (!attributes || !is_cached_by_kernels || inode->shared_change_count == shared_change_count)
    co_return attributes;
  CO_RETURN_IF_ERROR(co_await file_writer_.RefreshMounts(inode->id, has_content_change));
  // A kernel caches the size in this result, even if it has a newer one by now.
  co_return co_await reader_.WaitUntilUsable(*inode);
}

Task<Result<pb::Attributes>> NamespaceWriter::CommitAndSendAttributes(
    InodeReference inode, pb::SetAttributesRequest request) {
  const Semaphore::Permit permit = co_await inode->write_mutex.Acquire();
  const pb::AttributeChanges& changes = request.changes();
  if (HasContentChange(changes)) file_writer_.InvalidateHoleCount(inode->id);
  if (HasContentChange(changes) || changes.has_mtime_ns() || changes.is_mtime_now()) {
    const auto position = file_writer_.GetNextCommitPosition(inode->id);
    TaskScope commit;
    commit.Spawn(file_writer_.CommitWrites(inode->id));
    if (position) {
      // Both requests then share one journal write, as when tar or cp set a new file's times.
      pb::SetAttributesRequest pipelined_request = request;
      *pipelined_request.mutable_required_commit() = *position;
      auto attributes = co_await SendAttributes(inode, std::move(pipelined_request));
      co_await commit.Join();
      if (!HasErrorCode(attributes, ErrorCode::kVersionMismatch)) co_return attributes;
      runtime_.ReachTracePoint("client.setattr_overtook_commit");
    }
    co_await commit.Join();
  }
  co_return co_await SendAttributes(inode, std::move(request));
}

Task<Result<pb::Attributes>> NamespaceWriter::SendAttributes(InodeReference inode,
                                                             pb::SetAttributesRequest request) {
  PendingMutation mutation(cache_, sessions_.GetSession(inode->id));
  mutation.DeclareChangedInode(inode);
  const bool is_allocation = request.changes().has_allocation();
  const auto& method = is_allocation ? metadata_methods::kAllocate
                       : request.changes().has_is_excluded_from_snapshots()
                           ? kSetSnapshotExclusion
                           : metadata_methods::kSetAttributes;
  const auto reply = co_await mutation.Send(method, request);
  // After EOPNOTSUPP, posix_fallocate would write zeros over the writes of other clients.
  if (is_allocation && HasErrorCode(reply, ErrorCode::kUnsupported)) {
    co_return MakeError(ErrorCode::kIo,
                        "fallocate needs the metadata server of shard={} to run 0.3.0 or later",
                        GetShard(inode->id));
  }
  CO_RETURN_IF_ERROR(reply);
  if (inode->attributes.split_count() > 0) {
    // This fails if another client has already removed the directory.
    auto attributes = co_await reader_.GatherAttributes(*inode, Freshness::kExact, GetUid(request));
    if (attributes) co_return attributes;
  }
  co_return co_await reader_.WaitUntilUsable(*inode);
}

Task<Status> NamespaceWriter::SetXattr(pb::SetXattrRequest request) {
  if (request.value().size() > kMaxXattrValueSize) {
    co_return MakeError(ErrorCode::kTooLarge, "attribute value has {} bytes; the limit is {}",
                        request.value().size(), kMaxXattrValueSize);
  }
  const InodeId inode_id{request.inode()};
  PendingMutation mutation(cache_, sessions_.GetSession(inode_id));
  mutation.DeclareChangedInode(cache_.GetInode(inode_id));
  CO_RETURN_IF_ERROR(co_await mutation.Send(metadata_methods::kSetXattr, request));
  co_return {};
}

Task<Result<pb::Attributes>> NamespaceWriter::GetNewAttributes(CachedInode& inode,
                                                               const pb::EntryResponse& response,
                                                               uint32_t uid) {
  if (response.entry().has_state()) co_return co_await reader_.WaitUntilUsable(inode);
  const auto& changed_inodes = response.header().changed_inodes();
  const auto changed =
      std::ranges::find(changed_inodes, ToInteger(inode.id), &pb::Attributes::inode);
  if (changed == changed_inodes.end()) {
    auto attributes = co_await reader_.GetAttributes(inode.id, Freshness::kExact, uid);
    if (!HasErrorCode(attributes, ErrorCode::kStale)) co_return attributes;
    // The mutation succeeded, but another client has already removed the inode.
    pb::Attributes removed;
    removed.set_inode(ToInteger(inode.id));
    removed.set_mode(response.entry().file_type());
    co_return removed;
  }
  inode.UpdateAttributes(*changed);
  co_return co_await reader_.WaitUntilUsable(inode);
}

Result<EntryName> NamespaceWriter::MakeEntryName(uint64_t directory, const std::string& name) {
  RETURN_IF_ERROR(ValidateName(name));
  return EntryName{.directory = cache_.GetPartition(InodeId{directory}, name), .name = name};
}

}  // namespace epochfs
