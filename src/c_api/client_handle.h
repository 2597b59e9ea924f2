#pragma once

#include "c_api/call_executor.h"
#include "client/paths.h"
#include "epochfs/epochfs.h"

// All but `executor` is used only on the executor's thread.
struct epochfs_client {
  epochfs::c_api::CallExecutor executor;
  epochfs::Credentials caller;
  std::unique_ptr<epochfs::ConnectionPool> pool;
  std::unique_ptr<epochfs::Client> core;
};

namespace epochfs::c_api {

inline epochfs_attributes ConvertAttributes(const pb::Attributes& attributes) {
  return {.inode = attributes.inode(),
          .size = attributes.size(),
          .atime_ns = attributes.atime_ns(),
          .mtime_ns = attributes.mtime_ns(),
          .ctime_ns = attributes.ctime_ns(),
          .mode = attributes.mode(),
          .uid = attributes.uid(),
          .gid = attributes.gid(),
          .link_count = attributes.link_count()};
}

}  // namespace epochfs::c_api
