#include "tree/remove_tree.h"

#include <fcntl.h>

#include <cerrno>

#include "tree/directory_cache.h"

namespace epochfs::tree {
namespace {

// The second thread is ready when the first releases the directory's lock.
constexpr uint32_t kThreadsPerDirectory = 2;

// Succeeds if another process has removed or moved the entry first.
Status RemoveEntry(CachedDirectory& parent, const std::string& name, int flags) {
  const Result<CachedDirectory::Handle> handle = parent.Open();
  if (HasErrorCode(handle, ErrorCode::kNotFound)) return {};
  if (!handle) return std::unexpected(handle.error());
  if (unlinkat((*handle)->descriptor.get(), name.c_str(), flags) == 0 || errno == ENOENT) return {};
  return MakeSystemError(errno, "cannot remove");
}

Status CheckIsNoMountPoint(const HostFile& directory) {
  struct statx status = {};
  RETURN_IF_ERROR(CheckSystemCall(
      statx(directory.descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status),
      "cannot read the attributes"));
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return {};
  return MakeError(ErrorCode::kBusy, "is a mount point, so nothing in it is removed");
}

class DirectoryRemover : public DirectoryVisitor {
 public:
  static Result<std::unique_ptr<DirectoryVisitor>> Open(CachedDirectory& parent,
                                                        const std::string& name) {
    Result<HostFile> directory = parent.OpenChild(name, O_RDONLY | O_DIRECTORY);
    // An empty directory needs no read permission, and a missing one no removal.
    if (!directory && RemoveEntry(parent, name, AT_REMOVEDIR)) return nullptr;
    if (!directory) return std::unexpected(directory.error());
    RETURN_IF_ERROR(CheckIsNoMountPoint(*directory));
    return std::make_unique<DirectoryRemover>(parent, name, *std::move(directory));
  }

  DirectoryRemover(CachedDirectory& parent, const std::string& name, HostFile directory)
      : parent_(parent), directory_(parent, name, std::move(directory)) {}

  Result<std::vector<DirectoryEntry>> ListEntries() override { return directory_.ListEntries(); }

  Status VisitNonDirectory(const std::string& name) override {
    return RemoveEntry(directory_, name, 0);
  }

  Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) override {
    return Open(directory_, name);
  }

  Status Finish(bool has_errors) override {
    return has_errors ? Status() : RemoveEntry(parent_, directory_.GetName(), AT_REMOVEDIR);
  }

 private:
  CachedDirectory& parent_;
  CachedDirectory directory_;
};

}  // namespace

Status RemoveTree(const std::string& path, uint32_t thread_count, Progress& progress) {
  ASSIGN_OR_RETURN(RootPath root, OpenRootPath(path));
  if (root.name == "." || root.name == "..") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot remove {:?}: the path must end with the directory's own name", path);
  }
  ASSIGN_OR_RETURN(const HostFile file, OpenHostFile(root.GetLocation(), O_PATH,
                                                     fmt::format("cannot remove {:?}", path)));
  DirectoryCache cache(thread_count);
  CachedDirectory parent(cache, {.descriptor = std::move(root.parent)});
  if (!S_ISDIR(file.status.st_mode)) {
    RecordOutcome(RemoveEntry(parent, root.name, 0), path, progress);
    return {};
  }
  WalkInParallel(
      DirectoryRemover::Open(parent, root.name), path,
      {.thread_count = cache.GetThreadCount(), .threads_per_directory = kThreadsPerDirectory},
      progress);
  return {};
}

}  // namespace epochfs::tree
