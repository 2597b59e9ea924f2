#include "fuse/names/directory_mover.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "fuse/caller/credential_cache.h"
#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

// The waiting call may hold a lock that the move needs.
constexpr Duration kMoveWaitTimeout = 1s;
constexpr Duration kMoveRetryTimeout = 10s;
constexpr Duration kMaxMoveRetryInterval = 100ms;
// The kernel's move does not wait for the locks of a concurrent rename or change of the old parent.
constexpr int kLockAttemptCount = 20;

std::string GetTemporaryName(KernelNode node) { return fmt::format(".epochfs-moved-{}", node.id); }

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

}  // namespace

Task<int> WalkPathOnWorker(WorkerReference workers, std::filesystem::path mount_point,
                           std::vector<std::string> names, WalkerId walker_id) {
  co_return co_await ComputeOnWorker(workers, [=] {
    if (walker_id) *walker_id = gettid();
    const int error_number = WalkPath(mount_point, names);
    if (walker_id) *walker_id = -1;
    return error_number;
  });
}

Task<std::optional<InodeId>> DirectoryMover::FindNewParent(KernelNode node) {
  const auto attributes =
      co_await client_.GetAttributes(node.inode(), Freshness::kDirectoryPermissions);
  if (!attributes || !nodes_.FindOutdatedParent(node, InodeId{attributes->parent()}))
    co_return std::nullopt;
  co_return InodeId{attributes->parent()};
}

Task<> DirectoryMover::MoveEntry(CallingThread& request, KernelNode node, InodeId parent) {
  if (FindMoveOfWorker(request.thread_id())) co_return;
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, node.inode());
  const bool holds_rename_locks = request.thread().has_looked_up_destination && MayBeRename(call);
  if (!holds_rename_locks && nodes_.FindOutdatedParent(node, parent)) {
    std::shared_ptr<Move> move = moves_[node.id];
    if (!move) {
      move = moves_[node.id] = std::make_shared<Move>();
      move->node = node;
      move->start_time = runtime_.GetTime();
      tasks_.Spawn(RunMove(move));
    }
    const Duration timeout = move->start_time + kMoveWaitTimeout - runtime_.GetTime();
    if (timeout > 0s) co_await RunUntil(move->finished.Wait(), runtime_.Sleep(timeout));
  }
  if (const std::optional<KernelNode> former_parent = nodes_.FindOutdatedParent(node, parent)) {
    request.thread().trace.former_parent = {.node_id = former_parent->id,
                                            .call_hash = call.ComputeHash()};
  }
}

Task<Status> DirectoryMover::CheckNotFormerParent(CallingThread& request, KernelNode node) {
  if (request.previous_trace().former_parent.node_id != node.id) co_return {};
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, node.inode());
  if (request.previous_trace().former_parent.call_hash != call.ComputeHash()) co_return {};
  // A rename or link into the former parent sends the same two requests.
  if (!co_await MayResolveParentEntry(request, call)) co_return {};
  request.thread().has_looked_up_destination = false;
  co_return MakeError(ErrorCode::kStale, "directory={} is no longer the parent", node.inode());
}

Task<Status> DirectoryMover::CheckRenameAncestors(CallingThread& request,
                                                  DirectoryNodes::Location source,
                                                  DirectoryNodes::Location target) {
  if (source.first == target.first) co_return {};
  std::vector<KernelNode> path;
  if (const auto node = nodes_.FindNode(source)) path = nodes_.ListNodesBelow(*node, target.first);
  if (const auto node = nodes_.FindNode(target); node && path.empty())
    path = nodes_.ListNodesBelow(*node, source.first);
  for (const KernelNode node : path) {
    if (!co_await FindNewParent(node)) continue;
    request.thread().outdated_ancestor = node;
    request.thread().has_looked_up_destination = false;
    co_return MakeError(ErrorCode::kStale, "directory={} has another parent", node.inode());
  }
  co_return {};
}

Task<> DirectoryMover::MoveOutdatedAncestor(CallingThread& request) {
  const KernelNode node = std::exchange(request.thread().outdated_ancestor, 0);
  if (node.id == 0) co_return;
  if (const auto parent = co_await FindNewParent(node)) co_await MoveEntry(request, node, *parent);
}

Task<bool> DirectoryMover::TryReplyToLookup(CallingThread& request, KernelNode parent,
                                            const std::string& name, EntrySender send_entry) {
  const std::shared_ptr<Move> move = FindMoveOfWorker(request.thread_id());
  if (!move) co_return false;
  move->replied_location.reset();
  const KernelNode node = move->node;
  if (name != move->name && name != GetTemporaryName(node)) co_return false;
  const auto attributes = co_await client_.Lookup(request.caller(), parent.inode(), move->name,
                                                  Freshness::kDirectoryPermissions);
  if (!attributes || InodeId{attributes->inode()} != node.inode() ||
      !nodes_.FindOutdatedParent(node, parent.inode())) {
    co_return false;
  }
  // Replacing the other node would detach it from its users and its submounts.
  if (nodes_.HasNodeAt({parent.id, name}, node.inode())) {
    move->uses_temporary_name = true;
    co_return false;
  }
  // No other lookup may get the node while its location is uncertain.
  nodes_.RemoveFromIndex(node);
  if (send_entry(node, *attributes)) {
    nodes_.AddLookup(node);
    move->replied_location = {parent.id, name};
  }
  co_return true;
}

std::shared_ptr<DirectoryMover::Move> DirectoryMover::FindMoveOfWorker(pid_t thread_id) const {
  for (const auto& [node_id, move] : moves_) {
    if (*move->worker_id == thread_id) return move;
  }
  return nullptr;
}

Task<> DirectoryMover::RunMove(std::shared_ptr<Move> move) {
  nodes_.AddLookup(move->node);  // Prevents the reuse of its id.
  Result<bool> should_retry = true;
  for (Duration delay = 1ms; runtime_.GetTime() < move->start_time + kMoveRetryTimeout;
       delay = std::min(2 * delay, kMaxMoveRetryInterval)) {
    should_retry = co_await AttemptMove(move);
    if (!should_retry.value_or(HasErrorCode(should_retry, ErrorCode::kNotFound))) break;
    co_await runtime_.Sleep(delay);
  }
  move->finished.Set();
  if (!should_retry) co_await runtime_.Sleep(kMoveWaitTimeout);  // Limits the listings.
  nodes_.ForgetLookups(move->node, 1);
  moves_.erase(move->node.id);
}

Task<Result<bool>> DirectoryMover::AttemptMove(std::shared_ptr<Move> move) {
  const KernelNode node = move->node;
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names, co_await FindPath(node.inode()));
  if (names.empty()) co_return false;
  move->name = names.back();
  const bool uses_temporary_name = std::exchange(move->uses_temporary_name, false);
  if (uses_temporary_name) names.back() = GetTemporaryName(node);
  move->replied_location.reset();
  const int error_number = co_await walk_path_(names, move->worker_id);
  if (error_number == EACCES) co_return MakeSystemError(error_number, "openat");
  if (const auto location = move->replied_location; location && error_number == 0) {
    nodes_.MoveNode(
        node, *location,
        /*is_private=*/uses_temporary_name || nodes_.HasNodeAt(*location, node.inode()));
    // This ordinary lookup gives ENOENT, which keeps the temporary name out of getcwd.
    if (uses_temporary_name) co_await walk_path_(names, /*walker_id=*/nullptr);
  }
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await client_.GetAttributes(
                                                 node.inode(), Freshness::kDirectoryPermissions));
  co_return nodes_.FindOutdatedParent(node, InodeId{attributes.parent()}).has_value();
}

Task<Result<std::vector<std::string>>> DirectoryMover::FindPath(InodeId directory) {
  std::vector ancestors{directory};
  absl::flat_hash_set<InodeId> visited_ancestors{directory};
  while (ancestors.back() != root_) {
    if (ancestors.back() == kRootInodeId) co_return {};
    CO_ASSIGN_OR_RETURN(
        const auto attributes,
        co_await client_.GetAttributes(ancestors.back(), Freshness::kDirectoryPermissions));
    if (!visited_ancestors.insert(InodeId{attributes.parent()}).second)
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
  for (const auto& location : nodes_.ListLocations(directory)) {
    const auto attributes = co_await client_.Lookup(GetRootCredentials(), parent, location.second,
                                                    Freshness::kDirectoryPermissions);
    if (attributes && InodeId{attributes->inode()} == directory) co_return location.second;
  }
  for (uint64_t cookie = 0;;) {
    CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                        co_await client_.ReadDirectory(GetRootCredentials(), parent, cookie));
    for (const DirectoryPage::Entry& entry : page.entries) {
      if (entry.inode == directory) co_return entry.name;
      cookie = entry.cookie;
    }
    if (page.is_end)
      co_return MakeError(ErrorCode::kNotFound, "directory={} left parent={}", directory, parent);
  }
}

}  // namespace epochfs::fuse
