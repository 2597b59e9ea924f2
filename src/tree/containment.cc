#include "tree/containment.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <atomic>
#include <utility>

#include "tree/parallel_walk.h"

namespace epochfs::tree {
namespace {

constexpr std::string_view kAction = "cannot open";

struct statx ReadExtendedStatus(const HostFile& file) {
  struct statx status = {};
  statx(file.descriptor.get(), "", AT_EMPTY_PATH, STATX_CTIME | STATX_MNT_ID, &status);
  return status;
}

std::pair<int64_t, uint32_t> ReadChangeTime(const HostFile& file) {
  const statx_timestamp time = ReadExtendedStatus(file).stx_ctime;
  return {time.tv_sec, time.tv_nsec};
}

bool IsOnFuse(const HostFile& file) {
  struct statfs status = {};
  return fstatfs(file.descriptor.get(), &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
}

// ".." leaves a bind mount or a subdirectory mount before it reaches the file system's root.
bool MayBeOnTwoMountsOfOneFileSystem(const HostFile& first, const HostFile& second) {
  if (first.status.st_dev != second.status.st_dev) return IsOnFuse(first) && IsOnFuse(second);
  return ReadExtendedStatus(first).stx_mnt_id != ReadExtendedStatus(second).stx_mnt_id;
}

bool HasAncestor(const HostFile& start, const HostFile& ancestor) {
  Result<HostFile> directory = OpenHostFile(start.GetChild("."), O_PATH, kAction);
  while (directory && !IsSameFile(*directory, ancestor)) {
    Result<HostFile> parent = OpenHostFile(directory->GetChild(".."), O_PATH, kAction);
    if (parent && IsSameFile(*parent, *directory)) return false;
    directory = std::move(parent);
  }
  return directory.has_value();
}

class DirectoryFinder : public DirectoryVisitor {
 public:
  struct Search {
    const HostFile& target;
    std::atomic<bool> is_found = false;
  };

  static Result<std::unique_ptr<DirectoryVisitor>> Open(CachedDirectory& parent,
                                                        const std::string& name, Search& search) {
    if (search.is_found) return nullptr;
    ASSIGN_OR_RETURN(HostFile directory, parent.OpenChild(name, O_RDONLY | O_DIRECTORY));
    if (IsSameFile(directory, search.target)) search.is_found = true;
    return std::make_unique<DirectoryFinder>(parent, name, std::move(directory), search);
  }

  DirectoryFinder(CachedDirectory& parent, const std::string& name, HostFile directory,
                  Search& search)
      : directory_(parent, name, std::move(directory)), search_(search) {}

  Result<std::vector<DirectoryEntry>> ListEntries() override { return directory_.ListEntries(); }
  Status VisitNonDirectory(const std::string& /*name*/) override { return {}; }
  Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) override {
    return Open(directory_, name, search_);
  }
  Status Finish(bool /*has_errors*/) override { return {}; }

 private:
  CachedDirectory directory_;
  Search& search_;
};

// The copy reports the directories that this cannot list.
bool HasDescendant(const HostFile& start, const HostFile& descendant, DirectoryCache& cache) {
  Result<HostFile> directory = OpenHostFile(start.GetChild("."), O_PATH, kAction);
  if (!directory) return false;
  CachedDirectory root(cache, *std::move(directory));
  DirectoryFinder::Search search{.target = descendant};
  Progress progress{.report_error = [](const std::string& /*message*/) {}};
  WalkInParallel(DirectoryFinder::Open(root, ".", search), ".",
                 {.thread_count = cache.GetThreadCount(), .threads_per_directory = 1}, progress);
  return search.is_found;
}

}  // namespace

// Two mounts of one EpochFS have different devices, but equal inode numbers and times. The file can
// change between two calls, so the ctime of `second` is read between two of `first`.
bool IsSameFile(const HostFile& first, const HostFile& second) {
  if (first.status.st_ino != second.status.st_ino) return false;
  if (first.status.st_dev == second.status.st_dev) return true;
  if (!MayBeOnTwoMountsOfOneFileSystem(first, second)) return false;
  const auto earlier_time = ReadChangeTime(first);
  const auto time = ReadChangeTime(second);
  return earlier_time <= time && time <= ReadChangeTime(first);
}

bool IsInside(const Location& location, const HostFile& source, DirectoryCache& cache) {
  Result<HostFile> directory = OpenHostFile(location, O_PATH, kAction);
  if (directory && IsSameFile(*directory, source)) return true;
  if (!directory || !S_ISDIR(directory->status.st_mode)) {
    directory = OpenHostFile({.directory = location.directory, .name = "."}, O_PATH, kAction);
  }
  if (!directory || !S_ISDIR(source.status.st_mode)) return false;
  return HasAncestor(*directory, source) || (MayBeOnTwoMountsOfOneFileSystem(*directory, source) &&
                                             HasDescendant(source, *directory, cache));
}

}  // namespace epochfs::tree
