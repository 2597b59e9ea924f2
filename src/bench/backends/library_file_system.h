#pragma once

#include <memory>

#include "bench/backends/file_system.h"
#include "client/client.h"

namespace epochfs::bench {

// Makes each call through `client`, which must outlive the result, with this process's credentials.
std::unique_ptr<FileSystem> CreateLibraryFileSystem(Client& client);

}  // namespace epochfs::bench
