#include "fuse/ops/entry_replies.h"

namespace epochfs::fuse {
namespace {

Status ReplyWithDirectory(Request& request, KernelNode parent, const std::string& name,
                          const pb::Attributes& attributes) {
  MountState& mount = request.mount();
  DirectoryNodes& nodes = mount.directory_nodes;
  const InodeId directory{attributes.inode()};
  const DirectoryNodes::Location location(parent.id, name);
  const bool is_private = request.thread().IsRestartedRemoval(name);
  const bool is_known = !is_private && nodes.HasNodeAt(location, directory);
  ASSIGN_OR_RETURN(const KernelNode node, nodes.AcquireNode(directory, location, is_private));
  mount.reported_attributes.Record(attributes);
  fuse_entry_param entry{.ino = node.id, .attr = ToStat(attributes)};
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

fuse_entry_param MakeFileEntry(MountState& mount, KernelNode parent, const std::string& name,
                               const pb::Attributes& attributes) {
  mount.reported_attributes.Record(attributes);
  mount.directory_nodes.RemoveLocation({parent.id, name});
  return {.ino = mount.file_nodes.GetNode(InodeId{attributes.inode()}).id,
          .attr = ToStat(attributes)};
}

void SendFileEntry(Request& request, const fuse_entry_param& entry) {
  request.mount().kernel_sizes.RecordSize(request, entry.ino, entry.attr.st_size);
  request.Reply(fuse_reply_entry, &entry);
}

Status ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                      const Result<pb::Attributes>& attributes) {
  RETURN_IF_ERROR(attributes);
  if (S_ISDIR(attributes->mode())) return ReplyWithDirectory(request, parent, name, *attributes);
  SendFileEntry(request, MakeFileEntry(request.mount(), parent, name, *attributes));
  return {};
}

}  // namespace epochfs::fuse
