#include "client/paths.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/snapshots/node_queries.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

constexpr int kMaxSymlinkCount = 40;

// Applies the rule for following the symbolic link `entry`, or for O_CREAT of the file `entry`.
Task<Status> CheckProtectedEntry(Client& client, const Credentials& caller, Node parent,
                                 const pb::Attributes& entry) {
  if (entry.uid() == caller.uid()) co_return {};
  auto directory =
      co_await GetNodeAttributes(client, parent, Freshness::kDirectoryPermissions, caller.uid());
  if (HasErrorCode(directory, ErrorCode::kStale)) directory.error().code = ErrorCode::kNotFound;
  CO_RETURN_IF_ERROR(directory);
  const PathProtections& protections = client.path_protections();
  co_return S_ISLNK(entry.mode()) ? protections.CheckMayFollow(caller, *directory, entry)
                                  : protections.CheckMayOpenExisting(caller, *directory, entry);
}

// The state of one path resolution: a directory and the path that remains below it.
class PathWalker {
 public:
  PathWalker(Client& client, const Credentials& caller, std::string_view path)
      : client_(client), caller_(caller), remainder_(path) {}

  // Resolves all but the last component. The name of the root is ".".
  Task<Status> WalkToLastComponent() {
    if (remainder_.empty()) co_return MakeError(ErrorCode::kNotFound, "path is empty");
    if (symlink_count_ == 0 && remainder_.size() > kMaxPathLength) {
      co_return MakeError(ErrorCode::kNameTooLong, "path has {} bytes; the limit is {}",
                          remainder_.size(), kMaxPathLength);
    }
    for (TakeComponent(); remainder_.find_first_not_of('/') != std::string::npos; TakeComponent()) {
      CO_ASSIGN_OR_RETURN(const FoundNode found,
                          co_await LookUpName(Freshness::kDirectoryPermissions));
      if (S_ISLNK(found.attributes.mode())) {
        CO_RETURN_IF_ERROR(co_await ExpandSymlink(found.node));
      } else {
        CO_RETURN_IF_ERROR(CheckIsDirectory(found.attributes));
        parent_ = found.node;
      }
    }
    co_return {};
  }

  // Looks up the last component, and returns nullopt if only that is missing. Following a
  // symbolic link changes parent() and name().
  Task<Result<std::optional<FoundNode>>> ResolveLastComponent(bool should_follow) {
    while (true) {
      auto found = co_await LookUpName(Freshness::kExact);
      if (HasErrorCode(found, ErrorCode::kNotFound)) co_return std::nullopt;
      CO_RETURN_IF_ERROR(found);
      const pb::Attributes& attributes = found->attributes;
      if (!S_ISLNK(attributes.mode()) || !(should_follow || has_trailing_slash())) {
        if (has_trailing_slash()) CO_RETURN_IF_ERROR(CheckIsDirectory(attributes));
        co_return *std::move(found);
      }
      if (client_.path_protections().symlinks != 0)
        CO_RETURN_IF_ERROR(co_await CheckProtectedEntry(client_, caller_, parent_, attributes));
      CO_RETURN_IF_ERROR(co_await ExpandSymlink(found->node));
      CO_RETURN_IF_ERROR(co_await WalkToLastComponent());
    }
  }

  Node parent() const { return parent_; }
  const std::string& name() const { return name_; }
  bool has_trailing_slash() const { return !remainder_.empty(); }

 private:
  void TakeComponent() {
    const size_t begin = std::min(remainder_.find_first_not_of('/'), remainder_.size());
    const size_t end = std::min(remainder_.find('/', begin), remainder_.size());
    name_ = begin == end ? "." : remainder_.substr(begin, end - begin);
    remainder_.erase(0, end);
  }

  Task<Result<FoundNode>> LookUpName(Freshness freshness) {
    auto found = co_await (name_ == "." || name_ == ".."
                               ? LookUpDotEntry(freshness)
                               : LookUpNode(client_, caller_, parent_, name_, freshness));
    if (HasErrorCode(found, ErrorCode::kStale)) found.error().code = ErrorCode::kNotFound;
    co_return found;
  }

  Task<Result<FoundNode>> LookUpDotEntry(Freshness freshness) {
    CO_ASSIGN_OR_RETURN(const pb::Attributes directory,
                        co_await GetNodeAttributes(
                            client_, parent_, Freshness::kDirectoryPermissions, caller_.uid()));
    CO_RETURN_IF_ERROR(CheckAccess(caller_, directory, X_OK));
    FoundNode found{.node = name_ == "." ? parent_ : GetParentNode(parent_, directory)};
    CO_ASSIGN_OR_RETURN(found.attributes,
                        co_await GetNodeAttributes(client_, found.node, freshness, caller_.uid()));
    co_return found;
  }

  Task<Status> ExpandSymlink(Node symlink) {
    if (++symlink_count_ > kMaxSymlinkCount) {
      co_return MakeError(ErrorCode::kSymlinkLoop, "more than {} symbolic links at name={:?}",
                          kMaxSymlinkCount, name_);
    }
    Result<std::string> target = co_await ReadNodeSymlink(client_, symlink, caller_.uid());
    if (HasErrorCode(target, ErrorCode::kStale)) {  // It was replaced, so repeat the lookup.
      --symlink_count_;
      target = name_;
    }
    CO_RETURN_IF_ERROR(target);
    if (target->starts_with('/')) parent_ = {.inode = kRootInodeId};
    remainder_.insert(0, *target);
    co_return {};
  }

  Status CheckIsDirectory(const pb::Attributes& attributes) const {
    if (S_ISDIR(attributes.mode())) return {};
    return MakeError(ErrorCode::kNotDirectory, "name={:?} is not a directory", name_);
  }

  Client& client_;
  const Credentials& caller_;
  Node parent_{.inode = kRootInodeId};
  std::string name_;
  std::string remainder_;
  int symlink_count_ = 0;
};

std::unexpected<Error> MakeMissingPathError(std::string_view path) {
  return MakeError(ErrorCode::kNotFound, "path={:?} does not exist", path);
}

Task<Result<OpenedFile>> OpenUnnamedFile(Client& client, const Credentials& caller,
                                         std::string_view path, int flags, uint32_t mode) {
  if ((flags & O_ACCMODE) == O_RDONLY || (flags & O_CREAT) != 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "flags={:#o}: O_TMPFILE needs O_WRONLY or O_RDWR, and excludes O_CREAT",
                        flags);
  }
  CO_ASSIGN_OR_RETURN(const pb::Attributes directory,
                      co_await ResolvePath(client, caller, path, (flags & O_NOFOLLOW) == 0));
  co_return co_await client.CreateUnnamed(caller, InodeId{directory.inode()}, mode, flags);
}

}  // namespace

Task<Result<FoundNode>> ResolveNode(Client& client, const Credentials& caller,
                                    std::string_view path, bool should_follow) {
  PathWalker walker(client, caller, path);
  CO_RETURN_IF_ERROR(co_await walker.WalkToLastComponent());
  CO_ASSIGN_OR_RETURN(auto found, co_await walker.ResolveLastComponent(should_follow));
  if (!found) co_return MakeMissingPathError(path);
  co_return *std::move(found);
}

Task<Result<pb::Attributes>> ResolvePath(Client& client, const Credentials& caller,
                                         std::string_view path, bool should_follow) {
  CO_ASSIGN_OR_RETURN(FoundNode found, co_await ResolveNode(client, caller, path, should_follow));
  if (!found.node.is_live()) co_return MakeReadOnlyError();
  co_return std::move(found.attributes);
}

Task<Result<ParentAndName>> ResolveParent(Client& client, const Credentials& caller,
                                          std::string_view path) {
  PathWalker walker(client, caller, path);
  CO_RETURN_IF_ERROR(co_await walker.WalkToLastComponent());
  if (!walker.parent().is_live()) co_return MakeReadOnlyError();
  co_return ParentAndName{.parent = walker.parent().inode, .name = walker.name()};
}

Task<Status> CheckMayOpenExisting(Client& client, const Credentials& caller, InodeId parent,
                                  const pb::Attributes& file) {
  if (client.path_protections().regular == 0 || !S_ISREG(file.mode())) co_return {};
  co_return co_await CheckProtectedEntry(client, caller, {.inode = parent}, file);
}

Task<Result<OpenedFile>> OpenPath(Client& client, const Credentials& caller, std::string_view path,
                                  int flags, uint32_t mode) {
  if ((flags & O_TMPFILE) == O_TMPFILE)
    co_return co_await OpenUnnamedFile(client, caller, path, flags, mode);
  PathWalker walker(client, caller, path);
  CO_RETURN_IF_ERROR(co_await walker.WalkToLastComponent());
  const bool should_create = (flags & O_CREAT) != 0;
  const auto check_trailing_slash = [&]() -> Status {
    if (!should_create || !walker.has_trailing_slash()) return {};
    return MakeError(ErrorCode::kIsDirectory, "path={:?} or its target ends with a slash", path);
  };
  CO_RETURN_IF_ERROR(check_trailing_slash());
  const auto create_file = [&]() -> Task<Result<OpenedFile>> {
    if (!walker.parent().is_live()) co_return MakeReadOnlyError();
    co_return co_await client.Create(caller, walker.parent().inode, walker.name(), mode, flags);
  };
  if (should_create && (flags & O_EXCL) != 0) co_return co_await create_file();
  // Repeats if another client creates or removes the file between the lookup and the next step.
  while (true) {
    CO_ASSIGN_OR_RETURN(auto found,
                        co_await walker.ResolveLastComponent((flags & O_NOFOLLOW) == 0));
    CO_RETURN_IF_ERROR(check_trailing_slash());
    if (found && should_create && found->node.is_list() && walker.parent().is_live()) found.reset();
    if (!found && !should_create) co_return MakeMissingPathError(path);
    if (found && S_ISLNK(found->attributes.mode()))
      co_return MakeError(ErrorCode::kSymlinkLoop, "path={:?} is a symbolic link", path);
    if (found && should_create && walker.parent().is_live()) {
      CO_RETURN_IF_ERROR(
          co_await CheckMayOpenExisting(client, caller, walker.parent().inode, found->attributes));
    }
    auto file = co_await (found ? OpenNode(client, caller, found->node, flags) : create_file());
    if (!HasErrorCode(file, found ? ErrorCode::kStale : ErrorCode::kAlreadyExists)) co_return file;
  }
}

}  // namespace epochfs
