#include "tree/copy_tree.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <future>
#include <mutex>
#include <optional>

#include "tree/attributes.h"
#include "tree/file_copy.h"

namespace epochfs::tree {
namespace {

// Only a file's creation needs the directory's lock.
constexpr uint32_t kThreadsPerDirectory = 16;

// Remembers the first copy of each source inode with several names, until all of them are seen.
class HardLinkTable {
 public:
  // Relative to the destination's root; none if that copy has failed.
  using CopyPath = std::optional<std::filesystem::path>;

  // For the inode's first name, returns none, and the caller must fulfill `promise`.
  std::optional<std::shared_future<CopyPath>> FindOrAdd(const struct stat& source,
                                                        std::promise<CopyPath>& promise) {
    const std::scoped_lock lock(mutex_);
    const auto [position, is_new] = inodes_.try_emplace({source.st_dev, source.st_ino});
    Inode& inode = position->second;
    if (is_new) {
      inode = {.first_copy = promise.get_future(), .unseen_name_count = source.st_nlink - 1};
      return std::nullopt;
    }
    std::shared_future<CopyPath> first_copy = inode.first_copy;
    if (--inode.unseen_name_count == 0) inodes_.erase(position);
    return first_copy;
  }

 private:
  struct Inode {
    std::shared_future<CopyPath> first_copy;
    nlink_t unseen_name_count = 0;
  };

  std::mutex mutex_;
  absl::flat_hash_map<std::pair<dev_t, ino_t>, Inode> inodes_;
};

struct CopyContext {
  Progress& progress;
  HardLinkTable hard_links;
};

// Two mounts of one EpochFS have different devices, but equal inode numbers and times.
bool IsSameFile(const HostFile& first, const HostFile& second) {
  return first.status.st_ino == second.status.st_ino &&
         (first.status.st_dev == second.status.st_dev ||
          HaveEqualTimes(first.status.st_ctim, second.status.st_ctim));
}

// Other users cannot enter a new directory before it has its final owner and mode.
Result<HostFile> CreateOrOpenDirectory(const Location& location, const HostFile& source_root) {
  const bool is_new = mkdirat(location.directory, location.name.c_str(), S_IRWXU) == 0;
  if (!is_new && errno != EEXIST) return MakeSystemError(errno, "cannot create the copy");
  ASSIGN_OR_RETURN(HostFile directory, OpenHostFile(location, O_PATH, "cannot open the copy"));
  const mode_t mode = directory.status.st_mode;
  if (!S_ISDIR(mode)) {
    return MakeError(ErrorCode::kNotDirectory, "is a directory, but the destination is {}",
                     S_ISLNK(mode) ? "a symbolic link, which is never followed" : "not");
  }
  // Occurs if the destination contains the source, as in `copy-tree data/run data` with run/run.
  if (IsSameFile(directory, source_root)) {
    return MakeError(ErrorCode::kInvalidArgument, "its copy would overwrite SOURCE itself");
  }
  if (geteuid() != 0 && directory.status.st_uid == geteuid() && (mode & S_IRWXU) != S_IRWXU) {
    RETURN_IF_ERROR(CheckSystemCall(chmod(directory.GetStablePath().c_str(), mode | S_IRWXU),
                                    "cannot make the copy writable"));
  }
  if (!is_new) RemoveTemporaryFiles(directory, /*name=*/std::nullopt);
  return directory;
}

DirectoryAccess ReadDirectoryAccess(const HostFile& directory) {
  const bool is_private =
      directory.status.st_uid == geteuid() && (directory.status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  // The owner of any other directory could add a default ACL during the copy.
  return {.is_private = is_private,
          .may_have_default_acl = !is_private || MayHaveDefaultAcl(directory)};
}

class DirectoryCopier : public DirectoryVisitor {
 public:
  static Result<std::unique_ptr<DirectoryVisitor>> Open(const Location& source_location,
                                                        const Location& destination_location,
                                                        const DirectoryCopier* parent,
                                                        CopyContext& context) {
    ASSIGN_OR_RETURN(HostFile source,
                     OpenHostFile(source_location, O_RDONLY | O_DIRECTORY, "cannot open"));
    ASSIGN_OR_RETURN(HostFile destination,
                     CreateOrOpenDirectory(destination_location,
                                           parent == nullptr ? source : parent->root_->source_));
    return std::make_unique<DirectoryCopier>(std::move(source), std::move(destination), parent,
                                             destination_location.name, context);
  }

  DirectoryCopier(HostFile source, HostFile destination, const DirectoryCopier* parent,
                  std::string name, CopyContext& context)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        access_(ReadDirectoryAccess(destination_)),
        parent_(parent),
        root_(parent == nullptr ? this : parent->root_),
        name_(std::move(name)),
        context_(context) {}

  const HostFile& GetListedDirectory() const override { return source_; }

  Status VisitNonDirectory(const std::string& name) override {
    ASSIGN_OR_RETURN(const HostFile source,
                     OpenHostFile(source_.GetChild(name), O_PATH, "cannot open"));
    if (S_ISDIR(source.status.st_mode)) {
      return MakeError(ErrorCode::kIsDirectory, "became a directory; repeat the command");
    }
    const Location destination = destination_.GetChild(name);
    if (source.status.st_nlink <= 1) {
      return CopyNonDirectory(source, destination, access_, context_.progress);
    }
    std::promise<HardLinkTable::CopyPath> promise;
    if (const auto first_copy = context_.hard_links.FindOrAdd(source.status, promise)) {
      return LinkToFirstCopy(first_copy->get(), destination);
    }
    Status status = CopyNonDirectory(source, destination, access_, context_.progress);
    promise.set_value(status ? HardLinkTable::CopyPath(GetRelativePath(name)) : std::nullopt);
    return status;
  }

  Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) override {
    return Open(source_.GetChild(name), destination_.GetChild(name), this, context_);
  }

  Status Finish(bool /*has_errors*/) override { return CopyAttributes(source_, destination_); }

 private:
  std::filesystem::path GetRelativePath(const std::string& name) const {
    std::filesystem::path path = name;
    for (const DirectoryCopier* next = this; next != root_; next = next->parent_) {
      path = next->name_ / path;
    }
    return path;
  }

  Status LinkToFirstCopy(const HardLinkTable::CopyPath& path, const Location& destination) const {
    if (!path) return MakeError(ErrorCode::kIo, "the copy of its other hard link has failed");
    HostFile ancestor{};
    const HostFile* directory = &root_->destination_;
    for (const std::filesystem::path& name : path->parent_path()) {
      ASSIGN_OR_RETURN(ancestor, OpenHostFile(directory->GetChild(name), O_PATH | O_DIRECTORY,
                                              "cannot open the copy of its other hard link"));
      directory = &ancestor;
    }
    return CopyHardLink(directory->GetChild(path->filename()), destination, context_.progress);
  }

  const HostFile source_;
  const HostFile destination_;
  const DirectoryAccess access_;  // Of destination_.
  const DirectoryCopier* const parent_;
  const DirectoryCopier* const root_;
  const std::string name_;
  CopyContext& context_;
};

// Returns whether `location` is `source` or below it.
bool IsInside(const Location& location, const HostFile& source) {
  constexpr std::string_view kAction = "cannot open";
  if (const Result<HostFile> file = OpenHostFile(location, O_PATH, kAction)) {
    if (IsSameFile(*file, source)) return true;
    if (location.name == "..") return IsInside(file->GetChild("."), source);
  }
  Result<HostFile> directory =
      OpenHostFile({.directory = location.directory, .name = "."}, O_PATH, kAction);
  while (directory && !IsSameFile(*directory, source)) {
    Result<HostFile> parent = OpenHostFile(directory->GetChild(".."), O_PATH, kAction);
    if (parent && IsSameFile(*parent, *directory)) return false;
    directory = std::move(parent);
  }
  return directory.has_value();
}

// `cp -a` would copy into such a directory. Here it would get the source's entries and attributes.
bool IsUnrelatedDirectory(const Location& destination, const HostFile& source) {
  const Result<HostFile> directory = OpenHostFile(destination, O_PATH | O_DIRECTORY, "cannot open");
  if (!directory) return false;
  const Result<std::vector<DirectoryEntry>> existing_entries = ListDirectory(*directory);
  if (!existing_entries || existing_entries->empty()) return false;
  const Result<std::vector<DirectoryEntry>> source_entries = ListDirectory(source);
  if (!source_entries) return false;  // The walk reports that.
  absl::flat_hash_set<std::string_view> names;
  for (const DirectoryEntry& entry : *source_entries) names.insert(entry.name);
  return std::ranges::none_of(*existing_entries,
                              [&](const auto& entry) { return names.contains(entry.name); });
}

}  // namespace

Status CopyTree(const std::string& source_path, const std::string& destination_path,
                uint32_t thread_count, Progress& progress) {
  ASSIGN_OR_RETURN(const RootPath source_root, OpenRootPath(source_path));
  ASSIGN_OR_RETURN(const RootPath destination_root, OpenRootPath(destination_path));
  const Location destination = destination_root.GetLocation();
  ASSIGN_OR_RETURN(const HostFile source,
                   OpenHostFile(source_root.GetLocation(), O_PATH,
                                fmt::format("cannot copy {:?}", source_path)));
  if (IsInside(destination, source)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot copy {:?} to {:?}, which is inside it",
                     source_path, destination_path);
  }
  if (!S_ISDIR(source.status.st_mode)) {
    if (destination_path.ends_with('/')) {
      return MakeError(ErrorCode::kNotDirectory,
                       "{:?} ends with a slash, but {:?} is not a directory; DESTINATION is the "
                       "path of the copy itself",
                       destination_path, source_path);
    }
    ASSIGN_OR_RETURN(const HostFile parent,
                     OpenHostFile({.directory = destination.directory, .name = "."}, O_PATH,
                                  "cannot open the destination's directory"));
    RemoveTemporaryFiles(parent, destination.name);
    RecordOutcome(CopyNonDirectory(source, destination, DirectoryAccess(), progress), source_path,
                  progress);
    return {};
  }
  if (IsUnrelatedDirectory(destination, source)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "{:?} is neither empty nor an earlier copy of {:?}; DESTINATION is the path "
                     "of the copy itself, so append a new name to it",
                     destination_path, source_path);
  }
  CopyContext context{.progress = progress};
  WalkInParallel(
      DirectoryCopier::Open(source_root.GetLocation(), destination, nullptr, context), source_path,
      {.thread_count = thread_count, .threads_per_directory = kThreadsPerDirectory}, progress);
  return {};
}

}  // namespace epochfs::tree
