#include "fuse/ops/replies.h"

#include <climits>

namespace epochfs::fuse {
namespace {

// The C library sizes the buffer of readdir by st_blksize, and each read takes the lock.
constexpr blksize_t kContendedDirectoryIoSize = 512 * kKiB;

Status ReplyWithDirectory(Request& request, KernelNode parent, const std::string& name,
                          const pb::Attributes& attributes) {
  MountState& mount = request.mount();
  DirectoryNodes& nodes = mount.directory_nodes;
  const InodeId directory{attributes.inode()};
  const DirectoryNodes::Location location(parent.id, name);
  bool is_private = request.thread().IsRestartedRemoval(name);
  if (auto* const target = request.thread().FindDeferredTarget(parent.inode(), name)) {
    target->has_private_node = !request.is_mutation() && request.lookup_history().is_destination();
    is_private |= target->has_private_node;
  }
  const bool is_known = !is_private && nodes.HasNodeAt(location, directory);
  const KernelNode node = nodes.AcquireNode(directory, location, is_private);
  fuse_entry_param entry{.ino = node.id, .attr = RecordAttributes(request, node, attributes)};
  if (nodes.HasSeveralNodes(directory)) {
    // The kernel forgets the old nodes that no process uses, which frees their alias indexes.
    for (const auto& [old_parent, old_name] :
         nodes.FindOutdatedLocations(directory, parent.inode(), name)) {
      nodes.RemoveLocation({old_parent, old_name});
      mount.entry_invalidations.StartCall(
          std::bind_front(&KernelSession::InvalidateEntry, &mount.session, old_parent, old_name));
    }
  }
  if (!request.is_mutation()) {
    const bool has_row = PublishAttributes(mount, node, attributes);
    if (PublishEntry(mount, parent, name, node) && has_row && is_known) {
      entry.entry_timeout = ToSeconds(
          mount.directory_timeouts.GrantEntryTimeout(request, location, node, attributes));
    }
  }
  if (!request.Reply(fuse_reply_entry, &entry)) nodes.ForgetLookups(node, 1);
  return {};
}

}  // namespace

Task<bool> TryRetainSymlink(MountState& mount, InodeId inode) {
  const Result<std::string> target = co_await mount.client.ReadSymlink(inode);
  if (target) mount.reported_attributes.RecordSymlinkTarget(inode, *target);
  co_return !HasErrorCode(target, ErrorCode::kStale);
}

struct stat RecordAttributes(Request& request, KernelNode node, const pb::Attributes& attributes) {
  MountState& mount = request.mount();
  const auto permissions = GetPermissions(mount, node);
  const auto record = [&](const pb::Attributes& sent_attributes) {
    mount.reported_attributes.Record(sent_attributes);
    permissions->Record(sent_attributes);
    return ToStat(sent_attributes);
  };
  return request.is_mutation() ? record(permissions->KeepNewerPermissions(attributes))
                               : record(attributes);
}

fuse_entry_param RecordFileEntry(Request& request, const DirectoryNodes::Location& location,
                                 KernelNode file, const pb::Attributes& attributes) {
  const fuse_entry_param entry{.ino = file.id, .attr = RecordAttributes(request, file, attributes)};
  request.mount().directory_nodes.RemoveLocation(location);
  request.mount().kernel_sizes.RecordSize(request, file, attributes.size());
  return entry;
}

Status ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                      const Result<pb::Attributes>& attributes) {
  RETURN_IF_ERROR(attributes);
  if (S_ISDIR(attributes->mode())) return ReplyWithDirectory(request, parent, name, *attributes);
  const KernelNode file = request.mount().file_nodes.GetNode(InodeId{attributes->inode()});
  const fuse_entry_param entry = RecordFileEntry(request, {parent.id, name}, file, *attributes);
  request.Reply(fuse_reply_entry, &entry);
  return {};
}

bool SendAttributes(Request& request, KernelNode node, const pb::Attributes& attributes) {
  struct stat values = RecordAttributes(request, node, attributes);
  if (request.mount().directory_gate.IsContended(node.inode()))
    values.st_blksize = kContendedDirectoryIoSize;
  if (request.is_mutation() && !request.is_answered()) {
    request.mount().kernel_sizes.RecordChangingThread(node, request.thread_id());
    GetPermissions(request.mount(), node)->RecordChangeReply();
  }
  if (!request.is_mutation()) PublishAttributes(request.mount(), node, attributes);
  return request.Reply(fuse_reply_attr, &values, /*attr_timeout=*/0.0);
}

Task<bool> ReplyToChange(Request& request, KernelNode node, const pb::Attributes& attributes) {
  KernelSizes& kernel_sizes = request.mount().kernel_sizes;
  co_await kernel_sizes.PrepareChangeReply(node, attributes.size());
  co_await kernel_sizes.PrepareAttributesReply(request, node, attributes.size());
  co_return SendAttributes(request, node, attributes);
}

void ReplyWithData(Request& request, BytesList data, bool allows_threaded_reply) {
  if (data.size() >= IOV_MAX) data = {Concatenate(data)};
  const IoVectors parts = ToIoVectors(data);
  if (allows_threaded_reply) request.AllowThreadedReply(std::move(data));
  request.Reply(fuse_reply_iov, parts.data(), parts.size());
}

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

}  // namespace epochfs::fuse
