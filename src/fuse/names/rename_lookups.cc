#include "fuse/names/rename_lookups.h"

#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

// Bounds the lookups beside continuous changes of one file's names.
constexpr int kMaxCheckCount = 1000;

// Returns nullopt unless the name of `lookup` now leads to `inode`.
Task<std::optional<pb::Attributes>> RepeatLookup(CallingThread& request, Client& client,
                                                 const LookupHistory::Lookup& lookup, InodeId inode,
                                                 Freshness freshness) {
  auto attributes = co_await client.Lookup(
      request.caller(), KernelNode(lookup.parent_node_id).inode(), lookup.name, freshness);
  if (!attributes || InodeId{attributes->inode()} != inode) co_return std::nullopt;
  co_return *std::move(attributes);
}

// A rename changes name_change_count. So if the second name is found between two lookups of the
// first that have equal counts, both names have existed at once.
Task<bool> NeedsAlias(CallingThread& request, Client& client) {
  const LookupHistory& history = request.lookup_history();
  const InodeId inode = history.previous().inode;
  const auto repeat_lookup = [&](const LookupHistory::Lookup& lookup) {
    return RepeatLookup(request, client, lookup, inode, Freshness::kDirectoryPermissions);
  };
  uint64_t change_count = history.previous().name_change_count;
  for (int check_count = 0; check_count < kMaxCheckCount; ++check_count) {
    const auto source = co_await repeat_lookup(history.previous());
    if (!source) break;
    if (std::exchange(change_count, source->name_change_count()) == source->name_change_count())
      co_return false;
    if (!co_await repeat_lookup(history.last())) break;
  }
  co_return MayBeRename(co_await ReadSystemCallOrUnknown(request, inode));
}

// Returns whether both names have existed at once, with any inodes. By the rule of NeedsAlias.
Task<bool> CheckBothNamesExist(CallingThread& request, Client& client) {
  const LookupHistory& history = request.lookup_history();
  const std::array lookups = {history.previous(), history.last()};
  std::array<std::pair<uint64_t, uint64_t>, 2> versions{};  // The inode and its name_change_count.
  for (int check_count = 0; check_count < kMaxCheckCount; ++check_count) {
    const LookupHistory::Lookup& lookup = lookups[check_count % 2];
    const auto attributes =
        co_await client.Lookup(request.caller(), KernelNode(lookup.parent_node_id).inode(),
                               lookup.name, Freshness::kExact);
    if (!attributes) break;
    const std::pair version(attributes->inode(), attributes->name_change_count());
    if (std::exchange(versions[check_count % 2], version) == version) co_return true;
  }
  co_return false;
}

}  // namespace

Task<KernelNode> RecordLookupResult(CallingThread& request, Client& client, const FileNodes& nodes,
                                    const Result<pb::Attributes>& attributes) {
  LookupHistory& history = request.lookup_history();
  if (attributes)
    history.RecordEntry(InodeId{attributes->inode()}, attributes->name_change_count());
  const bool is_directory = attributes && S_ISDIR(attributes->mode());
  KernelNode file = attributes && !is_directory ? nodes.GetNode(history.last().inode) : 0;
  if (file.id != 0 && history.previous().node_id == file.id && co_await NeedsAlias(request, client))
    file = KernelNode(file.inode(), file.alias_index() + 1);
  history.RecordFile(file);
  ThreadRecord& thread = request.thread();
  thread.trace.lookup_history = history;
  thread.has_looked_up_destination = history.is_destination();
  thread.found_file = file;
  thread.found_directory_name = is_directory ? history.last().name : "";
  if (!is_directory) thread.has_found_symlink = attributes && S_ISLNK(attributes->mode());
  co_return file;
}

Task<bool> ShouldHideDestination(CallingThread& request, Client& client,
                                 const ReportedAttributes& reported_attributes,
                                 const DirectoryNodes& nodes, InodeId inode) {
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, inode);
  if (!MayBeExclusiveRename(call)) co_return false;
  const LookupHistory::Lookup& source = request.lookup_history().previous();
  const LookupHistory::Lookup& target = request.lookup_history().last();
  const auto current =
      co_await RepeatLookup(request, client, source, source.inode, Freshness::kExact);
  if (current && current->name_change_count() == source.name_change_count) co_return false;
  // With cached directories, the previous lookup can be that of an ancestor or an earlier call.
  const std::optional<RenameNames> names = co_await ReadRenameNames(request, call);
  if (names && (names->source != source.name || names->target != target.name)) co_return false;
  // An unreadable call may be an exchange, which ENOENT would fail. EEXIST is right as well then.
  if (!call.has_number() && co_await CheckBothNamesExist(request, client)) co_return false;
  // ENOENT would detach an entry that is older than the call from its users and its submounts.
  const auto destination = co_await RepeatLookup(request, client, target, inode, Freshness::kExact);
  co_return !destination ||
      !reported_attributes.HasSameNamesSince(*destination, source.start_sequence)
           .value_or(nodes.HasNodeAt({target.parent_node_id, target.name}, inode));
}

}  // namespace epochfs::fuse
