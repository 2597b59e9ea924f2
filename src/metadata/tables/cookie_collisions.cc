#include "metadata/tables/cookie_collisions.h"

#include "metadata/tables/directory_table.h"

namespace epochfs {
namespace {

constexpr uint64_t kSampleInterval = 256;

}  // namespace

Status CookieCollisions::CheckNewName(Transaction& transaction, InodeId directory,
                                      std::string_view name) {
  const std::pair key(directory, ComputeCookie(name));
  if (!full_cookies_.contains(key) && XXH64(name.data(), name.size(), seed_) % kSampleInterval != 0)
    return {};
  ASSIGN_OR_RETURN(const auto inode, inodes_.Find(transaction, directory, LockMode::kNone));
  if (!inode || inode->entry_count() < kMaxEntryCount) return {};
  ASSIGN_OR_RETURN(const size_t entry_count,
                   CountEntriesWithCookie(transaction, directory, key.second, kMaxEntryCount));
  if (entry_count < kMaxEntryCount) {
    full_cookies_.erase(key);
    return {};
  }
  full_cookies_.insert(key);
  return MakeError(ErrorCode::kNoSpace, "directory={} has {} names with the hash of name={:?}",
                   directory, kMaxEntryCount, name);
}

}  // namespace epochfs
