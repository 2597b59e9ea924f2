#include "client/namespace/pending_mutation.h"

namespace epochfs {
namespace {

bool IsLocked(const EntryName& entry) {
  return entry.directory->locked_names().contains(entry.name);
}

}  // namespace

PendingMutation::~PendingMutation() {
  for (const InodeReference& inode : changed_inodes_) inode->EndChange();
  for (const auto& [directory, name] : locked_names_) directory->UnlockName(name);
}

Task<> PendingMutation::LockNames(EntryName first, std::optional<EntryName> second) {
  absl::InlinedVector<EntryName, 2> names;
  names.push_back(std::move(first));
  if (second) names.push_back(*std::move(second));
  while (std::ranges::any_of(names, IsLocked)) {
    co_await std::ranges::find_if(names, IsLocked)->directory->changed.Wait();
  }
  for (const auto& [directory, name] : names) directory->LockName(name);
  locked_names_ = std::move(names);
}

void PendingMutation::DeclareChangedInode(InodeReference inode) {
  inode->BeginChange();
  changed_inodes_.push_back(std::move(inode));
}

void PendingMutation::DeclareMovedTarget(const EntryName& entry) {
  if (InodeReference target = FindTarget(entry)) DeclareChangedInode(std::move(target));
}

void PendingMutation::DeclareRemovedTarget(const EntryName& entry) {
  InodeReference target = FindTarget(entry);
  if (!target) return;
  if (target->is_directory() || target->open_count > 0) {
    DeclareChangedInode(std::move(target));
  } else {
    // The release travels with the request, so the shard deletes the file in the same commit.
    cache_.ReleaseGrants(*target);
  }
}

InodeReference PendingMutation::FindTarget(const EntryName& entry) {
  const auto iterator = entry.directory->entries.find(entry.name);
  if (iterator == entry.directory->entries.end() || iterator->second.inode_id == InodeId{})
    return nullptr;
  return cache_.GetInode(iterator->second.inode_id);
}

void PendingMutation::ListExemptInodes(pb::RequestHeader& header) const {
  header.clear_exempt_inodes();
  for (const EntryName& entry : locked_names_)
    header.add_exempt_inodes(ToInteger(entry.directory->id));
  for (const InodeReference& inode : changed_inodes_)
    header.add_exempt_inodes(ToInteger(inode->id));
}

void PendingMutation::ApplyResult(const pb::ResponseHeader& header, const pb::InodeState& state,
                                  CallStamp stamp) {
  if (state.has_attributes()) described_inode_ = cache_.ApplyState(state, stamp);
  for (const pb::Attributes& attributes : header.changed_inodes()) {
    if (attributes.link_count() == 0) cache_.RecordLastUnlink(InodeId{attributes.inode()});
  }
  const auto update_attributes = [&](const InodeReference& inode) {
    bool is_updated = inode == described_inode_;
    for (const pb::Attributes& attributes : header.changed_inodes()) {
      if (InodeId{attributes.inode()} != inode->id) continue;
      inode->UpdateAttributes(attributes);
      is_updated = true;
    }
    return is_updated;
  };
  for (const EntryName& entry : locked_names_) {
    if (!update_attributes(entry.directory)) cache_.ReleaseCompleteGrant(*entry.directory);
  }
  for (const InodeReference& inode : changed_inodes_) {
    if (header.has_other_mounts()) ++inode->shared_change_count;
    if (!update_attributes(inode) ||
        (inode->attributes.link_count() == 0 && inode->open_count == 0)) {
      cache_.ReleaseGrants(*inode);
    }
  }
}

}  // namespace epochfs
