#include "client/namespace/namespace_writer.h"

#include "protocol/limits.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

GrantKey MakeLookupKey(const EntryName& entry) {
  return {.capability = pb::CAPABILITY_LOOKUP, .inode_id = entry.directory->id, .name = entry.name};
}

}  // namespace

Task<Result<NamespaceWriter::CreatedInode>> NamespaceWriter::Create(pb::CreateRequest request) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, MakeEntryName(request.parent(), request.name()));
  PendingMutation mutation(cache_, sessions_.GetSession(entry.directory->id));
  co_await mutation.LockNames(entry);
  CO_ASSIGN_OR_RETURN(auto reply, co_await mutation.Send(metadata_methods::kCreate, request));
  cache_.ApplyEntryChange(*entry.directory, entry.name, reply.message.entry(), reply.stamp);
  co_return CreatedInode{.inode = cache_.GetInode(InodeId{reply.message.entry().inode()}),
                         .reply = std::move(reply)};
}

Task<Result<pb::Attributes>> NamespaceWriter::MakeNode(pb::CreateRequest request) {
  const ShardId parent_shard = GetShard(InodeId{request.parent()});
  CO_ASSIGN_OR_RETURN(const CreatedInode created, co_await Create(std::move(request)));
  if (GetShard(created.inode->id) != parent_shard) {
    // Only the new directory's own shard can grant CAPABILITY_COMPLETE. This fails if another
    // client has already removed the directory.
    if (co_await reader_.FetchInode(*created.inode, {})) co_return created.inode->attributes;
  }
  co_return co_await GetNewAttributes(*created.inode, created.reply.message);
}

Task<Result<pb::Attributes>> NamespaceWriter::Link(pb::LinkRequest request) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, MakeEntryName(request.parent(), request.name()));
  const InodeReference inode = cache_.GetInode(InodeId{request.inode()});
  PendingMutation mutation(cache_, sessions_.GetSession(entry.directory->id));
  co_await mutation.LockNames(entry);
  mutation.DeclareChangedInode(inode);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await mutation.Send(metadata_methods::kLink, request));
  cache_.ApplyEntryChange(*entry.directory, entry.name, reply.message.entry(), reply.stamp);
  co_return co_await GetNewAttributes(*inode, reply.message);
}

Task<Status> NamespaceWriter::Remove(pb::RemoveRequest request) {
  CO_ASSIGN_OR_RETURN(const EntryName entry, MakeEntryName(request.parent(), request.name()));
  PendingMutation mutation(cache_, sessions_.GetSession(entry.directory->id));
  co_await mutation.LockNames(entry);
  mutation.DeclareRemovedTarget(entry);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await mutation.Send(metadata_methods::kRemove, request));
  cache_.ApplyEntryChange(*entry.directory, entry.name, pb::DirectoryEntry(), reply.stamp);
  co_return {};
}

Task<Status> NamespaceWriter::Rename(pb::RenameRequest request) {
  CO_ASSIGN_OR_RETURN(const EntryName source, MakeEntryName(request.parent(), request.name()));
  CO_ASSIGN_OR_RETURN(const EntryName destination,
                      MakeEntryName(request.new_parent(), request.new_name()));
  const Credentials caller = request.header().credentials();
  CO_ASSIGN_OR_RETURN(const pb::DirectoryEntry moved,
                      co_await SendRename(source, destination, std::move(request)));
  if (S_ISDIR(moved.file_type()))
    co_await MoveEntryLease(caller, source, destination, InodeId{moved.inode()});
  co_return {};
}

Task<Result<pb::DirectoryEntry>> NamespaceWriter::SendRename(const EntryName& source,
                                                             const EntryName& destination,
                                                             pb::RenameRequest request) {
  PendingMutation mutation(cache_, sessions_.GetSession(source.directory->id));
  co_await mutation.LockNames(source, destination);
  mutation.DeclareMovedTarget(source);
  if (!request.is_no_replace()) mutation.DeclareRemovedTarget(destination);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await mutation.Send(metadata_methods::kRename, request));
  if (reply.message.is_unchanged()) co_return pb::DirectoryEntry();
  cache_.ApplyEntryChange(*source.directory, source.name, pb::DirectoryEntry(), reply.stamp);
  cache_.ApplyEntryChange(*destination.directory, destination.name, reply.message.entry(),
                          reply.stamp);
  co_return reply.message.entry();
}

// The kernel moves a cached entry to its new name together with its timeout. Without a grant that
// protects the new name, the rename must outlast that timeout.
Task<> NamespaceWriter::MoveEntryLease(const Credentials& caller, const EntryName& source,
                                       const EntryName& destination, InodeId moved_id) {
  const TimePoint deadline =
      sessions_.GetSession(source.directory->id).releases().GetPostponement(MakeLookupKey(source));
  if (deadline <= runtime_.GetTime()) co_return;
  const auto has_grant = [&] {
    const auto& entries = destination.directory->entries;
    const auto entry = entries.find(destination.name);
    return entry != entries.end() && entry->second.lookup_grant &&
           entry->second.inode_id == moved_id;
  };
  if (!has_grant()) {  // Only the destination's own shard can grant it.
    std::ignore = co_await reader_.Lookup(caller, destination.directory->id, destination.name,
                                          Freshness::kDirectoryPermissions);
  }
  if (has_grant()) {
    sessions_.GetSession(destination.directory->id)
        .releases()
        .Postpone(MakeLookupKey(destination), deadline);
  } else {
    co_await runtime_.Sleep(deadline - runtime_.GetTime());
  }
}

Task<Result<pb::Attributes>> NamespaceWriter::SetAttributes(pb::SetAttributesRequest request) {
  const InodeReference inode = cache_.GetInode(InodeId{request.inode()});
  const Semaphore::Permit permit = co_await inode->write_mutex.Acquire();
  const pb::AttributeChanges& changes = request.changes();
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
  CO_RETURN_IF_ERROR(co_await mutation.Send(metadata_methods::kSetAttributes, request));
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
                                                               const pb::EntryResponse& response) {
  if (response.entry().has_state()) co_return co_await reader_.WaitUntilUsable(inode);
  const auto& changed_inodes = response.header().changed_inodes();
  const auto changed =
      std::ranges::find(changed_inodes, ToInteger(inode.id), &pb::Attributes::inode);
  if (changed == changed_inodes.end()) {
    auto attributes = co_await reader_.GetAttributes(inode.id, Freshness::kExact);
    if (!HasErrorCode(attributes, ErrorCode::kStale)) co_return attributes;
    // The mutation succeeded, but another client has already removed the inode.
    pb::Attributes removed;
    removed.set_inode(ToInteger(inode.id));
    removed.set_mode(response.entry().file_type());
    co_return removed;
  }
  inode.UpdateAttributes(*changed, TimePoint());
  co_return co_await reader_.WaitUntilUsable(inode);
}

Result<EntryName> NamespaceWriter::MakeEntryName(uint64_t parent, const std::string& name) {
  RETURN_IF_ERROR(ValidateName(name));
  return EntryName{.directory = cache_.GetInode(InodeId{parent}), .name = name};
}

}  // namespace epochfs
