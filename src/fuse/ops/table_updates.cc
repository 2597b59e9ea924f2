#include "fuse/ops/table_updates.h"

#include "fuse/ops/request.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMaxCallerCount = 16384;

bool MayHaveFileRow(MountState& mount, KernelNode node, const pb::Attributes& attributes) {
  return S_ISREG(attributes.mode()) && node.alias_index() == 0 &&
         mount.file_nodes.GetNode(node.inode()).id == node.id && mount.kernel_sizes.IsIdle(node) &&
         mount.kernel_sizes.GetPermissions(node)->is_confirmed();
}

bool MayHaveDirectoryRow(MountState& mount, KernelNode node, const pb::Attributes& attributes) {
  const auto permissions = mount.directory_nodes.FindPermissions(node);
  return permissions && permissions->is_confirmed() &&
         !mount.directory_nodes.FindOutdatedParent(node, InodeId{attributes.parent()});
}

// Has the effect of the handlers of those requests.
void ApplyHits(MountState& mount, pid_t thread_id, const ReplyTable::Hits& hits) {
  const std::shared_ptr<ThreadRecord> thread = mount.callers.threads.GetRecord(thread_id);
  const LookupHistory::Lookup& lookup = hits.last_lookup;
  thread->AddRequests(hits.step_count);
  if (hits.step_node_id != 0) {
    mount.rename_barrier.RecordStep(
        thread, {hits.step_node_id, hits.is_step_lookup ? lookup.name : ""}, hits.step_time);
  }
  thread->AddRequests(hits.count - hits.step_count);
  if (hits.trace != ReplyTable::Hits::Trace::kUnchanged)
    thread->trace = {.admission = thread->trace.admission};  // See Request::KeepAdmission.
  if (hits.trace == ReplyTable::Hits::Trace::kLastLookup)
    thread->trace.lookup_history = LookupHistory(lookup);
  if (!hits.has_lookup) return;
  thread->has_looked_up_destination = false;
  thread->found_file = lookup.node_id;
  const bool is_directory = lookup.inode != InodeId{} && lookup.node_id == 0;
  thread->found_directory_name = is_directory ? lookup.name : "";
  if (hits.has_non_directory_lookup) thread->has_found_symlink = false;
}

// Returns nullopt unless a repeated request would get `attributes` again.
std::optional<ExportedAttributes> ExportReply(MountState& mount, KernelNode node,
                                              const pb::Attributes& attributes) {
  const bool is_directory = S_ISDIR(attributes.mode());
  if (!(is_directory ? MayHaveDirectoryRow : MayHaveFileRow)(mount, node, attributes) ||
      mount.kernel_link_counts.MayDelayReply(attributes)) {
    return std::nullopt;
  }
  std::optional<ExportedAttributes> exported = mount.client.ExportAttributes(node.inode());
  // The handler may have waited since it read `attributes`.
  if (!exported || exported->attributes.version() != attributes.version() ||
      exported->attributes.link_count() == 0 ||
      (is_directory ? exported->attributes.parent() != attributes.parent()
                    : exported->attributes.size() != attributes.size())) {
    return std::nullopt;
  }
  return exported;
}

bool MayDelayWalks(MountState& mount, KernelNode directory) {
  return mount.directory_gate.IsContended(directory.inode()) ||
         mount.create_barrier.MayDelayReply(directory);
}

void StoreRow(MountState& mount, KernelNode node, ExportedAttributes exported) {
  TimePoint expiry = TimePoint::max();
  if (S_ISDIR(exported.attributes.mode())) {
    expiry = MayDelayWalks(mount, node) ? TimePoint::min()
                                        : mount.directory_timeouts.GetGrantExpiry(node.inode());
  }
  mount.reply_table.StoreAttributes(node, std::move(exported), expiry,
                                    mount.kernel_acls.MayBeCached(node));
}

}  // namespace

void ApplyAllHits(MountState& mount) {
  mount.reply_table.TakeAllHits(std::bind_front(ApplyHits, std::ref(mount)));
}

bool PublishAttributes(MountState& mount, KernelNode node, const pb::Attributes& attributes) {
  std::optional<ExportedAttributes> exported = ExportReply(mount, node, attributes);
  if (!exported) return false;
  StoreRow(mount, node, *std::move(exported));
  return true;
}

bool PublishEntry(MountState& mount, KernelNode parent, const std::string& name, KernelNode node) {
  const bool is_directory = mount.directory_nodes.IsDirectory(node.inode());
  if (IsReservedName(name) || mount.directory_nodes.HasSeveralNodes(node.inode()) ||
      (node.id != 0 && mount.directory_nodes.FindNode({parent.id, name}).value_or(0).id !=
                           (is_directory ? node.id : 0))) {
    return false;
  }
  const std::optional<ExportedEntry> entry = mount.client.ExportEntry(parent.inode(), name);
  if (!entry || entry->inode != node.inode()) return false;
  mount.reply_table.StoreEntry(parent, name, node, entry->lease);
  return true;
}

void PublishMissingName(MountState& mount, KernelNode parent, const std::string& name) {
  if (!PublishEntry(mount, parent, name, /*node=*/0) ||
      mount.reply_table.HasListing(parent.inode()))
    return;
  if (const std::optional<ExportedListing> listing =
          mount.client.ExportListing(parent.inode(), ListingTable::kMaxNameCountPerDirectory)) {
    mount.reply_table.StoreListing(parent, *listing);
  }
}

void ApplyTableHits(MountState& mount, pid_t thread_id) {
  if (mount.reply_table.caller_count() >= kMaxCallerCount) {
    ApplyAllHits(mount);
    mount.reply_table.RemoveIdleCallers();
  }
  mount.reply_table.TakeHits(thread_id, std::bind_front(ApplyHits, std::ref(mount)));
}

void UpdateTableCaller(MountState& mount, ThreadRecord& thread, const Credentials& caller) {
  if (thread.thread_id() == 0) return;
  thread.unsent_reply_count = &mount.reply_table.GetUnsentReplyCount(thread.thread_id());
  if (thread.NeedsHandler(mount.callers.inspector.ReadClock())) {
    mount.reply_table.DisableCaller(thread.thread_id());
    return;
  }
  const LookupHistory& history = thread.trace.lookup_history;
  mount.reply_table.EnableCaller(
      thread.thread_id(), caller,
      {.follows_lookup = history.last().inode != InodeId{} || history.is_destination()});
}

void HoldWalks(MountState& mount, KernelNode directory) {
  mount.reply_table.LimitDirectory(directory.inode(), TimePoint::min());
  ApplyAllHits(mount);
}

}  // namespace epochfs::fuse
