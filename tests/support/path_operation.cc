#include "support/path_operation.h"

#include <google/protobuf/text_format.h>

#include "client/paths.h"

namespace epochfs {

using enum PathOperation::Type;

PathOperation MakeNode(std::string path, uint32_t mode) {
  return {.type = kMakeNode, .path = std::move(path), .flags = mode};
}

PathOperation MakeFile(std::string path, uint32_t permissions) {
  return MakeNode(std::move(path), S_IFREG | permissions);
}

PathOperation MakeDirectory(std::string path, uint32_t permissions) {
  return MakeNode(std::move(path), S_IFDIR | permissions);
}

PathOperation MakeSymlink(std::string path, std::string target) {
  return {kMakeNode, std::move(path), std::move(target), S_IFLNK, {}};
}

PathOperation LinkPath(std::string path, std::string new_path) {
  return {.type = kLink, .path = std::move(path), .argument = std::move(new_path)};
}

PathOperation UnlinkPath(std::string path) { return {.type = kUnlink, .path = std::move(path)}; }

PathOperation RemoveDirectory(std::string path) {
  return {.type = kRemoveDirectory, .path = std::move(path)};
}

PathOperation RenamePath(std::string path, std::string new_path, uint32_t flags) {
  return {kRename, std::move(path), std::move(new_path), flags, {}};
}

PathOperation SetAttributes(std::string path, std::string changes) {
  return {.type = kSetAttributes, .path = std::move(path), .argument = std::move(changes)};
}

PathOperation SetXattr(std::string path, std::string name, std::optional<std::string> value,
                       uint32_t flags) {
  return {kSetXattr, std::move(path), std::move(name), flags, std::move(value)};
}

std::string FormatOperation(const PathOperation& operation) {
  return fmt::format("type={} path={:?} argument={:?} flags={:o}", operation.type, operation.path,
                     operation.argument, operation.flags);
}

namespace {

template <typename T>
Status DiscardValue(const Result<T>& result) {
  RETURN_IF_ERROR(result);
  return {};
}

Task<Status> ExecuteOnInode(Client& client, const Credentials& caller,
                            const PathOperation& operation) {
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await ResolvePath(client, caller, operation.path,
                                                                  /*should_follow=*/false));
  const InodeId inode_id{attributes.inode()};
  if (operation.type == kLink) {
    CO_ASSIGN_OR_RETURN(const auto entry,
                        co_await ResolveParent(client, caller, operation.argument));
    co_return DiscardValue(co_await client.Link(caller, inode_id, entry.parent, entry.name));
  }
  if (operation.type == kSetXattr) {
    co_return co_await client.SetXattr(caller, inode_id, operation.argument, operation.value,
                                       operation.flags);
  }
  pb::AttributeChanges changes;
  CHECK(google::protobuf::TextFormat::ParseFromString(operation.argument, &changes));
  co_return DiscardValue(co_await client.SetAttributes(caller, inode_id, changes));
}

}  // namespace

Task<Status> ExecuteOperation(Client& client, Credentials caller, PathOperation operation) {
  if (operation.type == kLink || operation.type == kSetAttributes || operation.type == kSetXattr) {
    co_return co_await ExecuteOnInode(client, caller, operation);
  }
  CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client, caller, operation.path));
  const auto& [parent, name] = entry;
  if (operation.type == kUnlink) co_return co_await client.Unlink(caller, parent, name);
  if (operation.type == kRemoveDirectory) {
    co_return co_await client.RemoveDirectory(caller, parent, name);
  }
  if (operation.type == kRename) {
    CO_ASSIGN_OR_RETURN(const auto destination,
                        co_await ResolveParent(client, caller, operation.argument));
    if (operation.flags == RENAME_EXCHANGE) {
      co_return co_await client.Exchange(caller, parent, name, destination.parent,
                                         destination.name);
    }
    co_return co_await client.Rename(caller, parent, name, destination.parent, destination.name,
                                     operation.flags != 0);
  }
  if (S_ISLNK(operation.flags)) {
    co_return DiscardValue(co_await client.MakeSymlink(caller, parent, name, operation.argument));
  }
  co_return DiscardValue(co_await client.MakeNode(caller, parent, name, operation.flags));
}

}  // namespace epochfs
