#include "tree/remove_tree.h"

#include <fcntl.h>

#include <cerrno>

namespace epochfs::tree {
namespace {

// The second thread is ready when the first releases the directory's lock.
constexpr uint32_t kThreadsPerDirectory = 2;

// Succeeds if another process has removed or moved the entry first.
Status RemoveEntry(const Location& location, int flags) {
  if (unlinkat(location.directory, location.name.c_str(), flags) == 0 || errno == ENOENT) return {};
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
  static Result<std::unique_ptr<DirectoryVisitor>> Open(const Location& location) {
    Result<HostFile> directory = OpenHostFile(location, O_RDONLY | O_DIRECTORY, "cannot open");
    // An empty directory needs no read permission, and a missing one no removal.
    if (!directory && RemoveEntry(location, AT_REMOVEDIR)) return nullptr;
    if (!directory) return std::unexpected(directory.error());
    RETURN_IF_ERROR(CheckIsNoMountPoint(*directory));
    return std::make_unique<DirectoryRemover>(location, *std::move(directory));
  }

  DirectoryRemover(Location location, HostFile directory)
      : location_(std::move(location)), directory_(std::move(directory)) {}

  const HostFile& GetListedDirectory() const override { return directory_; }

  Status VisitNonDirectory(const std::string& name) override {
    return RemoveEntry(directory_.GetChild(name), 0);
  }

  Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) override {
    return Open(directory_.GetChild(name));
  }

  Status Finish(bool has_errors) override {
    return has_errors ? Status() : RemoveEntry(location_, AT_REMOVEDIR);
  }

 private:
  const Location location_;
  const HostFile directory_;
};

}  // namespace

Status RemoveTree(const std::string& path, uint32_t thread_count, Progress& progress) {
  ASSIGN_OR_RETURN(const RootPath root, OpenRootPath(path));
  if (root.name == "." || root.name == "..") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot remove {:?}: the path must end with the directory's own name", path);
  }
  ASSIGN_OR_RETURN(const HostFile file, OpenHostFile(root.GetLocation(), O_PATH,
                                                     fmt::format("cannot remove {:?}", path)));
  if (!S_ISDIR(file.status.st_mode)) {
    RecordOutcome(RemoveEntry(root.GetLocation(), 0), path, progress);
    return {};
  }
  WalkInParallel(DirectoryRemover::Open(root.GetLocation()), path,
                 {.thread_count = thread_count, .threads_per_directory = kThreadsPerDirectory},
                 progress);
  return {};
}

}  // namespace epochfs::tree
