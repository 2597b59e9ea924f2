#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "bench/backends/file_system.h"

namespace epochfs::bench {

struct CallSample {
  std::string_view name;  // Such as "create". Has static storage duration.
  std::string path;
  TimePoint start_time;
  Duration duration;
};

// Returns a view of `file_system` that appends each finished call, failed ones too, to `samples`.
// Both arguments must outlive the view and its files. Not thread-safe: each job has its own.
std::unique_ptr<FileSystem> CreateTimedFileSystem(FileSystem& file_system,
                                                  std::vector<CallSample>& samples);

}  // namespace epochfs::bench
