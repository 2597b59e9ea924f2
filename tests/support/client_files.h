// File operations by path for tests. They act as the superuser.
#pragma once

#include <string>
#include <vector>

#include "client/paths.h"

namespace epochfs {

const Credentials& GetSuperuser();

// Creates or replaces the file.
Task<Status> WriteFile(Client& client, std::string path, std::string content);
Task<Result<std::string>> ReadFile(Client& client, std::string path);
Task<Result<std::string>> ReadFile(Client& client, FileHandle file, uint64_t offset = 0,
                                   uint64_t length = UINT64_MAX);
// Creates or replaces `target_path` as `cp` does, and returns the number of cloned bytes.
Task<Result<uint64_t>> CloneFile(Client& client, std::string source_path, std::string target_path);
Task<Result<FileHandle>> OpenFileHandle(Client& client, std::string path, int flags);
Task<Result<pb::Attributes>> StatPath(Client& client, std::string path);
Task<Result<InodeId>> MakeDirectory(Client& client, std::string path);
Task<Status> UnlinkPath(Client& client, std::string path);
Task<Status> RenamePath(Client& client, std::string path, std::string new_path);
// Returns the names in ascending order.
Task<Result<std::vector<std::string>>> ListNames(Client& client, std::string path);

}  // namespace epochfs
