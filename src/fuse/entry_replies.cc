#include "fuse/entry_replies.h"

namespace epochfs::fuse {
namespace {

Status ReplyWithDirectory(Request& request, KernelNode parent, const std::string& name,
                          const pb::Attributes& attributes) {
  MountState& mount = request.mount();
  DirectoryNodes& nodes = mount.directory_nodes;
  const InodeId directory{attributes.inode()};
  const DirectoryNodes::Location location(parent.id, name);
  const KernelNode previous_node = nodes.FindNode(location).value_or(0);
  const bool is_private = request.thread().IsRestartedRemoval(name);
  ASSIGN_OR_RETURN(const KernelNode node, nodes.AcquireNode(directory, location, is_private));
  mount.reported_attributes.Record(attributes);
  fuse_entry_param entry{.ino = node.id, .attr = ToStat(attributes)};
  if (node.id == previous_node.id) {
    entry.entry_timeout =
        ToSeconds(mount.directory_cache.LeaseEntry(request.thread(), location, node, attributes));
  } else {
    mount.directory_cache.RecordUncachedReply(request.thread(), node, attributes);
  }
  if (nodes.HasSeveralNodes(directory)) {
    // The kernel forgets the old nodes that no process uses, which allows attribute leases again.
    for (const auto& [old_parent, old_name] :
         nodes.FindOutdatedLocations(directory, parent.inode(), name)) {
      nodes.RemoveLocation({old_parent, old_name});
      mount.directory_cache.StartEntryInvalidation(old_parent, old_name);
    }
  }
  if (!request.Reply(fuse_reply_entry, &entry)) ForgetLookups(mount, node, 1);
  return {};
}

}  // namespace

fuse_entry_param MakeFileEntry(MountState& mount, KernelNode parent, const std::string& name,
                               const pb::Attributes& attributes) {
  mount.reported_attributes.Record(attributes);
  mount.directory_nodes.RemoveLocation({parent.id, name});
  return {.ino = attributes.inode(), .attr = ToStat(attributes)};
}

void SendFileEntry(Request& request, const fuse_entry_param& entry) {
  const InodeId inode{entry.attr.st_ino};
  FileAttributeCache& file_attributes = request.mount().file_attributes;
  request.mount().kernel_sizes.RecordSize(entry.ino, entry.attr.st_size);
  const bool is_delivered = request.Reply(fuse_reply_entry, &entry);
  if (!S_ISREG(entry.attr.st_mode) || entry.ino != ToInteger(inode)) return;
  file_attributes.RecordLookup(inode);
  if (!is_delivered) file_attributes.ForgetLookups(inode, 1);
}

Status ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                      const Result<pb::Attributes>& attributes) {
  RETURN_IF_ERROR(attributes);
  if (S_ISDIR(attributes->mode())) return ReplyWithDirectory(request, parent, name, *attributes);
  SendFileEntry(request, MakeFileEntry(request.mount(), parent, name, *attributes));
  return {};
}

void ForgetLookups(MountState& mount, KernelNode node, uint64_t lookup_count) {
  if (mount.directory_nodes.ForgetLookups(node, lookup_count))
    mount.directory_cache.ForgetNode(node);
  mount.file_attributes.ForgetLookups(InodeId{node.id}, lookup_count);
}

}  // namespace epochfs::fuse
