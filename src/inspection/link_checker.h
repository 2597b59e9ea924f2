#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "inspection/fsck_report.h"
#include "inspection/inode_source.h"

namespace epochfs {

// Matches directory entries with inodes, in any order. It forgets an inode as soon as both agree,
// and keeps only the parent of each directory.
class LinkChecker {
 public:
  void AddInode(const pb::Attributes& attributes);
  void AddEntry(InodeId directory, const pb::DirectoryEntry& entry);

  // Call after the scan. Every change of an inode's names sets its ctime, so a mismatch is a
  // problem only if that precedes `scan_start_ns`.
  Task<Status> ReportMismatches(InodeSource& source, int64_t scan_start_ns, FsckReport& report);

 private:
  // What an inode, or the entries that refer to it, state.
  struct Links {
    bool operator==(const Links&) const = default;
    std::string ToString() const;

    uint32_t name_count = 0;
    uint32_t file_type = 0;
    InodeId parent{};  // Directories only.
  };
  struct Mismatch {
    std::optional<Links> of_inode;
    Links of_entries;
    InodeId last_entry_directory{};
    uint64_t last_entry_cookie = 0;
  };

  static Links GetLinks(const pb::Attributes& attributes);
  void EraseIfMatched(InodeId inode_id);
  // Returns the cycles of parents, and clears parents_.
  std::vector<std::vector<InodeId>> TakeCycles();

  absl::btree_map<InodeId, Mismatch> mismatches_;
  absl::btree_map<InodeId, InodeId> parents_;
};

}  // namespace epochfs
