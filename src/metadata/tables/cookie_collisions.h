#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/tables/inode_table.h"

namespace epochfs {

// Limits the entries of a partition that share a cookie, because no page of a listing ends among
// them. Only names that were chosen for that purpose reach the limit.
//
// Counting may need the disk, so it checks a sample of the names, and then every name whose cookie
// it has found at the limit. The probability of exceeding twice the limit is about 1e-7.
class CookieCollisions {
 public:
  static constexpr size_t kMaxEntryCount = 4096;

  // `seed` selects the sample, and must be unknown to clients.
  CookieCollisions(InodeTable& inodes, uint64_t seed) : inodes_(inodes), seed_(seed) {}

  // Fails with kNoSpace if `name` must not be added to `directory`.
  Status CheckNewName(Transaction& transaction, InodeId directory, std::string_view name);

 private:
  InodeTable& inodes_;
  const uint64_t seed_;
  // Only a hint, so a transaction that fails may change it.
  absl::flat_hash_set<std::pair<InodeId, uint64_t>> full_cookies_;
};

}  // namespace epochfs
