#include <fcntl.h>

#include <cstdio>

#include "fuse/operations.h"

namespace epochfs::fuse {
namespace {

void SendEntry(Request& request, fuse_ino_t parent, std::string_view name,
               const fuse_entry_param& entry) {
  MountState& mount = request.mount();
  const InodeId inode{entry.attr.st_ino};
  const bool is_delivered = request.Reply(fuse_reply_entry, &entry);
  if (S_ISREG(entry.attr.st_mode) && entry.ino == ToInteger(inode)) {
    mount.file_attributes.RecordLookup(inode);
    if (!is_delivered) mount.file_attributes.ForgetLookups(inode, 1);
  } else if (S_ISDIR(entry.attr.st_mode) && is_delivered) {
    mount.directory_locations.RecordLookup(inode, {InodeId{parent}, std::string(name)});
  }
}

Status ReplyWithEntry(Request& request, fuse_ino_t parent, std::string_view name,
                      const Result<pb::Attributes>& attributes) {
  if (!attributes) return std::unexpected(attributes.error());
  SendEntry(request, parent, name, MakeEntry(request.mount(), InodeId{parent}, name, *attributes));
  return {};
}

// Starts to remove the kernel's entry for `directory` if it is not in `parent`.
void InvalidateOutdatedLocation(MountState& mount, InodeId directory, InodeId parent) {
  const auto location = mount.directory_locations.FindLocation(directory);
  if (location && location->first != parent) {
    mount.cache_invalidator.StartEntryInvalidation(location->first, location->second);
  }
}

// Returns whether the kernel has `directory` under another name in `parent`.
bool IsRenamedInParent(const MountState& mount, InodeId directory, InodeId parent,
                       std::string_view name) {
  const auto location = mount.directory_locations.FindLocation(directory);
  return location && location->first == parent && location->second != name;
}

Task<> CloseAfterRestartTimeout(MountState& mount, FileHandle file) {
  co_await mount.runtime.Sleep(RestartedCalls::kTimeout);
  std::ignore = mount.client.Close(file);
}

// Keeps a file from deletion for the rest of a restarted call. Returns false if it is deleted.
Task<bool> TryRetainFile(MountState& mount, InodeId inode) {
  const auto file = co_await mount.client.Open(GetRootCredentials(), inode, O_RDONLY);
  if (file) mount.delayed_closes.Spawn(CloseAfterRestartTimeout(mount, file->handle));
  co_return !HasErrorCode(file, ErrorCode::kStale);
}

void ForgetInode(fuse_req_t handle, fuse_ino_t inode, uint64_t lookup_count) {
  GetMountState(handle).directory_locations.ForgetLookups(InodeId{inode}, lookup_count);
  GetMountState(handle).file_attributes.ForgetLookups(InodeId{inode}, lookup_count);
  fuse_reply_none(handle);
}

Task<Status> LookUpName(Request& request, fuse_ino_t parent, std::string name) {
  MountState& mount = request.mount();
  RecordLookupDuringListing(request, InodeId{parent});
  const auto look_up = [&] {
    return mount.client.Lookup(request.caller(), InodeId{parent}, name,
                               Freshness::kRecentDirectoryTimes);
  };
  const bool is_restarted =
      mount.restarted_calls.IsRestarted(request.thread_id(), mount.runtime.GetTime());
  auto attributes = co_await look_up();
  while (is_restarted && attributes && S_ISREG(attributes->mode()) &&
         !co_await TryRetainFile(mount, InodeId{attributes->inode()})) {
    attributes = co_await look_up();
  }
  if (attributes && S_ISDIR(attributes->mode())) {
    InvalidateOutdatedLocation(mount, InodeId{attributes->inode()}, InodeId{parent});
    if (mount.cache_invalidator.has_entry_invalidations()) {
      co_await mount.cache_invalidator.WaitForEntryInvalidations();
      attributes = co_await look_up();  // The reply's lease needs a current result.
    }
  }
  // A deleted directory is empty.
  if (HasErrorCode(attributes, ErrorCode::kStale)) attributes.error().code = ErrorCode::kNotFound;
  LookupHistory& history = request.lookup_history();
  history.BeginLookup(InodeId{parent}, name);
  std::optional<fuse_ino_t> node_id;
  if (attributes && !S_ISDIR(attributes->mode())) {
    node_id = history.ChooseNodeId(InodeId{attributes->inode()});
  } else if (attributes) {
    // The history lacks a rename's source if the kernel had it cached, which a restart rules out.
    const InodeId directory{attributes->inode()};
    if (!history.TryRecordDirectory(directory) ||
        (!is_restarted && IsRenamedInParent(mount, directory, InodeId{parent}, name))) {
      // Only a rename needs the restart, and mkdir, mknod, link and symlink would fail instead.
      if (co_await IsInRenameCall(mount.runtime, request.thread_id())) {
        co_return MakeError(ErrorCode::kStale, "inode={} has moved to name={}", directory, name);
      }
    }
  }
  mount.lookup_histories.StoreHistory(request.thread_id(), history);
  CO_RETURN_IF_ERROR(attributes);
  fuse_entry_param entry = MakeEntry(mount, InodeId{parent}, name, *attributes);
  entry.ino = node_id.value_or(entry.ino);
  if (S_ISREG(attributes->mode()) && entry.ino == attributes->inode() &&
      co_await mount.file_attributes.PrepareReply(*attributes,
                                                  mount.client.HasReadGrant(*attributes))) {
    entry.attr_timeout = ToSeconds(FileAttributeCache::kTimeout);
  }
  SendEntry(request, parent, name, entry);
  co_return {};
}

Task<Status> MakeNode(Request& request, fuse_ino_t parent, std::string name, mode_t mode,
                      dev_t device) {
  const auto attributes =
      co_await request.client().MakeNode(request.caller(), InodeId{parent}, name, mode, device);
  co_return ReplyWithEntry(request, parent, name, attributes);
}

Task<Status> MakeDirectory(Request& request, fuse_ino_t parent, std::string name, mode_t mode) {
  return MakeNode(request, parent, std::move(name), mode | S_IFDIR, /*device=*/0);
}

Task<Status> MakeSymlink(Request& request, std::string target, fuse_ino_t parent,
                         std::string name) {
  const auto attributes =
      co_await request.client().MakeSymlink(request.caller(), InodeId{parent}, name, target);
  co_return ReplyWithEntry(request, parent, name, attributes);
}

Task<Status> ReadSymlink(Request& request, fuse_ino_t inode) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await request.client().ReadSymlink(InodeId{inode}));
  request.Reply(fuse_reply_readlink, target.c_str());
  co_return {};
}

Task<Status> MakeLink(Request& request, fuse_ino_t inode, fuse_ino_t parent, std::string name) {
  const auto attributes =
      co_await request.client().Link(request.caller(), InodeId{inode}, InodeId{parent}, name);
  co_return ReplyWithEntry(request, parent, name, attributes);
}

Task<Status> RemoveLink(Request& request, fuse_ino_t parent, std::string name) {
  co_return co_await request.client().Unlink(request.caller(), InodeId{parent}, name);
}

Task<Status> RemoveDirectory(Request& request, fuse_ino_t parent, std::string name) {
  co_return co_await request.client().RemoveDirectory(request.caller(), InodeId{parent}, name);
}

Task<Status> RenameEntry(Request& request, fuse_ino_t parent, std::string name,
                         fuse_ino_t new_parent, std::string new_name, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    co_return MakeError(ErrorCode::kInvalidArgument, "unsupported rename flags={:#x}", flags);
  }
  CO_RETURN_IF_ERROR(co_await request.client().Rename(request.caller(), InodeId{parent}, name,
                                                      InodeId{new_parent}, new_name, flags != 0));
  request.mount().directory_locations.RecordRename({InodeId{parent}, std::move(name)},
                                                   {InodeId{new_parent}, std::move(new_name)});
  co_return {};
}

}  // namespace

fuse_entry_param MakeEntry(MountState& mount, InodeId parent, std::string_view name,
                           const pb::Attributes& attributes) {
  mount.reported_attributes.Record(attributes);
  return {.ino = attributes.inode(),
          .attr = ToStat(attributes),
          .attr_timeout = ToSeconds(mount.client.LeaseAttributes(attributes)),
          .entry_timeout = ToSeconds(mount.client.LeaseEntry(parent, name, attributes))};
}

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
