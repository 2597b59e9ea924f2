#include "cli/admin/admin_client.h"

#include <sys/stat.h>

#include "client/paths.h"

namespace epochfs {

Task<Result<InodeId>> ResolveDirectoryArgument(Client& client, const Credentials& caller,
                                               std::string path) {
  const auto directory = co_await ResolvePath(client, caller, path, /*should_follow=*/true);
  if (!directory || !S_ISDIR(directory->mode())) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "PATH={:?}, relative to the root of the file system: {}", path,
                        directory ? "not a directory" : directory.error().message);
  }
  // In a mount's subdirectory, the user would expect "." to select only that.
  if (InodeId{directory->inode()} == kRootInodeId && path.starts_with('.')) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "PATH={:?} is not relative to the working directory; for the whole file "
                        "system, pass `/`",
                        path);
  }
  co_return InodeId{directory->inode()};
}

}  // namespace epochfs
