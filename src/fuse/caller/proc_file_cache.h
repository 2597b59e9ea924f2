#pragma once

#include <fmt/core.h>
#include <sys/types.h>

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/generational_map.h"

namespace epochfs::fuse {

// Keeps the recently read files of one kind in /proc open, because opening costs more than reading.
// The kernel generates their content at each read, so no result is outdated. Thread-safe.
class ProcFileCache {
 public:
  struct Key {
    pid_t thread_id = 0;
    int descriptor = 0;
  };
  using Buffer = std::array<char, 8192>;  // Holds a kernel stack, which has up to 64 frames.

  // In `path_format`, {0} is the thread id and {1} the descriptor. It must outlive the cache.
  explicit ProcFileCache(std::string_view path_format) : path_format_(path_format) {}

  // Returns the start of the file within `buffer`, or nullopt on failure.
  std::optional<std::string_view> ReadPrefix(Key key, Buffer& buffer);

 private:
  std::string_view path_format_;
  std::mutex mutex_;
  GenerationalMap<std::pair<pid_t, int>, std::shared_ptr<FileDescriptor>, 200> files_;
};

}  // namespace epochfs::fuse
