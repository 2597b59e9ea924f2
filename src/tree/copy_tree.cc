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
#include <tuple>

#include "tree/attributes.h"
#include "tree/containment.h"
#include "tree/directory_cache.h"
#include "tree/file_copy.h"

namespace epochfs::tree {
namespace {

// Only a file's creation needs the directory's lock.
constexpr uint32_t kThreadsPerDirectory = 16;

using InodeKey = std::tuple<dev_t, ino_t, int64_t, int64_t>;

// A new file can reuse the number of a removed one, but has a later birth time. That is 0 if the
// file system reports none.
InodeKey ReadInodeKey(const HostFile& file) {
  const struct stat& status = file.status;
  struct statx birth = {};
  if (statx(file.descriptor.get(), "", AT_EMPTY_PATH, STATX_BTIME, &birth) == 0 &&
      (birth.stx_mask & STATX_BTIME) != 0 && birth.stx_btime.tv_sec != 0) {
    return {status.st_dev, status.st_ino, birth.stx_btime.tv_sec, birth.stx_btime.tv_nsec};
  }
  return {status.st_dev, status.st_ino, 0, 0};
}

// Remembers the first copy of each source inode with several names, until all of them are seen.
class HardLinkTable {
 public:
  // Relative to the destination's root; none if that copy has failed.
  using CopyPath = std::optional<std::filesystem::path>;

  // For the inode's first name, returns none, and the caller must fulfill `promise`.
  // Fails if the inode may have become another file since.
  Result<std::optional<std::shared_future<CopyPath>>> FindOrAdd(const HostFile& source,
                                                                std::promise<CopyPath>& promise) {
    const InodeKey key = ReadInodeKey(source);
    const std::scoped_lock lock(mutex_);
    const auto [position, is_new] = inodes_.try_emplace(key);
    Inode& inode = position->second;
    if (is_new) {
      inode = {.first_copy = promise.get_future(),
               .unseen_name_count = source.status.st_nlink - 1,
               .change_time = source.status.st_ctim};
      return std::nullopt;
    }
    const bool has_birth_time = std::get<2>(key) != 0;
    if (!has_birth_time && !HaveEqualTimes(inode.change_time, source.status.st_ctim))
      return MakeError(ErrorCode::kBusy,
                       "was changed since the copy of its other name; repeat the command");
    std::shared_future<CopyPath> first_copy = inode.first_copy;
    if (--inode.unseen_name_count == 0) inodes_.erase(position);
    return first_copy;
  }

 private:
  struct Inode {
    std::shared_future<CopyPath> first_copy;
    nlink_t unseen_name_count = 0;
    timespec change_time{};
  };

  std::mutex mutex_;
  absl::flat_hash_map<InodeKey, Inode> inodes_;
};

struct CopyContext {
  FileCopyContext& files;
  const HostFile& source_root;
  HardLinkTable hard_links;
};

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
  // A name in a directory of the walk.
  struct Entry {
    CachedDirectory& parent;
    const std::string& name;
  };

  static Result<std::unique_ptr<DirectoryVisitor>> Open(Entry source_entry, Entry destination_entry,
                                                        DirectoryCopier* parent,
                                                        CopyContext& context) {
    ASSIGN_OR_RETURN(HostFile source,
                     source_entry.parent.OpenChild(source_entry.name, O_RDONLY | O_DIRECTORY));
    if (parent != nullptr) RETURN_IF_ERROR(parent->root_->CheckIsNotDestination(source));
    ASSIGN_OR_RETURN(const Handle destination_parent, destination_entry.parent.Open());
    ASSIGN_OR_RETURN(HostFile destination,
                     CreateOrOpenDirectory(destination_parent->GetChild(destination_entry.name),
                                           context.source_root));
    return std::make_unique<DirectoryCopier>(source_entry, std::move(source), destination_entry,
                                             std::move(destination), parent, context);
  }

  DirectoryCopier(Entry source_entry, HostFile source, Entry destination_entry,
                  HostFile destination, DirectoryCopier* parent, CopyContext& context)
      : access_(ReadDirectoryAccess(destination)),
        source_(source_entry.parent, source_entry.name, std::move(source)),
        destination_(destination_entry.parent, destination_entry.name, std::move(destination)),
        parent_(parent),
        root_(parent == nullptr ? this : parent->root_),
        context_(context) {}

  Result<std::vector<DirectoryEntry>> ListEntries() override { return source_.ListEntries(); }

  Status VisitNonDirectory(const std::string& name) override {
    ASSIGN_OR_RETURN(const HostFile source, source_.OpenChild(name, O_PATH));
    if (S_ISDIR(source.status.st_mode)) {
      return MakeError(ErrorCode::kIsDirectory, "became a directory; repeat the command");
    }
    ASSIGN_OR_RETURN(const Handle directory, destination_.Open());
    const Location destination = directory->GetChild(name);
    if (source.status.st_nlink <= 1) {
      return CopyNonDirectory(source, destination, access_, context_.files);
    }
    std::promise<HardLinkTable::CopyPath> promise;
    ASSIGN_OR_RETURN(const auto first_copy, context_.hard_links.FindOrAdd(source, promise));
    if (first_copy) return LinkToFirstCopy(first_copy->get(), destination);
    Status status = CopyNonDirectory(source, destination, access_, context_.files);
    promise.set_value(status ? HardLinkTable::CopyPath(GetRelativePath(name)) : std::nullopt);
    return status;
  }

  Result<std::unique_ptr<DirectoryVisitor>> EnterSubdirectory(const std::string& name) override {
    return Open({.parent = source_, .name = name}, {.parent = destination_, .name = name}, this,
                context_);
  }

  Status Finish(bool /*has_errors*/) override {
    ASSIGN_OR_RETURN(const Handle source, source_.Open());
    ASSIGN_OR_RETURN(const Handle destination, destination_.Open());
    return CopyAttributes(*source, *destination);
  }

 private:
  using Handle = CachedDirectory::Handle;

  // A mount point or a rename can put the destination into the source, where IsInside missed it.
  Status CheckIsNotDestination(const HostFile& source) {
    if (source.status.st_ino != destination_.GetStatus().st_ino) return {};
    ASSIGN_OR_RETURN(const Handle destination, destination_.Open());
    if (!IsSameFile(source, *destination)) return {};
    return MakeError(ErrorCode::kInvalidArgument, "is DESTINATION itself, so it is not copied");
  }

  std::filesystem::path GetRelativePath(const std::string& name) const {
    std::filesystem::path path = name;
    for (const DirectoryCopier* next = this; next != root_; next = next->parent_) {
      path = next->destination_.GetName() / path;
    }
    return path;
  }

  Status LinkToFirstCopy(const HardLinkTable::CopyPath& path, const Location& destination) const {
    if (!path) return MakeError(ErrorCode::kIo, "the copy of its other hard link has failed");
    HostFile ancestor{};
    ASSIGN_OR_RETURN(const Handle root, root_->destination_.Open());
    const HostFile* directory = root.get();
    for (const std::filesystem::path& name : path->parent_path()) {
      ASSIGN_OR_RETURN(ancestor, OpenHostFile(directory->GetChild(name), O_PATH | O_DIRECTORY,
                                              "cannot open the copy of its other hard link"));
      directory = &ancestor;
    }
    return CopyHardLink(directory->GetChild(path->filename()), destination,
                        context_.files.progress);
  }

  const DirectoryAccess access_;  // Of destination_.
  CachedDirectory source_;
  CachedDirectory destination_;
  const DirectoryCopier* const parent_;
  DirectoryCopier* const root_;
  CopyContext& context_;
};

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
  ASSIGN_OR_RETURN(RootPath source_root, OpenRootPath(source_path));
  ASSIGN_OR_RETURN(RootPath destination_root, OpenRootPath(destination_path));
  const Location destination = destination_root.GetLocation();
  ASSIGN_OR_RETURN(const HostFile source,
                   OpenHostFile(source_root.GetLocation(), O_PATH,
                                fmt::format("cannot copy {:?}", source_path)));
  DirectoryCache cache(thread_count);
  if (IsInside(destination, source, cache)) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot copy {:?} to {:?}, which is inside it",
                     source_path, destination_path);
  }
  FileCopyContext files{.progress = progress, .log = CopyLog(destination_path)};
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
    RecordOutcome(CopyNonDirectory(source, destination, DirectoryAccess(), files), source_path,
                  progress);
    return {};
  }
  if (IsUnrelatedDirectory(destination, source)) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "{:?} is neither empty nor an earlier copy of {:?}; DESTINATION is the path "
                     "of the copy itself, so append a new name to it",
                     destination_path, source_path);
  }
  CachedDirectory source_parent(cache, {.descriptor = std::move(source_root.parent)});
  CachedDirectory destination_parent(cache, {.descriptor = std::move(destination_root.parent)});
  CopyContext context{.files = files, .source_root = source};
  WalkInParallel(
      DirectoryCopier::Open({.parent = source_parent, .name = source_root.name},
                            {.parent = destination_parent, .name = destination_root.name}, nullptr,
                            context),
      source_path,
      {.thread_count = cache.GetThreadCount(),
       .threads_per_directory = kThreadsPerDirectory,
       .stops_without_space = true},
      progress);
  return {};
}

}  // namespace epochfs::tree
