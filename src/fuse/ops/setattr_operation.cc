#include "fuse/cache/end_of_file_calls.h"
#include "fuse/caller/path_calls.h"
#include "fuse/names/restarted_change.h"
#include "fuse/ops/operations.h"
#include "protocol/acl.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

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
  const auto attributes = co_await (
      file ? TruncateOpenFile({request, request.client(), kernel_sizes, *file, node}, changes)
           : TruncateByPath(request, node.inode(), changes));
  if (attributes) page_cache.watch().RecordTruncation(node.inode(), changes.size());
  change.reset();  // The notifications below can block on a held read.
  request.SetAbandonmentHandler([] { return false; });  // The rest waits for no server.
  co_await kernel_sizes.EndTruncation(node);
  CO_RETURN_IF_ERROR(attributes);
  if (co_await ReplyToChange(request, node, *attributes)) {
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
  co_await ReplyToChange(request, node, attributes);
  co_return {};
}

}  // namespace

void BindSetattrOperation(fuse_lowlevel_ops& operations) {
  BindHandler<SetAttributes>(operations.setattr, "setattr");
}

}  // namespace epochfs::fuse
