// Steps that several workloads share. They run inside jobs.
#pragma once

#include <chrono>
#include <string>

#include "base/units.h"
#include "bench/backends/file_system.h"
#include "bench/workloads/file_content.h"

namespace epochfs::bench {

// Jobs on worker threads have no Runtime, so the benchmark reads this clock everywhere.
using Clock = std::chrono::steady_clock;

// Creates `path`, writes its content in calls of `call_size` bytes, and closes it.
Task<Status> WriteFile(FileSystem& file_system, const std::string& path, FilePlan plan,
                       size_t call_size, bool should_fsync);

// Reads `path` to its end. Fails with kCorrupt unless it exists with exactly the planned content.
Task<Status> VerifyFile(FileSystem& file_system, const std::string& path, FilePlan plan);

// For a call on a file that must exist: turns kNotFound into kCorrupt.
template <typename T>
Result<T> RequireExistence(Result<T> result) {
  if (HasErrorCode(result, ErrorCode::kNotFound)) result.error().code = ErrorCode::kCorrupt;
  return result;
}

// Turns a failure with `code` into a success.
Status IgnoreErrorCode(Status status, ErrorCode code);

}  // namespace epochfs::bench
