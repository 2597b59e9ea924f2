#include <fcntl.h>

#include <cstdio>

#include "fuse/names/deferred_rename.h"
#include "fuse/names/rename_lookups.h"
#include "fuse/names/restarted_create.h"
#include "fuse/ops/operations.h"
#include "fuse/ops/replies.h"
#include "fuse/ops/snapshot_operations.h"

namespace epochfs::fuse {
namespace {

Task<> CloseAfterRestartTimeout(MountState& mount, FileHandle file) {
  co_await mount.runtime.Sleep(ThreadRecord::kRestartTimeout);
  std::ignore = mount.client.Close(file);
}

// Keeps a file from deletion for the rest of a restarted call. Returns false if it is deleted.
Task<bool> TryRetainFile(MountState& mount, InodeId inode) {
  const auto file = co_await mount.client.Open(GetRootCredentials(), inode, O_RDONLY);
  if (file) mount.delayed_closes.Spawn(CloseAfterRestartTimeout(mount, file->handle));
  co_return !HasErrorCode(file, ErrorCode::kStale);
}

void ForgetInode(fuse_req_t handle, fuse_ino_t inode, uint64_t lookup_count) {
  GetMountState(handle).directory_nodes.ForgetLookups(inode, lookup_count);
  fuse_reply_none(handle);
}

// Repeats the lookup until the kernel can use its result for the rest of the call.
Task<Result<pb::Attributes>> FindUsableEntry(Request& request, KernelNode parent,
                                             const std::string& name) {
  MountState& mount = request.mount();
  const auto look_up = [&] {
    return mount.client.Lookup(request.caller(), parent.inode(), name,
                               Freshness::kDirectoryPermissions);
  };
  const bool is_restarted = request.IsRestarted();
  bool has_confirmed_owner = false;
  auto attributes = co_await look_up();
  while (attributes) {
    const InodeId inode{attributes->inode()};
    if (request.lookup_history().is_destination() &&
        co_await ShouldHideDestination(request, mount.client, mount.reported_attributes,
                                       mount.directory_nodes, inode)) {
      // With cached directories, this may be a lookup of the source or of an ancestor. The kernel
      // caches none in a restarted call.
      const LookupHistory& history = request.lookup_history();
      if (!mount.directory_timeouts.is_enabled() ||
          (history.previous().follows_restart && history.last().follows_restart))
        co_return MakeError(ErrorCode::kNotFound, "name={:?} may be newer than the call", name);
      if (!history.last().follows_restart)
        co_return MakeError(ErrorCode::kStale, "name={:?} may be a new target", name);
    }
    bool exists = true;
    if (S_ISLNK(attributes->mode())) exists = co_await TryRetainSymlink(mount, inode);
    if (is_restarted && S_ISREG(attributes->mode())) exists = co_await TryRetainFile(mount, inode);
    if (S_ISDIR(attributes->mode())) break;
    const KernelNode file = mount.file_nodes.GetNode(inode);
    // One wait is enough: a later change of the owner is concurrent with the call.
    if (exists && !has_confirmed_owner && co_await ConfirmOwner(request, file, *attributes)) {
      has_confirmed_owner = true;
    } else if (exists) {
      // A reply that raises the cached size later zeroes the last page after it, even newer bytes.
      if (mount.page_cache.MayHaveVisiblePages(inode))
        co_await mount.kernel_sizes.FollowGrowth(file, attributes->size(),
                                                 /*should_drop_pages=*/true);
      if (mount.kernel_link_counts.TryPrepareReply(request.thread_id(), *attributes)) break;
      co_await mount.runtime.Sleep(KernelLinkCounts::kReplyRetryInterval);
    }
    attributes = co_await look_up();
  }
  // A deleted directory is empty.
  if (HasErrorCode(attributes, ErrorCode::kStale)) attributes.error().code = ErrorCode::kNotFound;
  co_return attributes;
}

Task<Status> LookUpName(Request& request, KernelNode parent, std::string name) {
  MountState& mount = request.mount();
  const auto send_moved_entry = [&](KernelNode node, const pb::Attributes& attributes) {
    const fuse_entry_param entry{.ino = node.id, .attr = ToStat(attributes)};
    mount.directory_timeouts.RecordMove(mount.directory_nodes.GetLocation(node), {parent.id, name});
    GetPermissions(mount, node)->Record(attributes);
    return request.Reply(fuse_reply_entry, &entry);
  };
  if (mount.directory_mover.has_moves() &&
      co_await mount.directory_mover.TryReplyToLookup(request, parent, name, send_moved_entry)) {
    co_return {};
  }
  const RenameBarrier::Guard running_lookup =
      mount.rename_barrier.BeginLookup(request.shared_thread(), {parent.id, name});
  request.KeepAdmission();
  RecordLookupDuringListing(request, parent.inode());
  request.lookup_history().BeginLookup(parent, name, mount.reported_attributes.sequence(),
                                       request.IsRestarted());
  auto attributes = co_await FindUsableEntry(request, parent, name);
  const std::vector<LookupHistory::Lookup> cached_sources =
      co_await mount.directory_timeouts.FindRenameSources(
          request, /*has_found_file=*/attributes && !S_ISDIR(attributes->mode()));
  if (!cached_sources.empty()) {
    request.lookup_history().RestoreSource(cached_sources.front());
    if (attributes) attributes = co_await FindUsableEntry(request, parent, name);
  }
  if (name == kSnapshotListName && HasErrorCode(attributes, ErrorCode::kNotFound)) {
    CO_ASSIGN_OR_RETURN(const bool has_replied, co_await TryReplyWithSnapshotList(request, parent));
    if (has_replied) co_return {};
  }
  if (request.thread().create_conflict)
    co_await ApplyCreateConflict(request, parent.inode(), name, attributes);
  const KernelNode file =
      co_await RecordLookupResult(request, mount.client, mount.file_nodes, attributes);
  const LookupHistory& history = request.lookup_history();
  for (const LookupHistory::Lookup& source :
       cached_sources.empty() ? std::span(&history.previous(), history.is_destination() ? 1 : 0)
                              : std::span(cached_sources)) {
    CO_RETURN_IF_ERROR(co_await mount.directory_mover.CheckRenameAncestors(
        request, {source.parent_node_id, source.name}, {parent.id, name}));
  }
  RenameBarrier::Guard barrier;
  if (HasErrorCode(attributes, ErrorCode::kNotFound)) {
    barrier = co_await mount.create_barrier.PrepareNegativeReply(request, parent, name);
    // A create or a rename would end the row at once.
    if (barrier.use_count() == 0 && !history.is_destination())
      PublishMissingName(mount, parent, name);
  }
  // DirectoryTimeouts infers from /proc that a thread has the reply for a directory.
  if (file.id != 0 || !attributes) request.AllowThreadedReply();
  if (file.id == 0) co_return ReplyWithEntry(request, parent, name, attributes);
  const fuse_entry_param entry = RecordFileEntry(request, {parent.id, name}, file, *attributes);
  if (PublishAttributes(mount, file, *attributes)) PublishEntry(mount, parent, name, file);
  request.Reply(fuse_reply_entry, &entry);
  co_return {};
}

Task<Status> MakeNode(Request& request, KernelNode parent, std::string name, mode_t mode,
                      dev_t device) {
  request.BeginDirectoryChange(parent);
  if ((mode & S_ISGID) != 0) request.RefreshCaller();  // Only a member of the group keeps the bit.
  const auto attributes =
      co_await request.client().MakeNode(request.caller(), parent.inode(), name, mode, device);
  co_return ReplyWithEntry(request, parent, name, attributes);
}

Task<Status> MakeDirectory(Request& request, KernelNode parent, std::string name, mode_t mode) {
  return MakeNode(request, parent, std::move(name), mode | S_IFDIR, /*device=*/0);
}

Task<Status> MakeSymlink(Request& request, std::string target, KernelNode parent,
                         std::string name) {
  request.BeginDirectoryChange(parent);
  const auto attributes =
      co_await request.client().MakeSymlink(request.caller(), parent.inode(), name, target);
  co_return ReplyWithEntry(request, parent, name, attributes);
}

Task<Status> ReadSymlink(Request& request, fuse_ino_t inode) {
  auto target = request.mount().reported_attributes.FindSymlinkTarget(InodeId{inode});
  if (!target) {
    CO_ASSIGN_OR_RETURN(
        target, co_await request.client().ReadSymlink(InodeId{inode}, request.caller().uid()));
  }
  request.Reply(fuse_reply_readlink, target->c_str());
  co_return {};
}

Task<Status> MakeLink(Request& request, KernelNode node, KernelNode parent, std::string name) {
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  request.BeginDirectoryChange(parent);
  const auto attributes =
      co_await request.client().Link(request.caller(), node.inode(), parent.inode(), name);
  if (attributes)
    co_await request.mount().kernel_sizes.PrepareChangeReply(node, attributes->size());
  request.mount().kernel_sizes.RecordChangingThread(node, request.thread_id());
  const bool is_applied = !request.is_answered();
  CO_RETURN_IF_ERROR(ReplyWithEntry(request, parent, name, attributes));
  if (is_applied)
    request.mount().reported_attributes.SetMinLinkCount(node.inode(), attributes->link_count());
  co_return {};
}

// `file` is 0 if the request has removed no file's name.
Task<bool> PrepareRemovalReply(Request& request, KernelNode file) {
  if (file.id == 0) co_return true;
  co_return co_await request.mount().kernel_link_counts.PrepareRemovalReply(request.thread_id(),
                                                                            file);
}

Task<Status> RemoveLink(Request& request, KernelNode parent, std::string name) {
  request.BeginDirectoryChange(parent, /*is_removal=*/true);
  const KernelNode file = request.thread().found_file;
  CO_RETURN_IF_ERROR(co_await request.client().Unlink(request.caller(), parent.inode(), name));
  if (co_await PrepareRemovalReply(request, file)) request.AllowThreadedReply();
  request.mount().kernel_link_counts.RecordRemovalReply(file);
  co_return {};
}

// Runs `remove`, which removes `target` or replaces it with `source`, and replies if that succeeds.
// The kernel then treats the directory that it had at `target` as deleted. If another client has
// moved that one meanwhile, the call must restart, or its users would see it empty. The second
// attempt has a private node, so it needs no check.
Task<Status> RunRemoval(Request& request, std::optional<DirectoryNodes::Location> source,
                        DirectoryNodes::Location target,
                        absl::FunctionRef<Task<Status>(InodeId expected_inode)> remove) {
  request.BeginDirectoryChange(source.value_or(target).first, /*is_removal=*/!source);
  DirectoryNodes& nodes = request.mount().directory_nodes;
  ThreadRecord& thread = request.thread();
  const auto* const deferred_target =
      thread.FindDeferredTarget(KernelNode(target.first).inode(), target.second);
  const bool is_restarted = thread.IsRestartedRemoval(target.second) ||
                            (deferred_target != nullptr && deferred_target->has_private_node);
  // The kernel then moves a node that no other lookup gets, instead of the indexed one.
  const bool is_source_private = source && thread.IsRestartedRemoval(source->second);
  thread.FinishRestartedCall();
  thread.has_looked_up_destination = false;
  const KernelNode target_file = thread.found_file;
  // Read first, because a concurrent lookup can already show the result of this request.
  const std::optional<KernelNode> source_node =
      source && !is_source_private ? nodes.FindNode(*source) : std::nullopt;
  const KernelNode target_node = nodes.FindNode(target).value_or(0);
  // With two nodes of the parent, the kernel does not recognize a rename to the same name.
  const bool is_same_name = source && source->second == target.second &&
                            KernelNode(source->first).inode() == KernelNode(target.first).inode();
  if (!is_restarted && is_same_name && target_node.id != 0) {
    thread.RecordRemoval(target.second);
    co_return MakeError(ErrorCode::kStale, "name={:?} is renamed to itself", target.second);
  }
  DirectoryTimeouts& timeouts = request.mount().directory_timeouts;
  timeouts.BeginRemoval(target);
  if (source) timeouts.BeginRemoval(*source);
  const std::shared_ptr<void> move = source ? timeouts.BeginMove(*source, target) : nullptr;
  Task<Status> removal = remove(is_restarted ? InodeId{} : target_node.inode());
  Status status;
  RenameBarrier::Guard barrier;
  const bool is_contended_rename =
      source && request.mount().directory_gate.IsContended(KernelNode(source->first).inode());
  if ((source_node || is_contended_rename) && target_file.id == 0) {
    RenameBarrier& rename_barrier = request.mount().rename_barrier;
    const auto guard =
        co_await (source_node ? rename_barrier.RunRename(request.shared_thread(), {*source},
                                                         std::move(removal))
                              : rename_barrier.RunContendedRename(request.shared_thread(), *source,
                                                                  std::move(removal)));
    if (!guard) status = std::unexpected(guard.error());
    barrier = guard.value_or(nullptr);
  } else {
    status = co_await std::move(removal);
  }
  if (status) {
    // This comes first, because the barrier would block its open of the root.
    co_await PrepareRemovalReply(request, target_file);
    if (source && barrier.use_count() == 0) {
      barrier = co_await request.mount().rename_barrier.PrepareRenameReply(request.shared_thread(),
                                                                           *source);
    }
    request.mount().kernel_link_counts.RecordRemovalReply(target_file);
    if (source) timeouts.RecordMove(*source, target);
  }
  if (status && request.Reply(fuse_reply_err, 0)) {
    timeouts.EndRemoval(request, target);
    if (source) timeouts.EndRemoval(request, *source);
    if (!is_same_name) nodes.RemoveLocation(target);
    if (source_node) nodes.MoveNode(*source_node, target);
  }
  // A deferred rename has a DeferredTarget instead, which spares a source of the same name.
  if (HasErrorCode(status, ErrorCode::kStale) && !is_restarted && !thread.deferred_rename)
    thread.RecordRemoval(target.second);
  co_return status;
}

Task<Status> RemoveDirectory(Request& request, KernelNode parent, std::string name) {
  co_return co_await RunRemoval(request, std::nullopt, {parent.id, name},
                                [&](InodeId expected_inode) {
                                  return request.client().RemoveDirectory(
                                      request.caller(), parent.inode(), name, expected_inode);
                                });
}

// The kernel swaps its two entries, even outdated ones, which their next lookups then correct.
Task<Status> ExchangeEntries(Request& request, DirectoryNodes::Location first,
                             DirectoryNodes::Location second) {
  const InodeId parent = KernelNode(first.first).inode();
  request.BeginDirectoryChange(first.first);
  ThreadRecord& thread = request.thread();
  const bool may_restart = !thread.MayBeRestarted();
  thread.FinishRestartedCall();
  thread.has_looked_up_destination = false;
  DirectoryNodes& nodes = request.mount().directory_nodes;
  // Read first, because a concurrent lookup can already show the result of this request.
  const std::optional<KernelNode> first_node = nodes.FindNode(first);
  const std::optional<KernelNode> second_node = nodes.FindNode(second);
  DirectoryTimeouts& timeouts = request.mount().directory_timeouts;
  timeouts.BeginRemoval(first);
  timeouts.BeginRemoval(second);
  const std::array moves = {timeouts.BeginMove(first, second), timeouts.BeginMove(second, first)};
  const auto exchange = [&](bool is_deferrable) {
    return request.client().Exchange(request.caller(), parent, first.second,
                                     KernelNode(second.first).inode(), second.second,
                                     is_deferrable);
  };
  const Result<RenameBarrier::Guard> barrier = co_await request.mount().rename_barrier.RunRename(
      request.shared_thread(), {first, second},
      RenameOrDefer(request,
                    {parent, first.second, KernelNode(second.first).inode(), second.second,
                     /*is_exchange=*/true},
                    may_restart, exchange));
  CO_RETURN_IF_ERROR(barrier);
  timeouts.RecordExchange(first, second);
  if (!request.Reply(fuse_reply_err, 0)) co_return {};
  timeouts.EndRemoval(request, first);
  timeouts.EndRemoval(request, second);
  nodes.RemoveLocation(first);
  nodes.RemoveLocation(second);
  if (first_node) nodes.MoveNode(*first_node, second);
  if (second_node) nodes.MoveNode(*second_node, first);
  co_return {};
}

Task<Status> RenameEntry(Request& request, KernelNode parent, std::string name,
                         KernelNode new_parent, std::string new_name, unsigned flags) {
  if (flags == RENAME_EXCHANGE)
    co_return co_await ExchangeEntries(request, {parent.id, name}, {new_parent.id, new_name});
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return MakeError(ErrorCode::kInvalidArgument, "unsupported rename flags={:#x}", flags);
  }
  // The rename of a file within its directory locks only that directory, like any other change.
  // One that replaces a directory may need its only restart for RunRemoval.
  const DirectoryNodes& nodes = request.mount().directory_nodes;
  const bool is_directory = nodes.FindNode({parent.id, name}).has_value();
  const bool may_defer = !request.thread().MayBeRestarted() &&
                         (parent.id != new_parent.id || is_directory) &&
                         !nodes.FindNode({new_parent.id, new_name});
  const auto rename = [&](InodeId expected_inode) -> Task<Status> {
    ThreadRecord::DeferredRename names{parent.inode(), name, new_parent.inode(), new_name};
    co_return co_await RenameOrDefer(request, std::move(names), may_defer, [&](bool is_deferrable) {
      return request.client().Rename(request.caller(), parent.inode(), name, new_parent.inode(),
                                     new_name, flags != 0, expected_inode, is_deferrable);
    });
  };
  Status status =
      co_await RunRemoval(request, std::pair(parent.id, name), {new_parent.id, new_name}, rename);
  if (request.thread().deferred_rename && is_directory && flags == 0) {
    request.thread().deferred_target =
        std::make_unique<ThreadRecord::DeferredTarget>(new_parent.inode(), new_name);
  }
  co_return status;
}

}  // namespace

void BindNameOperations(fuse_lowlevel_ops& operations) {
  operations.forget = ForgetInode;
  BindHandler<LookUpName>(operations.lookup, "lookup");
  BindHandler<MakeNode>(operations.mknod, "mknod");
  BindHandler<MakeDirectory>(operations.mkdir, "mkdir");
  BindHandler<MakeSymlink>(operations.symlink, "symlink");
  BindHandler<ReadSymlink>(operations.readlink, "readlink");
  BindHandler<MakeLink>(operations.link, "link");
  BindHandler<RemoveLink>(operations.unlink, "unlink");
  BindHandler<RemoveDirectory>(operations.rmdir, "rmdir");
  BindHandler<RenameEntry>(operations.rename, "rename");
}

}  // namespace epochfs::fuse
