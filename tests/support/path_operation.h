// Namespace operations as values, so that tests can list, draw and print them.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "client/client.h"

namespace epochfs {

struct PathOperation {
  enum class Type : uint8_t {
    kMakeNode,
    kLink,
    kUnlink,
    kRemoveDirectory,
    kRename,
    kSetAttributes,
    kSetXattr
  };

  Type type;
  std::string path;
  std::string argument;  // A new path, a symbolic link's target, an xattr's name or the changes.
  uint32_t flags = 0;    // A mode, or the flags of renameat2 or setxattr.
  std::optional<std::string> value;
};

PathOperation MakeNode(std::string path, uint32_t mode);
PathOperation MakeFile(std::string path, uint32_t permissions = 0644);
PathOperation MakeDirectory(std::string path, uint32_t permissions = 0777);
PathOperation MakeSymlink(std::string path, std::string target);
PathOperation LinkPath(std::string path, std::string new_path);
PathOperation UnlinkPath(std::string path);
PathOperation RemoveDirectory(std::string path);
PathOperation RenamePath(std::string path, std::string new_path, uint32_t flags = 0);
// `changes` is a pb::AttributeChanges in the text format.
PathOperation SetAttributes(std::string path, std::string changes);
PathOperation SetXattr(std::string path, std::string name, std::optional<std::string> value,
                       uint32_t flags = 0);

std::string FormatOperation(const PathOperation& operation);
Task<Status> ExecuteOperation(Client& client, Credentials caller, PathOperation operation);

}  // namespace epochfs
