#include "tree/parallel_walk.h"

#include <algorithm>
#include <condition_variable>
#include <filesystem>
#include <list>
#include <mutex>
#include <optional>
#include <ranges>
#include <system_error>
#include <thread>
#include <vector>

namespace epochfs::tree {
namespace {

// A directory with more unvisited names than this per thread gets another thread before other
// directories are opened, because it would otherwise finish long after them.
constexpr size_t kMaxNamesPerThread = 1000;

// Hands out a directory's names to the threads that share it.
struct NameQueue {
  size_t CountRemainingNames() const {
    return names.size() - std::min<size_t>(names.size(), next_index);
  }

  std::vector<std::string> names;
  std::atomic<size_t> next_index = 0;
};

struct OpenDirectory {
  OpenDirectory* parent;  // Null for the root.
  std::string name;       // The root's is its path.
  std::unique_ptr<DirectoryVisitor> visitor;
  NameQueue non_directories;
  std::atomic<bool> has_errors = false;
  // Walk::mutex_ guards the rest.
  std::vector<std::string> subdirectory_names;  // Those without a job.
  size_t non_directory_job_count = 0;
  size_t pending_count = 1;  // The listing, running jobs and unfinished subdirectories.
  std::list<OpenDirectory>::iterator position;
};

std::string GetPath(const OpenDirectory& directory) {
  std::vector<const std::string*> names;
  for (const OpenDirectory* next = &directory; next != nullptr; next = next->parent) {
    names.push_back(&next->name);
  }
  std::filesystem::path path;
  for (const std::string* name : std::views::reverse(names)) path /= *name;
  return path;
}

class Walk {
 public:
  Walk(const WalkOptions& options, Progress& progress) : options_(options), progress_(progress) {}

  void Run(std::unique_ptr<DirectoryVisitor> root, const std::string& root_path) {
    std::vector<std::jthread> threads(options_.thread_count - 1);
    try {
      for (std::jthread& thread : threads) thread = std::jthread([this] { RunJobs(std::nullopt); });
    } catch (const std::system_error& error) {
      {
        const std::scoped_lock lock(mutex_);
        is_finished_ = true;
      }
      state_changed_.notify_all();
      threads.clear();
      const std::string action = fmt::format(
          "cannot start {} threads; lower --threads or raise the limits", options_.thread_count);
      RecordOutcome(MakeSystemError(error.code().value(), action), root_path, progress_);
      return;
    }
    RunJobs(StartDirectory(nullptr, root_path, std::move(root)));
  }

 private:
  struct Job {
    OpenDirectory* directory;
    std::string subdirectory_name;  // If empty, the job visits non-directories.
  };

  enum class Priority : uint8_t {
    kHigh,
    kLow,  // Another thread for the non-directories, which competes for the directory's lock.
    kNoJob,
  };

  // Each step returns the thread's next job in the same subtree, if there is one. So every open
  // directory has a running thread below it.
  void RunJobs(std::optional<Job> job) {
    while (job || (job = WaitForJob())) {
      job = job->subdirectory_name.empty()
                ? VisitNonDirectories(*job->directory)
                : VisitSubdirectory(*job->directory, job->subdirectory_name);
    }
  }

  // Chooses the directory with the fewest pending items, because the creation and the removal of a
  // subdirectory also need its parent's lock. Returns nullopt at the end of the walk.
  std::optional<Job> WaitForJob() {
    const auto get_rank = [this](const OpenDirectory& directory) {
      return std::pair(GetPriority(directory), directory.pending_count);
    };
    std::unique_lock lock(mutex_);
    for (; !is_finished_; state_changed_.wait(lock)) {
      const auto directory = std::ranges::min_element(directories_, {}, get_rank);
      if (directory == directories_.end() || GetPriority(*directory) == Priority::kNoJob) continue;
      ++directory->pending_count;
      state_changed_.notify_one();  // There may be more jobs.
      return TakeJob(*directory);
    }
    return std::nullopt;
  }

  // These three require mutex_.
  bool AcceptsThread(const OpenDirectory& directory, size_t names_per_thread) const {
    const size_t job_count = directory.non_directory_job_count;
    return job_count < options_.threads_per_directory &&
           directory.non_directories.CountRemainingNames() > job_count * names_per_thread;
  }

  Priority GetPriority(const OpenDirectory& directory) const {
    if (is_stopped_) return Priority::kNoJob;
    if (!directory.subdirectory_names.empty() || AcceptsThread(directory, kMaxNamesPerThread))
      return Priority::kHigh;
    return AcceptsThread(directory, /*names_per_thread=*/0) ? Priority::kLow : Priority::kNoJob;
  }

  Job TakeJob(OpenDirectory& directory) {
    Job job{.directory = &directory};
    if (directory.subdirectory_names.empty() || AcceptsThread(directory, kMaxNamesPerThread)) {
      ++directory.non_directory_job_count;
    } else {
      job.subdirectory_name = std::move(directory.subdirectory_names.back());
      directory.subdirectory_names.pop_back();
    }
    return job;
  }

  std::optional<Job> StartDirectory(OpenDirectory* parent, const std::string& name,
                                    std::unique_ptr<DirectoryVisitor> visitor) {
    Result<std::vector<DirectoryEntry>> entries = visitor->ListEntries();
    std::unique_lock lock(mutex_);
    OpenDirectory& directory = directories_.emplace_back(parent, name, std::move(visitor));
    directory.position = std::prev(directories_.end());
    if (entries) {
      for (DirectoryEntry& entry : *entries) {
        (entry.is_directory ? directory.subdirectory_names : directory.non_directories.names)
            .push_back(std::move(entry.name));
      }
      if (entries->size() > 1) state_changed_.notify_one();
    }
    lock.unlock();
    if (!entries) RecordEntry(directory, "", std::unexpected(entries.error()));
    return ReleaseDirectory(&directory);
  }

  std::optional<Job> VisitNonDirectories(OpenDirectory& directory) {
    NameQueue& queue = directory.non_directories;
    for (size_t index = 0; !is_stopped_ && (index = queue.next_index++) < queue.names.size();) {
      const std::string& name = queue.names[index];
      RecordEntry(directory, name, directory.visitor->VisitNonDirectory(name));
    }
    return ReleaseDirectory(&directory);
  }

  std::optional<Job> VisitSubdirectory(OpenDirectory& parent, const std::string& name) {
    Result<std::unique_ptr<DirectoryVisitor>> visitor = parent.visitor->EnterSubdirectory(name);
    if (visitor && *visitor) return StartDirectory(&parent, name, *std::move(visitor));
    RecordEntry(parent, name, visitor ? Status() : std::unexpected(visitor.error()));
    return ReleaseDirectory(&parent);
  }

  // Replaces one pending item of `directory` with its next job. Without one, ends that item, and
  // after the last item finishes `directory` and repeats this for its parent.
  std::optional<Job> ReleaseDirectory(OpenDirectory* directory) {
    std::unique_lock lock(mutex_);
    while (directory != nullptr) {
      if (GetPriority(*directory) == Priority::kHigh) return TakeJob(*directory);
      if (--directory->pending_count > 0) return std::nullopt;
      lock.unlock();
      FinishDirectory(*directory);
      lock.lock();
      directories_.erase(std::exchange(directory, directory->parent)->position);
    }
    is_finished_ = true;
    state_changed_.notify_all();
    return std::nullopt;
  }

  void FinishDirectory(OpenDirectory& directory) {
    if (!is_stopped_) {
      const Status outcome = directory.visitor->Finish(directory.has_errors);
      if (!outcome || !directory.has_errors) RecordEntry(directory, "", outcome);
    }
    if (directory.parent != nullptr && directory.has_errors) directory.parent->has_errors = true;
    directory.visitor.reset();
  }

  // An empty `name` is `directory` itself.
  void RecordEntry(OpenDirectory& directory, const std::string& name, const Status& outcome) {
    std::filesystem::path path;
    if (!outcome) {
      directory.has_errors = true;
      if (options_.stops_without_space && outcome.error().code == ErrorCode::kNoSpace) {
        is_stopped_ = true;
      }
      path = GetPath(directory);
      if (!name.empty()) path /= name;
    }
    RecordOutcome(outcome, path, progress_);
  }

  const WalkOptions options_;
  Progress& progress_;
  std::atomic<bool> is_stopped_ = false;

  std::mutex mutex_;  // Guards the following.
  std::condition_variable state_changed_;
  std::list<OpenDirectory> directories_;
  bool is_finished_ = false;
};

}  // namespace

void WalkInParallel(Result<std::unique_ptr<DirectoryVisitor>> root, const std::string& root_path,
                    const WalkOptions& options, Progress& progress) {
  if (root && *root) {
    Walk(options, progress).Run(*std::move(root), root_path);
  } else {
    RecordOutcome(root ? Status() : std::unexpected(root.error()), root_path, progress);
  }
}

void RecordOutcome(const Status& outcome, const std::string& path, Progress& progress) {
  if (outcome) {
    ++progress.entry_count;
  } else {
    ++progress.error_count;
    progress.report_error(fmt::format("{:?}: {}", path, outcome.error().message));
  }
}

}  // namespace epochfs::tree
