#include "client/cache/cached_inode.h"

#include "client/cache/inode_cache.h"

namespace epochfs {

void CachedInode::UpdateAttributes(const pb::Attributes& new_attributes) {
  // A compaction changes only the content_version.
  if (std::pair(new_attributes.version(), new_attributes.content_version()) <
      std::pair(attributes.version(), attributes.content_version()))
    return;
  if (is_exported && (new_attributes.version() != attributes.version() ||
                      new_attributes.SerializeAsString() != attributes.SerializeAsString())) {
    InvalidateExport(pb::CAPABILITY_PERMISSIONS);
  }
  if (const uint64_t commit_count = new_attributes.content_version() - attributes.content_version();
      commit_count != 0) {
    const bool is_only_appended =
        commit_count == new_attributes.append_count() - attributes.append_count();
    layout.TruncateCommittedExtents(is_only_appended ? attributes.size() : 0);
  }
  attributes = new_attributes;
  directory_id = GetDirectoryId(attributes);
}

pb::Attributes CachedInode::GetVisibleAttributes() const {
  pb::Attributes visible_attributes = attributes;
  layout.AdjustAttributes(visible_attributes);
  return visible_attributes;
}

void CachedInode::BeginChange() {
  InvalidateExport(pb::CAPABILITY_COMPLETE);
  ++pending_change_count_;
}

void CachedInode::LockName(const std::string& name) {
  InvalidateExport(pb::CAPABILITY_LOOKUP, name);
  InvalidateExport(pb::CAPABILITY_TIMES);
  locked_names_.insert(name);
}

void CachedInode::UnlockName(const std::string& name) {
  locked_names_.erase(name);
  changed.NotifyAll();
}

void CachedInode::InvalidateExport(pb::Capability capability, std::string_view name) {
  ExportObserver* const observer = cache.export_observer();
  if (!is_exported || observer == nullptr) return;
  if (capability == pb::CAPABILITY_LOOKUP) {
    observer->InvalidateEntry(directory_id, name);
    return;
  }
  observer->InvalidateAttributes(id);
  if (is_file()) {
    is_exported = false;
  } else if (capability == pb::CAPABILITY_COMPLETE) {
    observer->InvalidateAllEntries(directory_id);
  }
}

void intrusive_ptr_release(CachedInode* inode) {
  if (--inode->reference_count == 0) inode->cache.EraseIfUnused(*inode);
}

}  // namespace epochfs
