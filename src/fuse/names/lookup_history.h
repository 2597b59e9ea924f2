// Keeps the kernel from answering a rename by itself.
//
// rename(a, b) looks up a, then b. If another client moves a to b in between, both lookups return
// one inode, and the kernel reports success without a request, as it does for two hard links. So
// the second of a thread's consecutive lookups of one file gets another node id for that inode.
// That alias is never opened. It detaches the name from its users and its bind mounts, so
// LookUpName avoids it where it can. For directories, see directory_nodes.h.
//
// With RENAME_NOREPLACE, the kernel reports EEXIST if it finds both names. So the second lookup
// gives ENOENT unless they have existed at the same time, which leaves the decision to the shard.
// Other calls seldom have consecutive lookups of two existing names, because a getattr follows
// each.
#pragma once

#include <sys/types.h>

#include <string>
#include <utility>

#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// The last two names that a thread looked up since its last request of another type.
class LookupHistory {
 public:
  struct Lookup {
    uint64_t parent_node_id = 0;
    std::string name;
    uint64_t node_id = 0;  // 0 if the name is missing or a directory.
    InodeId inode{};       // Of any type. 0 if the name is missing.
    uint64_t name_change_count = 0;
    uint64_t start_sequence = 0;   // Of ReportedAttributes.
    bool follows_restart = false;  // Of its thread, before the first of repeated lookups.
  };

  LookupHistory() = default;
  explicit LookupHistory(Lookup only_lookup) : last_(std::move(only_lookup)) {}

  // A repeated name replaces its result: the kernel repeats a lookup after a failed revalidation.
  void BeginLookup(KernelNode parent, const std::string& name, uint64_t start_sequence,
                   bool follows_restart = false) {
    const bool is_repeated = last_.parent_node_id == parent.id && last_.name == name;
    if (is_repeated) follows_restart = last_.follows_restart;
    if (!is_repeated) previous_ = std::move(last_);
    last_ = {.parent_node_id = parent.id,
             .name = name,
             .start_sequence = start_sequence,
             .follows_restart = follows_restart};
  }

  void RecordEntry(InodeId inode, uint64_t name_change_count) {
    last_.inode = inode;
    last_.name_change_count = name_change_count;
  }

  // For a rename whose source the kernel had cached; see DirectoryTimeouts.
  void RestoreSource(Lookup source) { previous_ = std::move(source); }
  void RecordFile(KernelNode node) { last_.node_id = node.id; }

  // Whether the last lookup may be that of a rename's new name.
  bool is_destination() const { return previous_.inode != InodeId{}; }
  const Lookup& last() const { return last_; }
  const Lookup& previous() const { return previous_; }

 private:
  Lookup last_;
  Lookup previous_;
};

}  // namespace epochfs::fuse
