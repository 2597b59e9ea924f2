// Visits a directory tree on many threads.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "tree/host_file.h"

namespace epochfs::tree {

// Any thread may read the counts during a walk.
struct Progress {
  std::atomic<uint64_t> entry_count = 0;      // Removed, copied or found unchanged.
  std::atomic<uint64_t> unchanged_count = 0;  // Non-directories that an earlier run has copied.
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<uint64_t> error_count = 0;
  // Called on any thread for each entry that fails. The message starts with its quoted path.
  std::function<void(const std::string& message)> report_error;
};

// The work on one open directory. Its entries are visited concurrently, and it outlives the
// visitors of its subdirectories.
class DirectoryVisitor {
 public:
  virtual ~DirectoryVisitor() = default;

  virtual Result<std::vector<DirectoryEntry>> ListEntries() = 0;
  virtual Status VisitNonDirectory(const std::string& name) = 0;
  // Returns null if nothing remains to be done for the subdirectory.
  virtual Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) = 0;
  // Called once after all entries. `has_errors` tells whether anything below has failed.
  virtual Status Finish(bool has_errors) = 0;
};

struct WalkOptions {
  uint32_t thread_count;
  // Linux serializes the changes of one directory, so further threads would only wait there.
  uint32_t threads_per_directory;
  bool stops_without_space = false;  // Whether an entry's kNoSpace ends the walk.
};

// Continues after an error. Each thread goes depth first, so at most the thread count times the
// tree's depth of visitors exist. The threads work in different directories as long as there are
// enough.
// `root` is like a result of EnterSubdirectory, and `root_path` is for messages.
void WalkInParallel(Result<std::unique_ptr<DirectoryVisitor>> root, const std::string& root_path,
                    const WalkOptions& options, Progress& progress);

// Counts the outcome for the entry at `path`, and reports it if it is an error.
void RecordOutcome(const Status& outcome, const std::string& path, Progress& progress);

}  // namespace epochfs::tree
