// The C API's functions on names and attributes.
#include <sys/stat.h>

#include "c_api/client_handle.h"
#include "client/snapshots/node_queries.h"
#include "client/snapshots/snapshot_browser.h"
#include "client/tree_removal.h"

namespace epochfs::c_api {
namespace {

enum class Symlink : uint8_t { kFollow, kNoFollow };

// Resolves `path` and runs `operation` with the result.
int RunOnNode(epochfs_client* client, const char* path, Symlink symlink,
              const std::function<Task<Status>(const FoundNode&)>& operation) {
  return ToReturnValue(client->executor.Run([&]() -> Task<Status> {
    Status status;
    do {  // kStale means that the inode or its snapshot was removed after the resolution.
      CO_ASSIGN_OR_RETURN(
          const FoundNode found,
          co_await ResolveNode(*client->core, client->caller, path, symlink == Symlink::kFollow));
      status = co_await operation(found);
    } while (HasErrorCode(status, ErrorCode::kStale));
    co_return status;
  }));
}

// The same for a change.
int RunOnInode(epochfs_client* client, const char* path, Symlink symlink,
               const std::function<Task<Status>(InodeId, const pb::Attributes&)>& operation) {
  return RunOnNode(client, path, symlink, [&](const FoundNode& found) -> Task<Status> {
    if (!found.node.is_live()) co_return MakeReadOnlyError();
    co_return co_await operation(found.node.inode, found.attributes);
  });
}

// Resolves the parent of `path` and runs `operation` with it.
int RunOnEntry(epochfs_client* client, const char* path,
               const std::function<Task<Status>(const ParentAndName&)>& operation) {
  return ToReturnValue(client->executor.Run([&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto entry,
                        co_await ResolveParent(*client->core, client->caller, path));
    co_return co_await operation(entry);
  }));
}

bool HasTrailingSlash(std::string_view path) { return path.ends_with('/'); }

bool IsDotEntry(const ParentAndName& entry) { return entry.name == "." || entry.name == ".."; }

std::unexpected<Error> MakeExistingPathError(std::string_view path) {
  return MakeError(ErrorCode::kAlreadyExists, "path={:?} already exists", path);
}

// Returns the error for the creation of a `path` that ends with "." or "..".
Task<std::unexpected<Error>> RefuseDotEntry(epochfs_client* client, const char* path) {
  CO_RETURN_IF_ERROR(co_await ResolveNode(*client->core, client->caller, path));
  co_return MakeExistingPathError(path);
}

// Does not follow a symbolic link.
Task<Status> CheckEntryIsDirectory(epochfs_client* client, const ParentAndName& entry) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await client->core->Lookup(client->caller, entry.parent, entry.name));
  if (S_ISDIR(attributes.mode())) co_return {};
  co_return MakeError(ErrorCode::kNotDirectory, "name={:?} is not a directory", entry.name);
}

// Resolves the parent for a new entry that is no directory, so `path` must not end with a slash.
Task<Result<ParentAndName>> ResolveNewLink(epochfs_client* client, const char* path) {
  CO_ASSIGN_OR_RETURN(auto entry, co_await ResolveParent(*client->core, client->caller, path));
  if (IsDotEntry(entry)) co_return co_await RefuseDotEntry(client, path);
  if (!HasTrailingSlash(path)) co_return entry;
  CO_RETURN_IF_ERROR(co_await client->core->Lookup(client->caller, entry.parent, entry.name));
  co_return MakeExistingPathError(path);
}

template <typename T>
Task<Status> DiscardValue(Task<Result<T>> task) {
  CO_RETURN_IF_ERROR(co_await task);
  co_return {};
}

template <typename T>
Task<Status> StoreValue(Task<Result<T>> task, T& value) {
  CO_ASSIGN_OR_RETURN(value, co_await task);
  co_return {};
}

Task<Status> LinkFile(epochfs_client* client, const pb::Attributes& file, const char* new_path) {
  CO_ASSIGN_OR_RETURN(const auto target, co_await ResolveNewLink(client, new_path));
  if (const Status status = client->core->path_protections().CheckMayLink(client->caller, file);
      !status) {
    // Linux reports an existing name first.
    if (co_await client->core->Lookup(client->caller, target.parent, target.name))
      co_return MakeExistingPathError(new_path);
    co_return status;
  }
  co_return co_await DiscardValue(
      client->core->Link(client->caller, InodeId{file.inode()}, target.parent, target.name));
}

int GetAttributes(epochfs_client* client, const char* path, Symlink symlink,
                  epochfs_attributes* output) {
  return RunOnNode(client, path, symlink, [&](const FoundNode& found) -> Task<Status> {
    *output = ConvertAttributes(found.attributes);
    co_return {};
  });
}

int SetAttributes(epochfs_client* client, const char* path, const pb::AttributeChanges& changes) {
  return RunOnInode(client, path, Symlink::kFollow, [&](InodeId inode, const auto&) {
    return DiscardValue(client->core->SetAttributes(client->caller, inode, changes));
  });
}

// Calls `visit_page` on the calling thread with each page of the directory at `path`.
int VisitPages(epochfs_client* client, const char* path, bool should_prefetch,
               const std::function<Status(Node, const DirectoryPage&)>& visit_page) {
  Node directory;
  uint64_t cookie = 0;
  const auto read_page = [&] {
    return ReadNodeDirectory(*client->core, client->caller, directory, cookie, should_prefetch);
  };
  DirectoryPage page;
  const int result = RunOnNode(client, path, Symlink::kFollow, [&](const FoundNode& found) {
    directory = found.node;
    return StoreValue(read_page(), page);
  });
  if (result < 0) return result;
  while (true) {
    const Status status = visit_page(directory, page);
    if (!status || page.is_end) return ToReturnValue(status);
    if (!page.entries.empty()) cookie = page.entries.back().cookie;
    auto next_page = client->executor.RunForValue<DirectoryPage>(read_page);
    // A deleted directory is empty.
    if (HasErrorCode(next_page, ErrorCode::kStale) && directory.is_live()) return 0;
    if (!next_page) return ReportError(next_page.error());
    page = *std::move(next_page);
  }
}

// Omits the entries that were removed since `page` was read.
Task<Result<std::vector<epochfs_entry>>> LookUpEntries(epochfs_client* client, Node directory,
                                                       const DirectoryPage& page) {
  std::vector<Task<Result<FoundNode>>> lookups;
  lookups.reserve(page.entries.size());
  for (const DirectoryPage::Entry& entry : page.entries) {
    lookups.push_back(LookUpNode(*client->core, client->caller, directory, entry.name));
  }
  const auto results = co_await WaitForAll(std::move(lookups));
  std::vector<epochfs_entry> entries;
  for (size_t index = 0; index < results.size(); ++index) {
    if (HasErrorCode(results[index], ErrorCode::kNotFound)) continue;
    CO_RETURN_IF_ERROR(results[index]);
    entries.push_back({.attributes = ConvertAttributes(results[index]->attributes)});
    page.entries[index].name.copy(entries.back().name, sizeof(epochfs_entry::name) - 1);
  }
  co_return entries;
}

}  // namespace

extern "C" {

int epochfs_stat(epochfs_client* client, const char* path, epochfs_attributes* attributes) {
  return GetAttributes(client, path, Symlink::kFollow, attributes);
}

int epochfs_lstat(epochfs_client* client, const char* path, epochfs_attributes* attributes) {
  return GetAttributes(client, path, Symlink::kNoFollow, attributes);
}

int epochfs_chmod(epochfs_client* client, const char* path, uint32_t mode) {
  pb::AttributeChanges changes;
  changes.set_mode(mode & ALLPERMS);
  return SetAttributes(client, path, changes);
}

int epochfs_chown(epochfs_client* client, const char* path, uint32_t uid, uint32_t gid) {
  pb::AttributeChanges changes;
  if (uid != UINT32_MAX) changes.set_uid(uid);
  if (gid != UINT32_MAX) changes.set_gid(gid);
  return SetAttributes(client, path, changes);
}

int epochfs_set_times(epochfs_client* client, const char* path, int64_t atime_ns,
                      int64_t mtime_ns) {
  pb::AttributeChanges changes;
  changes.set_atime_ns(atime_ns);
  changes.set_mtime_ns(mtime_ns);
  return SetAttributes(client, path, changes);
}

int epochfs_getxattr(epochfs_client* client, const char* path, const char* name,
                     epochfs_bytes_visitor visit_value, void* context) {
  std::string value;
  const int result = RunOnNode(client, path, Symlink::kFollow, [&](const FoundNode& found) {
    return StoreValue(GetNodeXattr(*client->core, client->caller, found.node, name), value);
  });
  if (result == 0) visit_value({.data = value.data(), .length = value.size(), .context = context});
  return result;
}

int epochfs_listxattr(epochfs_client* client, const char* path, epochfs_bytes_visitor visit_name,
                      void* context) {
  std::vector<std::string> names;
  const int result = RunOnNode(client, path, Symlink::kFollow, [&](const FoundNode& found) {
    return StoreValue(ListNodeXattrs(*client->core, client->caller, found.node), names);
  });
  for (const std::string& name : names)
    visit_name({.data = name.data(), .length = name.size(), .context = context});
  return result;
}

int epochfs_setxattr(epochfs_client* client, const char* path, const char* name, const void* value,
                     size_t length, int flags) {
  return RunOnInode(client, path, Symlink::kFollow, [&](InodeId inode, const auto&) {
    return client->core->SetXattr(client->caller, inode, name,
                                  std::string_view(static_cast<const char*>(value), length), flags);
  });
}

int epochfs_removexattr(epochfs_client* client, const char* path, const char* name) {
  return RunOnInode(client, path, Symlink::kFollow, [&](InodeId inode, const auto&) {
    return client->core->SetXattr(client->caller, inode, name, std::nullopt);
  });
}

int epochfs_mkdir(epochfs_client* client, const char* path, uint32_t mode) {
  return RunOnEntry(client, path, [&](const ParentAndName& entry) -> Task<Status> {
    if (IsDotEntry(entry)) co_return co_await RefuseDotEntry(client, path);
    co_return co_await DiscardValue(client->core->MakeNode(client->caller, entry.parent, entry.name,
                                                           S_IFDIR | (mode & ALLPERMS)));
  });
}

int epochfs_rmdir(epochfs_client* client, const char* path) {
  return RunOnEntry(client, path, [&](const ParentAndName& entry) {
    return client->core->RemoveDirectory(client->caller, entry.parent, entry.name);
  });
}

int epochfs_unlink(epochfs_client* client, const char* path) {
  return RunOnEntry(client, path, [&](const ParentAndName& entry) -> Task<Status> {
    if (!HasTrailingSlash(path))
      co_return co_await client->core->Unlink(client->caller, entry.parent, entry.name);
    CO_RETURN_IF_ERROR(co_await CheckEntryIsDirectory(client, entry));
    co_return MakeError(ErrorCode::kIsDirectory, "path={:?} is a directory",
                        std::string_view(path));
  });
}

int epochfs_remove_tree(epochfs_client* client, const char* path, uint32_t max_depth) {
  return RunOnEntry(client, path, [&](const ParentAndName& entry) -> Task<Status> {
    if (HasTrailingSlash(path)) CO_RETURN_IF_ERROR(co_await CheckEntryIsDirectory(client, entry));
    co_return co_await RemoveTree(*client->core, client->caller, entry, max_depth);
  });
}

int epochfs_rename(epochfs_client* client, const char* path, const char* new_path,
                   int is_no_replace) {
  return RunOnEntry(client, path, [&](const ParentAndName& source) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto target,
                        co_await ResolveParent(*client->core, client->caller, new_path));
    if (HasTrailingSlash(path) || HasTrailingSlash(new_path))
      CO_RETURN_IF_ERROR(co_await CheckEntryIsDirectory(client, source));
    co_return co_await client->core->Rename(client->caller, source.parent, source.name,
                                            target.parent, target.name, is_no_replace != 0);
  });
}

int epochfs_exchange(epochfs_client* client, const char* path, const char* other_path) {
  return RunOnEntry(client, path, [&](const ParentAndName& first) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto second,
                        co_await ResolveParent(*client->core, client->caller, other_path));
    if (HasTrailingSlash(path)) CO_RETURN_IF_ERROR(co_await CheckEntryIsDirectory(client, first));
    if (HasTrailingSlash(other_path))
      CO_RETURN_IF_ERROR(co_await CheckEntryIsDirectory(client, second));
    co_return co_await client->core->Exchange(client->caller, first.parent, first.name,
                                              second.parent, second.name);
  });
}

int epochfs_link(epochfs_client* client, const char* path, const char* new_path) {
  return RunOnInode(client, path, Symlink::kNoFollow, [&](InodeId, const pb::Attributes& file) {
    return LinkFile(client, file, new_path);
  });
}

int epochfs_flink(epochfs_client* client, int64_t file, const char* new_path) {
  return ToReturnValue(client->executor.Run([&]() -> Task<Status> {
    const auto handle = static_cast<FileHandle>(file);
    if (SnapshotBrowser::IsSnapshotFile(handle)) co_return MakeReadOnlyError();
    CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                        co_await client->core->GetOpenFileAttributes(handle));
    co_return co_await LinkFile(client, attributes, new_path);
  }));
}

int epochfs_symlink(epochfs_client* client, const char* target, const char* path) {
  return ToReturnValue(client->executor.Run([&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveNewLink(client, path));
    co_return co_await DiscardValue(
        client->core->MakeSymlink(client->caller, entry.parent, entry.name, target));
  }));
}

int epochfs_readlink(epochfs_client* client, const char* path, epochfs_bytes_visitor visit_target,
                     void* context) {
  std::string target;
  const int result = RunOnNode(client, path, Symlink::kNoFollow, [&](const FoundNode& found) {
    return StoreValue(ReadNodeSymlink(*client->core, found.node, kUnattributedUid), target);
  });
  if (result == 0)
    visit_target({.data = target.data(), .length = target.size(), .context = context});
  return result;
}

int epochfs_list_directory(epochfs_client* client, const char* path,
                           epochfs_bytes_visitor visit_name, void* context) {
  return VisitPages(client, path, /*should_prefetch=*/false, [&](Node, const auto& page) {
    for (const DirectoryPage::Entry& entry : page.entries) {
      visit_name({.data = entry.name.data(), .length = entry.name.size(), .context = context});
    }
    return Status();
  });
}

int epochfs_scan_directory(epochfs_client* client, const char* path,
                           epochfs_bytes_visitor visit_entries, void* context) {
  const auto visit_page = [&](Node directory, const DirectoryPage& page) -> Status {
    ASSIGN_OR_RETURN(const auto entries,
                     client->executor.RunForValue<std::vector<epochfs_entry>>(
                         [&] { return LookUpEntries(client, directory, page); }));
    if (entries.empty()) return {};
    visit_entries({.data = reinterpret_cast<const char*>(entries.data()),
                   .length = std::span(entries).size_bytes(),
                   .context = context});
    return {};
  };
  return VisitPages(client, path, /*should_prefetch=*/true, visit_page);
}

}  // extern "C"
}  // namespace epochfs::c_api
