#include "client/snapshots/snapshot_browser.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/files/file_cloner.h"
#include "client/instance_supervisor.h"
#include "client/snapshots/snapshot_file.h"
#include "client/snapshots/snapshot_list.h"
#include "protocol/permissions.h"

namespace epochfs {

struct SnapshotBrowser::State {
  // Runs `operation(SnapshotList&)`.
  template <typename Operation,
            typename ResultTask = std::invoke_result_t<Operation, SnapshotList&>>
  ResultTask RunOnList(InodeId owner, Operation operation) {
    return supervisor.RunRepeatableQuery(
        [this, owner, operation](ClientInstance& instance) -> ResultTask {
          SnapshotList list(instance, cache, owner, root);
          co_return co_await std::invoke(operation, list);
        });
  }

  // Runs `operation(SnapshotNamespace&)` unless the snapshot of `node` is deleted.
  template <typename Operation,
            typename ResultTask = std::invoke_result_t<Operation, SnapshotNamespace&>>
  ResultTask RunOnSnapshot(Node node, uint32_t uid, Operation operation) {
    return supervisor.RunRepeatableQuery(
        [this, node, uid, operation](ClientInstance& instance) -> ResultTask {
          CO_ASSIGN_OR_RETURN(const uint32_t slot,
                              co_await cache.catalog.GetSlot(instance, node.snapshot_id));
          SnapshotNamespace snapshot(instance, cache, node.snapshot_id, slot, uid);
          auto result = co_await operation(snapshot);
          if (!HasErrorCode(result, ErrorCode::kStale)) co_return result;
          cache.catalog.ExpireLease();
          CO_RETURN_IF_ERROR(co_await cache.catalog.GetSlot(instance, node.snapshot_id));
          co_return MakeError(ErrorCode::kIo, "snapshot_id={} is damaged: {}", node.snapshot_id,
                              result.error().message);
        });
  }

  Result<std::shared_ptr<SnapshotFile>> FindFile(FileHandle handle) const {
    if (const auto entry = files.find(handle); entry != files.end()) return entry->second;
    return MakeError(ErrorCode::kBadDescriptor, "handle={} is not open", handle);
  }

  Task<Result<MappedRange>> MapRange(FileHandle handle, uint64_t offset, uint64_t length) {
    CO_ASSIGN_OR_RETURN(const auto file, FindFile(handle));
    co_return co_await RunOnSnapshot(file->node(), file->uid(), [&](SnapshotNamespace& snapshot) {
      return file->MapRange(snapshot, offset, length);
    });
  }

  InstanceSupervisor& supervisor;
  SnapshotMetadataCache cache{};
  absl::flat_hash_map<FileHandle, std::shared_ptr<SnapshotFile>> files{};
  InodeId root = kRootInodeId;
  uint64_t last_handle = kHandleBit;
};

SnapshotBrowser::SnapshotBrowser(InstanceSupervisor& supervisor)
    : state_(std::make_unique<State>(supervisor)) {}

SnapshotBrowser::~SnapshotBrowser() = default;

void SnapshotBrowser::UseTimesAsNames() { state_->cache.catalog.UseTimesAsNames(); }

void SnapshotBrowser::SetRoot(InodeId root) { state_->root = root; }

Task<Result<FoundNode>> SnapshotBrowser::FindList(InodeId directory) {
  return state_->RunOnList(directory, &SnapshotList::Find);
}

Task<Result<FoundNode>> SnapshotBrowser::Lookup(const Credentials& caller, Node parent,
                                                std::string_view name) {
  if (parent.is_list()) {
    return state_->RunOnList(
        parent.inode, [=, &caller](SnapshotList& list) { return list.Lookup(caller, name); });
  }
  return state_->RunOnSnapshot(parent, caller.uid(), [=, &caller](SnapshotNamespace& snapshot) {
    return snapshot.Lookup(caller, parent, name);
  });
}

Task<Result<pb::Attributes>> SnapshotBrowser::GetAttributes(Node node) {
  if (node.is_list())
    co_return co_await state_->RunOnList(node.inode, &SnapshotList::GetAttributes);
  const auto find_node = [&](SnapshotNamespace& snapshot) {
    return snapshot.FindNode(node.inode, node.list_owner);
  };
  CO_ASSIGN_OR_RETURN(FoundNode found,
                      co_await state_->RunOnSnapshot(node, kUnattributedUid, find_node));
  co_return std::move(found.attributes);
}

Task<Result<DirectoryPage>> SnapshotBrowser::ReadDirectory(const Credentials& caller,
                                                           Node directory, uint64_t cookie,
                                                           bool should_prefetch) {
  if (directory.is_list()) {
    co_return co_await state_->RunOnList(
        directory.inode, [&](SnapshotList& list) { return list.ReadDirectory(cookie); });
  }
  auto page =
      co_await state_->RunOnSnapshot(directory, caller.uid(), [&](SnapshotNamespace& snapshot) {
        return snapshot.ReadDirectory(caller, directory, cookie, should_prefetch);
      });
  if (page && directory.inode == directory.list_owner)
    page->parent = GetVisibleListId(directory.inode);
  co_return page;
}

Task<Result<std::string>> SnapshotBrowser::ReadSymlink(Node node) {
  if (!node.is_list()) {
    const auto get_state = [&](SnapshotNamespace& snapshot) {
      return snapshot.GetState(node.inode);
    };
    CO_ASSIGN_OR_RETURN(const auto state,
                        co_await state_->RunOnSnapshot(node, kUnattributedUid, get_state));
    if (S_ISLNK(state->attributes().mode())) co_return state->symlink_target();
  }
  co_return MakeError(ErrorCode::kInvalidArgument, "inode={} is not a symbolic link", node.inode);
}

Task<Result<pb::GetXattrResponse>> SnapshotBrowser::GetXattr(const Credentials& caller, Node node,
                                                             std::string_view name) {
  if (node.is_list()) {
    if (name.empty()) co_return {};
    co_return MakeError(ErrorCode::kNoAttribute, "{} has no attribute {:?}", kSnapshotListName,
                        name);
  }
  co_return co_await state_->RunOnSnapshot(node, caller.uid(), [&](SnapshotNamespace& snapshot) {
    return snapshot.GetXattr(caller, node.inode, name);
  });
}

Task<Result<OpenedFile>> SnapshotBrowser::Open(const Credentials& caller, Node node, int flags) {
  CO_ASSIGN_OR_RETURN(pb::Attributes attributes, co_await GetAttributes(node));
  if (!S_ISREG(attributes.mode())) {
    co_return MakeError(
        S_ISDIR(attributes.mode()) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
        "inode={} with mode={:o} is not a regular file", node.inode, attributes.mode());
  }
  if ((flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0) co_return MakeReadOnlyError();
  CO_RETURN_IF_ERROR(CheckAccess(caller, attributes, R_OK));
  const auto get_state = [&](SnapshotNamespace& snapshot) { return snapshot.GetState(node.inode); };
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await state_->RunOnSnapshot(node, caller.uid(), get_state));
  const FileHandle handle{++state_->last_handle};
  state_->files.emplace(handle, std::make_shared<SnapshotFile>(node, *state, caller.uid()));
  co_return OpenedFile{.handle = handle, .attributes = std::move(attributes)};
}

Status SnapshotBrowser::Close(FileHandle file) {
  RETURN_IF_ERROR(state_->FindFile(file));
  state_->files.erase(file);
  return {};
}

Result<Node> SnapshotBrowser::GetNode(FileHandle file) const {
  ASSIGN_OR_RETURN(const auto open_file, state_->FindFile(file));
  return open_file->node();
}

Task<Result<pb::Attributes>> SnapshotBrowser::GetOpenFileAttributes(FileHandle file) {
  CO_ASSIGN_OR_RETURN(const Node node, GetNode(file));
  co_return co_await GetAttributes(node);
}

Task<Result<BytesList>> SnapshotBrowser::Read(FileHandle file, uint64_t offset, uint64_t length) {
  CO_ASSIGN_OR_RETURN(const auto open_file, state_->FindFile(file));
  co_return co_await state_->RunOnSnapshot(
      open_file->node(), open_file->uid(),
      [&](SnapshotNamespace& snapshot) { return open_file->Read(snapshot, offset, length); });
}

Task<Result<uint64_t>> SnapshotBrowser::Seek(FileHandle file, uint64_t offset, int whence) {
  return FileReader::SeekInRanges(std::bind_front(&State::MapRange, state_.get(), file), offset,
                                  whence);
}

Task<Result<MappedRange>> SnapshotBrowser::MapCloneSource(FileHandle file, uint64_t offset,
                                                          uint64_t length) {
  return epochfs::MapCloneSource(std::bind_front(&State::MapRange, state_.get(), file), offset,
                                 length);
}

Task<Status> SnapshotBrowser::SetLock(FileHandle file, pb::FileLock::Type type) {
  CO_RETURN_IF_ERROR(state_->FindFile(file));
  if (type == pb::FileLock::EXCLUSIVE) co_return MakeReadOnlyError();
  co_return {};
}

}  // namespace epochfs
