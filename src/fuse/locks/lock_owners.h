#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "client/client_types.h"

namespace epochfs::fuse {

// Translates the kernel's ids of the owners of range locks to ids that are never reused.
//
// A kernel id stands for the address of a descriptor table or of an open file description. It
// identifies one owner only during a request, and while a file through which that owner has made a
// lock request is open. So each translation lasts only that long, although its locks can last
// longer, as when a mapping keeps a closed file. See journal/bugs/reused-lock-owner-ids.md.
class LockOwners {
 public:
  struct Owner {
    uint64_t id = 0;
    absl::flat_hash_set<FileHandle> files;  // Those that keep the translation.
  };
  // A request holds it until its end.
  using OwnerPointer = std::shared_ptr<const Owner>;

  // Returns whether `kernel_id` has a translation that only other files keep. It is outdated if the
  // owner is now the description of `file`, because a release can arrive after the reuse of its id.
  bool IsKeptByOtherFiles(uint64_t kernel_id, FileHandle file) const;
  // Call these two only while the request with `kernel_id` is unanswered.
  OwnerPointer RecordRequest(uint64_t kernel_id, FileHandle file, bool is_description);
  // Returns the owner whose locks on the inode of `file` must be removed, or null.
  OwnerPointer RecordFlush(uint64_t kernel_id, FileHandle file);
  // Call at the release of the visible file.
  void RecordRelease(FileHandle file);

 private:
  void RemoveFile(uint64_t kernel_id, FileHandle file);

  absl::flat_hash_map<uint64_t, std::shared_ptr<Owner>> owners_by_kernel_id_;
  absl::btree_set<std::pair<FileHandle, uint64_t>> files_and_kernel_ids_;
  uint64_t last_id_ = uint64_t{1} << 62;  // Above the handles, which are the owners of flock locks.
};

}  // namespace epochfs::fuse
