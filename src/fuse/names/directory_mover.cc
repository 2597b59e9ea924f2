#include "fuse/names/directory_mover.h"

#include <fcntl.h>
#include <unistd.h>

#include "fuse/caller/path_calls.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

// The waiting call may hold a lock that the move needs.
constexpr Duration kMoveWaitTimeout = 1s;
constexpr Duration kMoveRetryTimeout = 10s;
constexpr Duration kMaxMoveRetryInterval = 100ms;
// The kernel's move does not wait for the locks of a concurrent rename or change of the old parent.
constexpr int kLockAttemptCount = 20;

std::string GetTemporaryName(KernelNode node) { return fmt::format(".epochfs-moved-{}", node.id); }

// Returns 0 or an errno value.
int WalkPath(const std::string& mount_point, const std::vector<std::string>& names) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  FileDescriptor directory(open(mount_point.c_str(), kFlags));
  for (const std::string& name : names) {
    int child = -1;
    for (int count = 0; child < 0; ++count) {
      child = openat(directory.get(), name.c_str(), kFlags | O_NOFOLLOW);
      if (child < 0 && (errno != ESTALE || count == kLockAttemptCount)) return errno;
    }
    directory = FileDescriptor(child);
  }
  return 0;
}

// Returns the current parent of `node`, unless the kernel's entry is in it.
Task<std::optional<InodeId>> FindNewParent(MountState& mount, KernelNode node) {
  const auto attributes =
      co_await mount.client.GetAttributes(node.inode(), Freshness::kDirectoryPermissions);
  if (!attributes || !mount.directory_nodes.FindOutdatedParent(node, InodeId{attributes->parent()}))
    co_return std::nullopt;
  co_return InodeId{attributes->parent()};
}

}  // namespace

Task<> DirectoryMover::MoveEntry(Request& request, KernelNode node, InodeId parent) {
  if (FindMoveOfWorker(request.thread_id())) co_return;
  const SystemCall call = (co_await ReadSystemCall(request, node.inode())).value_or(SystemCall());
  DirectoryNodes& nodes = mount_.directory_nodes;
  const bool holds_rename_locks = request.thread().has_looked_up_destination && MayBeRename(call);
  if (!holds_rename_locks && nodes.FindOutdatedParent(node, parent)) {
    std::shared_ptr<Move> move = moves_[node.id];
    if (!move) {
      move = moves_[node.id] = std::make_shared<Move>();
      move->node = node;
      move->start_time = mount_.runtime.GetTime();
      tasks_.Spawn(RunMove(move));
    }
    const Duration timeout = move->start_time + kMoveWaitTimeout - mount_.runtime.GetTime();
    if (timeout > 0s) co_await RunUntil(move->finished.Wait(), mount_.runtime.Sleep(timeout));
  }
  if (const std::optional<KernelNode> former_parent = nodes.FindOutdatedParent(node, parent)) {
    request.thread().trace.former_parent = {.node_id = former_parent->id,
                                            .call_hash = call.ComputeHash()};
  }
}

Task<Status> DirectoryMover::CheckNotFormerParent(Request& request, KernelNode node) {
  if (request.former_parent().node_id != node.id) co_return {};
  const SystemCall call = (co_await ReadSystemCall(request, node.inode())).value_or(SystemCall());
  if (request.former_parent().call_hash != call.ComputeHash()) co_return {};
  // A rename or link into the former parent sends the same two requests.
  if (!co_await MayResolveParentEntry(request, call)) co_return {};
  request.thread().has_looked_up_destination = false;
  co_return MakeError(ErrorCode::kStale, "directory={} is no longer the parent", node.inode());
}

Task<Status> DirectoryMover::CheckRenameAncestors(Request& request, DirectoryNodes::Location source,
                                                  DirectoryNodes::Location target) {
  const DirectoryNodes& nodes = request.mount().directory_nodes;
  std::vector<KernelNode> path;
  if (const auto node = nodes.FindNode(source)) path = nodes.ListNodesBelow(*node, target.first);
  if (const auto node = nodes.FindNode(target); node && path.empty())
    path = nodes.ListNodesBelow(*node, source.first);
  for (const KernelNode node : path) {
    if (!co_await FindNewParent(request.mount(), node)) continue;
    request.thread().outdated_ancestor = node;
    request.thread().has_looked_up_destination = false;
    co_return MakeError(ErrorCode::kStale, "directory={} has another parent", node.inode());
  }
  co_return {};
}

Task<> DirectoryMover::MoveOutdatedAncestor(Request& request) {
  const KernelNode node = std::exchange(request.thread().outdated_ancestor, 0);
  if (node.id == 0) co_return;
  if (const auto parent = co_await FindNewParent(mount_, node))
    co_await MoveEntry(request, node, *parent);
}

Task<bool> DirectoryMover::TryReplyToLookup(Request& request, KernelNode parent,
                                            const std::string& name) {
  const std::shared_ptr<Move> move = FindMoveOfWorker(request.thread_id());
  if (!move) co_return false;
  move->replied_location.reset();
  const KernelNode node = move->node;
  if (name != move->name && name != GetTemporaryName(node)) co_return false;
  const auto attributes = co_await mount_.client.Lookup(
      request.caller(), parent.inode(), move->name, Freshness::kDirectoryPermissions);
  DirectoryNodes& nodes = mount_.directory_nodes;
  if (!attributes || InodeId{attributes->inode()} != node.inode() ||
      !nodes.FindOutdatedParent(node, parent.inode())) {
    co_return false;
  }
  // Replacing the other node would detach it from its users and its submounts.
  if (nodes.HasNodeAt({parent.id, name}, node.inode())) {
    move->uses_temporary_name = true;
    co_return false;
  }
  // No other lookup may get the node while its location is uncertain.
  nodes.RemoveFromIndex(node);
  const fuse_entry_param entry{.ino = node.id, .attr = ToStat(*attributes)};
  if (request.Reply(fuse_reply_entry, &entry)) {
    nodes.AddLookup(node);
    move->replied_location = {parent.id, name};
  }
  co_return true;
}

std::shared_ptr<DirectoryMover::Move> DirectoryMover::FindMoveOfWorker(pid_t thread_id) const {
  for (const auto& [node_id, move] : moves_) {
    if (move->worker_id == thread_id) return move;
  }
  return nullptr;
}

Task<> DirectoryMover::RunMove(std::shared_ptr<Move> move) {
  mount_.directory_nodes.AddLookup(move->node);  // Prevents the reuse of its id.
  Result<bool> should_retry = true;
  for (Duration delay = 1ms; mount_.runtime.GetTime() < move->start_time + kMoveRetryTimeout;
       delay = std::min(2 * delay, kMaxMoveRetryInterval)) {
    should_retry = co_await AttemptMove(move);
    if (!should_retry.value_or(HasErrorCode(should_retry, ErrorCode::kNotFound))) break;
    co_await mount_.runtime.Sleep(delay);
  }
  move->finished.Set();
  if (!should_retry) co_await mount_.runtime.Sleep(kMoveWaitTimeout);  // Limits the listings.
  mount_.directory_nodes.ForgetLookups(move->node, 1);
  moves_.erase(move->node.id);
}

Task<Result<bool>> DirectoryMover::AttemptMove(std::shared_ptr<Move> move) {
  const KernelNode node = move->node;
  DirectoryNodes& nodes = mount_.directory_nodes;
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names, co_await FindPath(node.inode()));
  if (names.empty()) co_return false;
  move->name = names.back();
  const bool uses_temporary_name = std::exchange(move->uses_temporary_name, false);
  if (uses_temporary_name) names.back() = GetTemporaryName(node);
  const auto walk_path = std::bind_front(WalkPath, mount_.mount_point.native(), names);
  const auto move_entry = [move, walk_path] {
    move->worker_id = gettid();
    const int error_number = walk_path();
    move->worker_id = -1;
    return error_number;
  };
  move->replied_location.reset();
  const int error_number = co_await ComputeOnWorker(mount_.path_walkers, move_entry);
  if (error_number == EACCES) co_return MakeSystemError(error_number, "openat");
  if (const auto location = move->replied_location; location && error_number == 0) {
    nodes.MoveNode(node, *location,
                   /*is_private=*/uses_temporary_name || nodes.HasNodeAt(*location, node.inode()));
    // This ordinary lookup gives ENOENT, which keeps the temporary name out of getcwd.
    if (uses_temporary_name) co_await ComputeOnWorker(mount_.path_walkers, walk_path);
  }
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await mount_.client.GetAttributes(
                                                 node.inode(), Freshness::kDirectoryPermissions));
  co_return nodes.FindOutdatedParent(node, InodeId{attributes.parent()}).has_value();
}

Task<Result<std::vector<std::string>>> DirectoryMover::FindPath(InodeId directory) {
  std::vector ancestors{directory};
  while (ancestors.back() != mount_.session.root().inode()) {
    if (ancestors.back() == kRootInodeId) co_return {};
    CO_ASSIGN_OR_RETURN(
        const auto attributes,
        co_await mount_.client.GetAttributes(ancestors.back(), Freshness::kDirectoryPermissions));
    if (std::ranges::count(ancestors, InodeId{attributes.parent()}) > 0)
      co_return MakeError(ErrorCode::kNotFound, "an ancestor of directory={} has moved", directory);
    ancestors.push_back(InodeId{attributes.parent()});
  }
  std::vector<std::string> names;
  for (size_t index = ancestors.size() - 1; index > 0; --index) {
    CO_ASSIGN_OR_RETURN(auto name, co_await FindName(ancestors[index - 1], ancestors[index]));
    names.push_back(std::move(name));
  }
  co_return names;
}

Task<Result<std::string>> DirectoryMover::FindName(InodeId directory, InodeId parent) {
  for (const auto& location : mount_.directory_nodes.ListLocations(directory)) {
    const auto attributes = co_await mount_.client.Lookup(
        GetRootCredentials(), parent, location.second, Freshness::kDirectoryPermissions);
    if (attributes && InodeId{attributes->inode()} == directory) co_return location.second;
  }
  for (uint64_t cookie = 0;;) {
    CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                        co_await mount_.client.ReadDirectory(GetRootCredentials(), parent, cookie));
    for (const DirectoryPage::Entry& entry : page.entries) {
      if (entry.inode == directory) co_return entry.name;
      cookie = entry.cookie;
    }
    if (page.is_end)
      co_return MakeError(ErrorCode::kNotFound, "directory={} left parent={}", directory, parent);
  }
}

}  // namespace epochfs::fuse
