#include "tree/parallel_walk.h"

#include <algorithm>
#include <condition_variable>
#include <filesystem>
#include <list>
#include <mutex>
#include <ranges>
#include <system_error>
#include <thread>
#include <vector>

namespace epochfs::tree {
namespace {

// Hands out a directory's names to the threads that share it.
struct NameQueue {
  std::vector<std::string> names;
  std::atomic<size_t> next_index = 0;
};

struct OpenDirectory {
  OpenDirectory* parent;  // Null for the root.
  std::string name;       // The root's is its path.
  std::unique_ptr<DirectoryVisitor> visitor;
  NameQueue non_directories;
  std::atomic<size_t> pending_count = 1;  // The listing, jobs and unfinished subdirectories.
  std::atomic<bool> has_errors = false;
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
    std::vector<std::jthread> threads(options_.thread_count);
    try {
      for (std::jthread& thread : threads) thread = std::jthread([this] { RunJobs(); });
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
    StartDirectory(nullptr, root_path, std::move(root));
  }

 private:
  struct Job {
    OpenDirectory* directory;
    std::string subdirectory_name;  // If empty, the job visits non-directories.
  };

  void RunJobs() {
    while (true) {
      std::unique_lock lock(mutex_);
      state_changed_.wait(lock, [this] { return is_finished_ || !jobs_.empty(); });
      if (is_finished_) return;
      const Job job = std::move(jobs_.back());
      jobs_.pop_back();
      lock.unlock();
      if (job.subdirectory_name.empty()) {
        VisitNonDirectories(*job.directory);
      } else {
        VisitSubdirectory(*job.directory, job.subdirectory_name);
      }
    }
  }

  void StartDirectory(OpenDirectory* parent, const std::string& name,
                      std::unique_ptr<DirectoryVisitor> visitor) {
    Result<std::vector<DirectoryEntry>> entries = ListDirectory(visitor->GetListedDirectory());
    std::unique_lock lock(mutex_);
    OpenDirectory& directory = directories_.emplace_front(parent, name, std::move(visitor));
    directory.position = directories_.begin();
    if (entries) AddJobs(directory, std::move(*entries));
    lock.unlock();
    if (!entries) RecordEntry(directory, "", std::unexpected(entries.error()));
    ReleaseDirectory(&directory);
  }

  // Requires mutex_.
  void AddJobs(OpenDirectory& directory, std::vector<DirectoryEntry> entries) {
    const size_t previous_count = jobs_.size();
    std::vector<std::string>& names = directory.non_directories.names;
    for (DirectoryEntry& entry : entries) {
      if (entry.is_directory) {
        jobs_.push_back({.directory = &directory, .subdirectory_name = std::move(entry.name)});
      } else {
        names.push_back(std::move(entry.name));
      }
    }
    jobs_.insert(jobs_.end(), std::min<size_t>(names.size(), options_.threads_per_directory),
                 {.directory = &directory});
    directory.pending_count += jobs_.size() - previous_count;
    state_changed_.notify_all();
  }

  void VisitNonDirectories(OpenDirectory& directory) {
    NameQueue& queue = directory.non_directories;
    for (size_t index = 0; !is_stopped_ && (index = queue.next_index++) < queue.names.size();) {
      const std::string& name = queue.names[index];
      RecordEntry(directory, name, directory.visitor->VisitNonDirectory(name));
    }
    ReleaseDirectory(&directory);
  }

  void VisitSubdirectory(OpenDirectory& parent, const std::string& name) {
    if (!is_stopped_) {
      Result<std::unique_ptr<DirectoryVisitor>> visitor = parent.visitor->EnterSubdirectory(name);
      if (visitor && *visitor) {
        StartDirectory(&parent, name, *std::move(visitor));
        return;
      }
      RecordEntry(parent, name, visitor ? Status() : std::unexpected(visitor.error()));
    }
    ReleaseDirectory(&parent);
  }

  // Ends one pending item of `directory`, and finishes each ancestor that has no other.
  void ReleaseDirectory(OpenDirectory* directory) {
    while (directory != nullptr && --directory->pending_count == 0) {
      if (!is_stopped_) {
        const Status outcome = directory->visitor->Finish(directory->has_errors);
        if (!outcome || !directory->has_errors) RecordEntry(*directory, "", outcome);
      }
      OpenDirectory* parent = directory->parent;
      if (parent != nullptr && directory->has_errors) parent->has_errors = true;
      directory->visitor.reset();
      const std::scoped_lock lock(mutex_);
      directories_.erase(directory->position);
      directory = parent;
      if (directory == nullptr) {
        is_finished_ = true;
        state_changed_.notify_all();
      }
    }
  }

  // An empty `name` is `directory` itself.
  void RecordEntry(OpenDirectory& directory, const std::string& name, const Status& outcome) {
    std::filesystem::path path;
    if (!outcome) {
      directory.has_errors = true;
      if (outcome.error().code == ErrorCode::kNoSpace) is_stopped_ = true;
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
  std::vector<Job> jobs_;  // A stack.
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
