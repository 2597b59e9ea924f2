#include "fuse/locks/lock_owners.h"

namespace epochfs::fuse {

bool LockOwners::IsKeptByOtherFiles(uint64_t kernel_id, FileHandle file) const {
  const auto entry = owners_by_kernel_id_.find(kernel_id);
  return entry != owners_by_kernel_id_.end() && !entry->second->files.contains(file);
}

LockOwners::OwnerPointer LockOwners::RecordRequest(uint64_t kernel_id, FileHandle file,
                                                   bool is_description) {
  std::shared_ptr<Owner>& owner = owners_by_kernel_id_[kernel_id];
  if (!owner || (is_description && !owner->files.contains(file)))
    owner = std::make_shared<Owner>(++last_id_);
  owner->files.insert(file);
  files_and_kernel_ids_.emplace(file, kernel_id);
  return owner;
}

LockOwners::OwnerPointer LockOwners::RecordFlush(uint64_t kernel_id, FileHandle file) {
  const auto entry = owners_by_kernel_id_.find(kernel_id);
  if (entry == owners_by_kernel_id_.end()) return nullptr;
  // Another thread's request can still get a lock through a duplicate of the descriptor.
  const bool is_in_use = entry->second.use_count() > 1;
  OwnerPointer owner = entry->second;
  if (!is_in_use) RemoveFile(kernel_id, file);
  return owner;
}

void LockOwners::RecordRelease(FileHandle file) {
  while (true) {
    const auto entry = files_and_kernel_ids_.lower_bound({file, 0});
    if (entry == files_and_kernel_ids_.end() || entry->first != file) return;
    RemoveFile(entry->second, file);
  }
}

void LockOwners::RemoveFile(uint64_t kernel_id, FileHandle file) {
  files_and_kernel_ids_.erase({file, kernel_id});
  const auto entry = owners_by_kernel_id_.find(kernel_id);
  if (entry == owners_by_kernel_id_.end()) return;
  entry->second->files.erase(file);
  if (entry->second->files.empty()) owners_by_kernel_id_.erase(entry);
}

}  // namespace epochfs::fuse
