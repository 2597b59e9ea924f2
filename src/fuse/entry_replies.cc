#include "fuse/entry_replies.h"

namespace epochfs::fuse {
namespace {

Duration LeaseEntry(MountState& mount, InodeId parent, std::string_view name,
                    const pb::Attributes& attributes) {
  DirectoryNodes& nodes = mount.directory_nodes;
  const InodeId directory{attributes.inode()};
  if (nodes.HasSeveralNodes(parent) || nodes.HasSeveralNodes(directory)) return 0s;
  nodes.RecordLease(parent, mount.runtime.GetTime());
  return mount.client.LeaseEntry(parent, name, attributes);
}

Task<Status> ReplyWithDirectory(Request& request, KernelNode parent, const std::string& name,
                                const pb::Attributes& attributes) {
  MountState& mount = request.mount();
  DirectoryNodes& nodes = mount.directory_nodes;
  const InodeId directory{attributes.inode()};
  const bool is_private = mount.restarted_calls.IsRestartedRemoval(request.thread_id(), name);
  CO_ASSIGN_OR_RETURN(const KernelNode node,
                      nodes.AcquireNode(directory, {parent.id, name}, is_private));
  mount.reported_attributes.Record(attributes);
  const fuse_entry_param entry{
      .ino = node.id,
      .attr = ToStat(attributes),
      .attr_timeout = ToSeconds(LeaseAttributes(request, attributes)),
      .entry_timeout =
          is_private ? 0 : ToSeconds(LeaseEntry(mount, parent.inode(), name, attributes))};
  if (nodes.HasSeveralNodes(directory)) {
    // The kernel forgets the old nodes that no process uses, which allows leases again.
    for (const auto& [old_parent, old_name] :
         nodes.FindOutdatedLocations(directory, parent.inode(), name)) {
      nodes.RemoveLocation({old_parent, old_name});
      mount.cache_invalidator.StartEntryInvalidation(old_parent, old_name);
    }
    const Duration lease_time = nodes.GetLeaseExpiry(directory) - mount.runtime.GetTime();
    if (lease_time > 0s) {
      co_await RunUntil(mount.lease_expirer.ExpireContent(directory),
                        mount.runtime.Sleep(lease_time));
    }
  }
  if (!request.Reply(fuse_reply_entry, &entry)) nodes.ForgetLookups(node, 1);
  co_return {};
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

Task<Status> ReplyWithEntry(Request& request, KernelNode parent, const std::string& name,
                            const Result<pb::Attributes>& attributes) {
  CO_RETURN_IF_ERROR(attributes);
  if (S_ISDIR(attributes->mode())) {
    co_return co_await ReplyWithDirectory(request, parent, name, *attributes);
  }
  SendFileEntry(request, MakeFileEntry(request.mount(), parent, name, *attributes));
  co_return {};
}

Duration LeaseAttributes(Request& request, const pb::Attributes& attributes) {
  if (!S_ISDIR(attributes.mode())) return 0s;
  MountState& mount = request.mount();
  const InodeId inode{attributes.inode()};
  if (mount.directory_nodes.HasSeveralNodes(inode)) return 0s;
  mount.directory_nodes.RecordLease(inode, mount.runtime.GetTime());
  mount.lease_expirer.RecordLease(inode, request.thread_id());  // Also for the entry in this reply.
  if (mount.own_directory_changes.HasChange(inode)) return 0s;
  return mount.client.LeaseAttributes(attributes);
}

}  // namespace epochfs::fuse
