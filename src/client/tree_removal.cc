#include "client/tree_removal.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>

#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kUnlinkConcurrency = 16;

// A directory on the path from the root to the one that is being emptied.
struct Level {
  ParentAndName entry;
  InodeId inode{};
  uint64_t cookie = 0;
  bool is_listed = false;
  std::deque<std::string> subdirectory_names;  // Those of the last page that remain.
};

// Another process may remove an entry or its directory first.
Status IgnoreMissing(Status status) {
  if (HasErrorCode(status, ErrorCode::kNotFound) || HasErrorCode(status, ErrorCode::kStale))
    return {};
  return status;
}

// Unlinks the non-directories of the next page.
Task<Status> RemoveNextPage(Client& client, const Credentials& caller, Level& level) {
  level.is_listed = true;
  CO_ASSIGN_OR_RETURN(DirectoryPage page,
                      co_await client.ReadDirectory(caller, level.inode, level.cookie));
  level.is_listed = page.is_end;
  if (!page.entries.empty()) level.cookie = page.entries.back().cookie;
  // An interrupted removal then leaves a predictable rest.
  std::ranges::sort(page.entries, {}, &DirectoryPage::Entry::name);
  const auto remove_entry = [&](DirectoryPage::Entry& entry) -> Task<Status> {
    if (!S_ISDIR(entry.file_type))
      co_return IgnoreMissing(co_await client.Unlink(caller, level.inode, entry.name));
    level.subdirectory_names.push_back(std::move(entry.name));
    co_return {};
  };
  co_return co_await ForEachConcurrently(page.entries, kUnlinkConcurrency, remove_entry);
}

}  // namespace

Task<Status> RemoveTree(Client& client, const Credentials& caller, ParentAndName root,
                        uint32_t max_depth) {
  std::vector<Level> levels;
  const auto enter_directory = [&](ParentAndName entry) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                        co_await client.Lookup(caller, entry.parent, entry.name));
    if (!S_ISDIR(attributes.mode()))
      co_return co_await client.Unlink(caller, entry.parent, entry.name);
    levels.push_back({.entry = std::move(entry),
                      .inode = InodeId{attributes.inode()},
                      .is_listed = levels.size() == max_depth});
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await enter_directory(std::move(root)));
  Status result;
  while (!levels.empty()) {
    Level& level = levels.back();
    Status status;
    if (!level.subdirectory_names.empty()) {
      ParentAndName child{.parent = level.inode,
                          .name = std::move(level.subdirectory_names.front())};
      level.subdirectory_names.pop_front();
      status = co_await enter_directory(std::move(child));
    } else if (!level.is_listed) {
      status = co_await RemoveNextPage(client, caller, level);
    } else {
      status = co_await client.RemoveDirectory(caller, level.entry.parent, level.entry.name);
      levels.pop_back();
    }
    if (!HasErrorCode(status, ErrorCode::kNotEmpty)) {
      CO_RETURN_IF_ERROR(IgnoreMissing(std::move(status)));
    } else if (result) {
      result = std::move(status);
    }
  }
  co_return result;
}

}  // namespace epochfs
