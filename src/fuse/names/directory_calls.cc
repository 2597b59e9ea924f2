#include "fuse/names/directory_calls.h"

#include <sys/stat.h>

#include <algorithm>

#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

// Judges only by the parent's name, because the call may just pass through `directory`.
bool MayBeInDirectory(const MountedTree& tree, const std::filesystem::path& path,
                      InodeId directory) {
  if (!path.has_filename()) return false;
  const std::filesystem::path parent_name = path.parent_path().filename();
  if (parent_name.empty() || parent_name == ".") return true;
  if (directory == tree.root) return parent_name == tree.mount_point.filename();
  return 0 < std::ranges::count(tree.nodes.ListLocations(directory), parent_name.native(),
                                &DirectoryNodes::Location::second);
}

// Returns the rest of the stat's path after `node`, or an empty path if it may not lead through it.
Task<std::filesystem::path> FindPathBelow(CallingThread& request, MountedTree tree, KernelNode node,
                                          const SystemCall& call) {
  // A link that the kernel has followed back to `directory` may have been removed since.
  if (!IsStatByPath(call) || request.thread().has_found_symlink) co_return {};
  CallerContext& context = request.context();
  const auto read_path = [call, mount_point = tree.mount_point.native()](CallerInspector& inspector,
                                                                         pid_t thread_id) {
    return ReadPathInMount(inspector, thread_id, call, mount_point);
  };
  const std::filesystem::path names =
      (co_await request.InspectMemoryUntil(
           read_path, context.path_readers,
           context.runtime.Sleep(CallingThread::kMemoryReadTimeout)))
          .value_or("");
  if (names.empty()) co_return {};
  // The request for the result directly follows the lookup of the last name, or the use of a cached
  // entry. Renames since then may have made `directory` an ancestor of `names`.
  if (names.filename() == request.thread().found_directory_name ||
      names.filename() == tree.nodes.GetLocation(node).second) {
    co_return {};
  }
  // `names` can start with the kernel's name of a descriptor, which a remote move may have
  // outdated.
  const auto is_special = [](const auto& name) {
    return name.empty() || name == "." || name == "..";
  };
  if (std::any_of(names.begin(), names.end(), is_special)) co_return {};
  InodeId parent = tree.root;
  std::filesystem::path path_below;
  for (const std::filesystem::path& name : names) {
    if (parent == node.inode()) {
      path_below /= name;
      continue;
    }
    const auto entry = co_await tree.client.Lookup(request.caller(), parent, name.native(),
                                                   Freshness::kDirectoryPermissions);
    if (!entry || S_ISLNK(entry->mode())) co_return {};
    parent = InodeId{entry->inode()};
  }
  co_return path_below;
}

}  // namespace

Task<bool> IsStatOfDescendant(CallingThread& request, MountedTree tree, KernelNode node,
                              const SystemCall& call, Task<> fallback) {
  const std::optional<std::filesystem::path> names =
      co_await RunUntil(FindPathBelow(request, tree, node, call), std::move(fallback));
  if (!names || names->empty()) co_return false;
  InodeId parent = node.inode();
  for (const std::filesystem::path& name : *names) {
    const auto entry = co_await tree.client.Lookup(request.caller(), parent, name.native(),
                                                   Freshness::kDirectoryPermissions);
    if (!entry) co_return entry.error().code == ErrorCode::kNotFound;
    if (S_ISLNK(entry->mode())) co_return false;
    parent = InodeId{entry->inode()};
  }
  co_return true;
}

Task<bool> PredictChange(CallingThread& request, MountedTree tree, InodeId directory,
                         const SystemCall& call) {
  const std::optional<NameChange> change = co_await ReadNameChange(request, call);
  if (!change) co_return false;
  bool will_change = false;
  for (const std::filesystem::path& path : change->paths) {
    if (!MayBeInDirectory(tree, path, directory)) continue;
    const auto entry = co_await tree.client.Lookup(
        request.caller(), directory, path.filename().native(), Freshness::kDirectoryPermissions);
    if (&path == change->paths.data())
      will_change =
          change->is_removal ? entry.has_value() : HasErrorCode(entry, ErrorCode::kNotFound);
  }
  co_return will_change;
}

}  // namespace epochfs::fuse
