#include <linux/xattr.h>
#include <sys/syscall.h>

#include "fuse/cache/end_of_file_calls.h"
#include "fuse/caller/path_calls.h"
#include "fuse/names/deferred_rename.h"
#include "fuse/names/restarted_change.h"
#include "fuse/ops/entry_replies.h"
#include "fuse/ops/operations.h"
#include "protocol/acl.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

// The C library sizes the buffer of readdir by st_blksize, and each read takes the lock.
constexpr blksize_t kContendedDirectoryIoSize = 512 * kKiB;
// After this time, a stat whose path is still unread also fetches the directory's times. A mount
// that only lacks CPU time must not reach it, or it would add requests when it is overloaded.
constexpr Duration kTimesFetchDelay = 200ms;

// Call after KernelSizes::PrepareAttributesReply. Returns false if the kernel no longer waits.
bool SendAttributes(Request& request, KernelNode node, const pb::Attributes& attributes) {
  request.mount().reported_attributes.Record(attributes);
  struct stat values = ToStat(attributes);
  if (request.mount().directory_gate.IsContended(node.inode()))
    values.st_blksize = kContendedDirectoryIoSize;
  if (request.is_mutation() && !request.is_answered())
    request.mount().kernel_sizes.RecordChangingThread(node, request.thread_id());
  const Duration timeout =
      request.is_mutation() ? 0s : PublishGetattrReply(request, node, attributes);
  return request.Reply(fuse_reply_attr, &values, ToSeconds(timeout));
}

Task<bool> ReplyWithAttributes(Request& request, KernelNode node,
                               const pb::Attributes& attributes) {
  co_await request.mount().kernel_sizes.PrepareAttributesReply(request, node, attributes.size());
  co_return SendAttributes(request, node, attributes);
}

// lseek returns the cached size, which an eviction during any earlier wait has made wrong.
Task<Status> ReplyToGetattr(Request& request, KernelNode node, const pb::Attributes& attributes,
                            std::optional<FileHandle> seeking_file) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  co_await kernel_sizes.PrepareAttributesReply(request, node, attributes.size());
  if (seeking_file) {
    CO_RETURN_IF_ERROR(request.client().GetInodeId(*seeking_file));
    kernel_sizes.RecordSeekingThread(node, request.thread_id());
  }
  SendAttributes(request, node, attributes);
  co_return {};
}

// Runs before the attributes of a directory are read, and returns the freshness that they need.
// Each path walk sends this request for a permission check, which needs no times.
Task<Freshness> PrepareDirectoryReply(Request& request, KernelNode node) {
  const InodeId directory = node.inode();
  MountState& mount = request.mount();
  const bool is_gated = !request.KeepAdmission() && mount.directory_gate.IsContended(directory);
  if (!is_gated && mount.client.HasTimesGrants(directory)) co_return Freshness::kExact;
  if (!is_gated)
    mount.client.RecordTimesMisses(directory, 1 + mount.reply_table.TakeInexactHitCount(directory));
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, directory);
  if (is_gated) co_await PrepareLockedCall(request, directory, call);
  if (IsPermissionCheck(call)) co_return Freshness::kDirectoryPermissions;
  const auto fetch_times = [&]() -> Task<> {
    co_await mount.runtime.Sleep(kTimesFetchDelay);
    std::ignore =
        co_await mount.client.GetAttributes(directory, Freshness::kExact, request.caller().uid());
  };
  const std::optional<bool> is_descendant =
      co_await RunUntil(IsStatOfDescendant(request, node, call), fetch_times());
  co_return is_descendant.value_or(false) ? Freshness::kDirectoryPermissions : Freshness::kExact;
}

Task<Result<pb::Attributes>> ReadAttributes(Request& request, KernelNode node,
                                            std::optional<FileHandle> file) {
  MountState& mount = request.mount();
  const InodeId inode = node.inode();
  Freshness freshness = Freshness::kExact;
  const bool is_directory = mount.directory_nodes.IsDirectory(inode);
  if (is_directory) {
    co_await mount.directory_mover.MoveOutdatedAncestor(request);
    freshness = co_await PrepareDirectoryReply(request, node);
  }
  const auto get_attributes = [&] {
    return file ? mount.client.GetOpenFileAttributes(*file)
                : mount.client.GetAttributes(inode, freshness, request.caller().uid());
  };
  auto attributes = co_await get_attributes();
  if (attributes && mount.directory_nodes.FindOutdatedParent(node, InodeId{attributes->parent()})) {
    co_await mount.directory_mover.MoveEntry(request, node, InodeId{attributes->parent()});
    attributes = co_await get_attributes();
    if (request.thread().trace.former_parent.node_id != 0)
      mount.directory_timeouts.SuspendAllTimeouts();
  }
  while (attributes &&
         !mount.kernel_link_counts.TryPrepareReply(request.thread_id(), *attributes)) {
    co_await mount.runtime.Sleep(KernelLinkCounts::kReplyRetryInterval);
    attributes = co_await get_attributes();
  }
  if (is_directory) {
    co_await mount.directory_timeouts.WaitForOutdatedEntries(node);
    co_await mount.create_barrier.PrepareDirectoryReply(request, node);
  }
  co_return attributes;
}

// lseek returns the cached size even if the kernel ignores the reply, and no notification lowers
// it.
Task<> PrepareSeekReply(Request& request, KernelNode node, uint64_t size) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  co_await kernel_sizes.PrepareSeekReply(node, size);
  if (!kernel_sizes.MayExceedSize(node, size)) co_return;
  const Result<SystemCall> call = co_await ReadSystemCall(request, node.inode());
  if (call && call->number == SYS_lseek) {
    co_await kernel_sizes.RefreshSize(
        node,
        fmt::format("/proc/{}/fd/{}", request.thread_id(), static_cast<int>(call->arguments[0])),
        kWorkerDeadlockTimeout);
  } else if (call && !call->has_number()) {
    co_await kernel_sizes.RefreshSize(node, /*path=*/"", kRootLockTimeout);
  }
}

// The kernel ignores every other reply for an evicted node; see KernelSizes::kEvictedSize.
Task<bool> TryReplyToEvictedPermissionCheck(Request& request, KernelNode node,
                                            const pb::Attributes& attributes) {
  const FileNodes& file_nodes = request.mount().file_nodes;
  if (file_nodes.CheckNotEvicted(node)) co_return false;
  const Result<SystemCall> call = co_await ReadSystemCall(request, node.inode());
  if (!call || !IsPermissionCheck(*call)) co_return false;
  co_await request.mount().kernel_sizes.WaitForSeekingThread(node);
  if (file_nodes.CheckNotEvicted(node)) co_return false;
  struct stat values = ToStat(attributes);
  if (request.mount().kernel_sizes.NeedsEvictedSize(node))
    values.st_size = KernelSizes::kEvictedSize;
  request.Reply(fuse_reply_attr, &values, /*attr_timeout=*/0.0);
  co_return true;
}

Task<Status> ReplyWithCurrentAttributes(Request& request, KernelNode node,
                                        std::optional<FileHandle> seeking_file) {
  const auto attributes = co_await ReadAttributes(request, node, seeking_file);
  if (attributes && co_await TryReplyToEvictedPermissionCheck(request, node, *attributes))
    co_return {};
  if (attributes) {
    co_await (seeking_file
                  ? PrepareSeekReply(request, node, attributes->size())
                  : request.mount().kernel_sizes.PrepareStatReply(node, attributes->size()));
    co_return co_await ReplyToGetattr(request, node, *attributes, seeking_file);
  }
  // An eviction deletes the unlinked files, whose last reported size may be outdated.
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  auto last_attributes = request.mount().reported_attributes.Find(node.inode());
  // Another client may have changed a regular file since. A call by path restarts, and its lookup
  // then retains the file.
  if (attributes.error().code != ErrorCode::kStale || !last_attributes ||
      S_ISREG(last_attributes->mode())) {
    co_return std::unexpected(attributes.error());
  }
  last_attributes->set_link_count(0);
  co_return co_await ReplyToGetattr(request, node, *last_attributes, seeking_file);
}

Task<Status> GetAttributes(Request& request, KernelNode node, fuse_file_info* file_info) {
  if (request.thread().deferred_rename_parent)
    co_await WaitForDeferredRename(request, request.client());
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  std::optional<FileHandle> seeking_file;
  if (file_info == nullptr) {  // stat sends no handle.
    request.AllowThreadedReply();
  } else {
    CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
    seeking_file = FileHandle{file_info->fh};
  }
  co_return co_await ReplyWithCurrentAttributes(request, node, seeking_file);
}

// Before fallocate and copy_file_range, the kernel clears the setuid and setgid bits with the
// writer's credentials. It never forwards a chmod by a user who does not own the file.
bool IsSetIdRemovalByWriter(const Request& request, InodeId inode,
                            const pb::AttributeChanges& changes) {
  const ReportedAttributes& reported_attributes = request.mount().reported_attributes;
  if (!changes.has_mode() || changes.has_size() || changes.has_uid() || changes.has_gid() ||
      !reported_attributes.HasSetIdBits(inode)) {
    return false;
  }
  const std::optional<pb::Attributes> attributes = reported_attributes.Find(inode);
  return attributes && request.caller().uid() != 0 && request.caller().uid() != attributes->uid() &&
         changes.mode() == (attributes->mode() & ALLPERMS & ~GetSetIdBits(attributes->mode()));
}

Task<Status> ClearSetIdBits(Client& client, InodeId inode) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client.GetAttributes(inode));
  const uint32_t set_id_bits = GetSetIdBits(attributes.mode());
  if (set_id_bits == 0) co_return {};
  pb::AttributeChanges changes;
  changes.set_mode(attributes.mode() & ALLPERMS & ~set_id_bits);
  CO_RETURN_IF_ERROR(co_await client.SetAttributes(GetRootCredentials(), inode, changes));
  co_return {};
}

// The request for O_TRUNC has no handle either, but the feed needs one to report the close. The
// kernel has checked the write permission.
Task<Result<pb::Attributes>> TruncateByPath(Request& request, InodeId inode,
                                            const pb::AttributeChanges& changes) {
  if (const std::optional<FileHandle> file = request.mount().file_nodes.FindWritableHandle(inode)) {
    auto attributes =
        co_await request.client().SetAttributes(request.caller(), inode, changes, file);
    if (!HasErrorCode(attributes, ErrorCode::kBadDescriptor)) co_return attributes;
  }
  co_return co_await request.client().SetAttributes(request.caller(), inode, changes);
}

Task<Status> TruncateFile(Request& request, KernelNode node, const pb::AttributeChanges& changes,
                          std::optional<FileHandle> file) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  PageCache& page_cache = request.mount().page_cache;
  CO_ASSIGN_OR_RETURN(PageCache::Guard change,
                      co_await page_cache.BeginTruncation(node.inode(), changes.size()));
  kernel_sizes.BeginTruncation(node);
  const auto attributes = co_await (file ? TruncateOpenFile(request, *file, node, changes)
                                         : TruncateByPath(request, node.inode(), changes));
  if (attributes) page_cache.watch().RecordTruncation(node.inode(), changes.size());
  change.reset();  // The notifications below can block on a held read.
  request.SetAbandonmentHandler([] { return false; });  // The rest waits for no server.
  co_await kernel_sizes.EndTruncation(node);
  CO_RETURN_IF_ERROR(attributes);
  co_await kernel_sizes.PrepareChangeReply(node, attributes->size());
  if (co_await ReplyWithAttributes(request, node, *attributes)) {
    kernel_sizes.RecordTruncation(node, attributes->size());
  } else if (request.mount().file_nodes.IsOpen(node.inode())) {
    co_await request.mount().kernel_cache_updater.RefreshOpenFile(node);
  }
  co_return {};
}

// A shard keeps only a regular file after its last name. The attributes of any other type remain in
// this mount, and the kernel has checked the caller's rights. A call by path restarts instead.
Task<Result<pb::Attributes>> ChangeAttributes(Request& request, InodeId inode,
                                              const pb::AttributeChanges& changes) {
  MountState& mount = request.mount();
  auto result = co_await mount.client.SetAttributes(request.caller(), inode, changes);
  if (!HasErrorCode(result, ErrorCode::kStale)) co_return result;
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, inode);
  if (!IsChangeByDescriptor(call)) {
    CO_RETURN_IF_ERROR(co_await CheckNameOfDeletedInode(request, mount.client, inode, call));
    co_return result;
  }
  std::optional<pb::Attributes> attributes = mount.reported_attributes.Find(inode);
  if (!attributes || S_ISREG(attributes->mode())) co_return result;
  ApplyAttributeChanges(request.caller(), changes,
                        std::max(mount.runtime.GetWallTimeNs(), attributes->ctime_ns() + 1),
                        *attributes);
  attributes->set_link_count(0);
  co_return *attributes;
}

Task<Status> SetAttributes(Request& request, KernelNode node, struct stat* values, int field_mask,
                           fuse_file_info* file_info) {
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  pb::AttributeChanges changes = ToAttributeChanges(*values, field_mask);
  MountState& mount = request.mount();
  request.RefreshCaller();
  mount.kernel_sizes.RecordLockAcquisition(node);
  if (IsSetIdRemovalByWriter(request, node.inode(), changes)) {
    CO_RETURN_IF_ERROR(co_await ClearSetIdBits(mount.client, node.inode()));
    co_return co_await ReplyWithCurrentAttributes(request, node, /*seeking_file=*/std::nullopt);
  }
  if (changes.has_size()) {
    // A mode here only removes set-ID bits. The shard does that too, without needing owner rights.
    if (request.caller().uid() != 0) changes.clear_mode();
    std::optional<FileHandle> file;
    if (file_info != nullptr) file = FileHandle{file_info->fh};
    co_return co_await TruncateFile(request, node, changes, file);
  }
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  if (changes.has_mtime_ns()) std::ignore = co_await mount.page_cache.WriteBackStores(node.inode());
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await ChangeAttributes(request, node.inode(), changes));
  if (changes.has_mode()) mount.kernel_acls.InvalidateAcls(node.inode());
  co_await mount.kernel_sizes.PrepareChangeReply(node, attributes.size());
  co_await ReplyWithAttributes(request, node, attributes);
  co_return {};
}

// `cp -a` and `ls -l` probe names such as system.nfs4_acl, which must not cost a request.
Status CheckXattrNamespace(std::string_view name) {
  if (!name.starts_with(XATTR_SYSTEM_PREFIX) || IsAclName(name)) return {};
  return MakeError(ErrorCode::kUnsupported, "unsupported xattr name={}", name);
}

// The kernel also sends this request for a permission check, between the other requests of a call.
Task<Status> ReplyWithAcl(Request& request, KernelNode node, std::string name, size_t buffer_size) {
  MountState& mount = request.mount();
  request.KeepTrace();
  // This is then a path walk's last request before it looks for the next name.
  if (mount.directory_nodes.IsDirectory(node.inode()))
    co_await mount.create_barrier.PrepareDirectoryReply(request, node);
  auto attributes = co_await mount.client.GetAttributes(
      node.inode(), Freshness::kDirectoryPermissions, request.caller().uid());
  mount.kernel_acls.PrepareReply(node, attributes && mount.client.HasReadGrant(*attributes));
  if (mount.kernel_acls.MayBeCached(node)) mount.reply_table.AllowAclReplies(node);
  if (HasErrorCode(attributes, ErrorCode::kStale)) {
    if (auto last_attributes = mount.reported_attributes.Find(node.inode()))
      attributes = *std::move(last_attributes);
  }
  CO_RETURN_IF_ERROR(attributes);
  CO_ASSIGN_OR_RETURN(const std::string value, GetAcl(*attributes, name));
  co_return ReplyWithXattr(request, value, buffer_size);
}

// A `value` of nullopt removes the attribute.
Task<Status> ChangeXattr(Request& request, KernelNode node, std::string name,
                         std::optional<std::string> value, int flags) {
  CO_RETURN_IF_ERROR(CheckXattrNamespace(name));  // The lock probe needs this for any node.
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  const InodeId inode = node.inode();
  MountState& mount = request.mount();
  request.RefreshCaller();
  // The kernel removes the capabilities with the credentials of a caller who changes the content or
  // the owner. It has checked any other removal.
  const Credentials& caller =
      !value && name == kFileCapabilitiesName ? GetRootCredentials() : request.caller();
  CO_RETURN_IF_ERROR(co_await mount.client.SetXattr(caller, inode, name, value, flags));
  if (IsAclName(name)) mount.kernel_acls.InvalidateAcls(inode);
  co_return {};
}

// For a deleted inode that the kernel still uses, such as a working directory.
bool HadNoXattrs(const Request& request, KernelNode node) {
  const auto attributes = request.mount().reported_attributes.Find(node.inode());
  return attributes && attributes->xattr_count() == 0 && attributes->access_acl().empty() &&
         attributes->default_acl().empty();
}

Task<Status> GetXattr(Request& request, KernelNode node, std::string name, size_t buffer_size) {
  if (IsAclName(name)) co_return co_await ReplyWithAcl(request, node, name, buffer_size);
  CO_RETURN_IF_ERROR(CheckXattrNamespace(name));
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  if (name == XATTR_NAME_CAPS) {
    request.thread().trace.capability_query = node.inode();
  } else if (name.starts_with(XATTR_USER_PREFIX)) {
    request.RefreshCaller();
  }
  auto value = co_await request.client().GetXattr(request.caller(), node.inode(), name);
  if (HasErrorCode(value, ErrorCode::kStale) && HadNoXattrs(request, node))
    value.error().code = ErrorCode::kNoAttribute;
  CO_RETURN_IF_ERROR(value);
  co_return ReplyWithXattr(request, *value, buffer_size);
}

Task<Status> ListXattrs(Request& request, KernelNode node, size_t buffer_size) {
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  CO_RETURN_IF_ERROR(co_await DirectoryMover::CheckNotFormerParent(request, node));
  auto names = co_await request.client().ListXattrs(request.caller(), node.inode());
  if (HasErrorCode(names, ErrorCode::kStale) && HadNoXattrs(request, node)) names.emplace();
  CO_RETURN_IF_ERROR(names);
  co_return ReplyWithXattrNames(request, *names, buffer_size);
}

Task<Status> SetXattr(Request& request, KernelNode node, std::string name, const char* data,
                      size_t size, int flags) {
  return ChangeXattr(request, node, std::move(name), std::string(data, size), flags);
}

Task<Status> RemoveXattr(Request& request, KernelNode node, std::string name) {
  return ChangeXattr(request, node, std::move(name), std::nullopt, /*flags=*/0);
}

}  // namespace

Status ReplyWithXattr(Request& request, std::string_view value, size_t buffer_size) {
  if (buffer_size == 0) {
    request.Reply(fuse_reply_xattr, value.size());
  } else if (buffer_size >= value.size()) {
    request.Reply(fuse_reply_buf, value.data(), value.size());
  } else {
    return MakeError(ErrorCode::kOutOfRange, "size={} exceeds buffer_size={}", value.size(),
                     buffer_size);
  }
  return {};
}

Status ReplyWithXattrNames(Request& request, std::span<const std::string> names,
                           size_t buffer_size) {
  std::string list;
  for (const std::string& name : names) list.append(name).push_back('\0');
  return ReplyWithXattr(request, list, buffer_size);
}

void BindAttributeOperations(fuse_lowlevel_ops& operations) {
  BindHandler<GetAttributes>(operations.getattr, "getattr");
  BindHandler<SetAttributes>(operations.setattr, "setattr");
  BindHandler<GetXattr>(operations.getxattr, "getxattr");
  BindHandler<ListXattrs>(operations.listxattr, "listxattr");
  BindHandler<SetXattr>(operations.setxattr, "setxattr");
  BindHandler<RemoveXattr>(operations.removexattr, "removexattr");
}

}  // namespace epochfs::fuse
