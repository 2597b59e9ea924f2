#include "tree/parallel_walk.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <condition_variable>
#include <fstream>
#include <mutex>
#include <set>

#include "support/temporary_directory.h"

namespace epochfs::tree {
namespace {

constexpr uint32_t kThreadCount = 4;

struct WalkRecord {
  std::mutex mutex;
  std::condition_variable file_visited;
  std::vector<const DirectoryVisitor*> first_visitors;  // Of the first kThreadCount files.
  size_t open_count = 0;
  size_t max_open_count = 0;
};

// The first visits of files block until kThreadCount of them run at once.
class RecordingVisitor : public DirectoryVisitor {
 public:
  RecordingVisitor(const Location& location, WalkRecord& record)
      : directory_(OpenHostFile(location, O_RDONLY, "cannot open").value()), record_(record) {
    const std::scoped_lock lock(record_.mutex);
    record_.max_open_count = std::max(record_.max_open_count, ++record_.open_count);
  }

  Result<std::vector<DirectoryEntry>> ListEntries() override { return ListDirectory(directory_); }

  Status VisitNonDirectory(const std::string& /*name*/) override {
    std::unique_lock lock(record_.mutex);
    if (record_.first_visitors.size() < kThreadCount) record_.first_visitors.push_back(this);
    record_.file_visited.notify_all();
    EXPECT_TRUE(record_.file_visited.wait_for(lock, std::chrono::minutes(1), [this] {
      return record_.first_visitors.size() == kThreadCount;
    }));
    return {};
  }

  Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) override {
    return std::make_unique<RecordingVisitor>(directory_.GetChild(name), record_);
  }

  Status Finish(bool /*has_errors*/) override {
    const std::scoped_lock lock(record_.mutex);
    --record_.open_count;
    return {};
  }

 private:
  const HostFile directory_;
  WalkRecord& record_;
};

// Returns the number of new entries. Each directory has `width`, and only the deepest have files.
size_t CreateTree(const std::filesystem::path& root, size_t depth, size_t width) {
  size_t entry_count = width;
  for (size_t index = 0; index < width; ++index) {
    const std::filesystem::path path = root / std::to_string(index);
    if (depth == 0) {
      std::ofstream(path).close();
    } else {
      std::filesystem::create_directory(path);
      entry_count += CreateTree(path, depth - 1, width);
    }
  }
  return entry_count;
}

void WalkNewTree(size_t depth, size_t width, WalkRecord& record) {
  const TemporaryDirectory root;
  const size_t entry_count = 1 + CreateTree(root.path(), depth, width);
  Progress progress;
  WalkInParallel(std::make_unique<RecordingVisitor>(Location{AT_FDCWD, root.path()}, record),
                 root.path(), {.thread_count = kThreadCount, .threads_per_directory = kThreadCount},
                 progress);
  EXPECT_EQ(progress.entry_count, entry_count);
  EXPECT_EQ(record.open_count, 0);
}

size_t CountFirstDirectories(const WalkRecord& record) {
  return std::set(record.first_visitors.begin(), record.first_visitors.end()).size();
}

TEST(ParallelWalkTest, ThreadsWorkInDifferentDirectories) {
  WalkRecord record;
  WalkNewTree(/*depth=*/1, /*width=*/4 * kThreadCount, record);
  EXPECT_EQ(CountFirstDirectories(record), kThreadCount);
}

TEST(ParallelWalkTest, ThreadsShareTheOnlyDirectory) {
  WalkRecord record;
  WalkNewTree(/*depth=*/0, /*width=*/kThreadCount, record);
  EXPECT_EQ(record.first_visitors.size(), kThreadCount);
}

TEST(ParallelWalkTest, EachThreadKeepsOnlyItsAncestorsOpen) {
  constexpr size_t kDepth = 4;
  WalkRecord record;
  WalkNewTree(kDepth, /*width=*/4, record);
  EXPECT_LE(record.max_open_count, 1 + (kThreadCount * kDepth));
}

}  // namespace
}  // namespace epochfs::tree
