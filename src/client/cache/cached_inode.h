#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <sys/stat.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <optional>
#include <string>

#include "base/recency_list.h"
#include "base/units.h"
#include "client/cache/file_layout.h"
#include "client/client_types.h"
#include "runtime/sync.h"

namespace epochfs {

class InodeCache;

struct CachedGrant {
  uint64_t sequence = 0;  // 0 if the grant is not held.
  Epoch barrier_epoch{};

  explicit operator bool() const { return sequence != 0; }
};

struct CachedEntry {
  InodeId inode_id{};  // 0 if the name does not exist.
  CachedGrant lookup_grant;
};

// What one client instance knows about an inode. The state is the newest that any reply has shown;
// the grants say whether it is still current. It exists while it is referenced or has a grant.
//
// The ExportObserver learns of each change before it is made. A file is exported only while it is
// unreferenced, and any new reference invalidates it. A directory changes only through the methods
// below, and through InodeCache's StoreEntry, AcceptGrant and ReleaseHeldGrant.
struct CachedInode : RecencyListEntry {
  CachedInode(InodeCache& owner, InodeId inode_id) : cache(owner), id(inode_id) {}

  bool is_directory() const { return S_ISDIR(attributes.mode()); }
  // False while the type is unknown, as for a partition of which only entries are cached.
  bool is_file() const { return attributes.mode() != 0 && !is_directory(); }
  // Ignores an older version, and discards the extents of another content_version.
  void UpdateAttributes(const pb::Attributes& new_attributes);
  // Returns the attributes with this client's uncommitted writes. Requires IsSettled().
  pb::Attributes GetVisibleAttributes() const;
  // False if `attributes` may already include the commit in flight and other clients' later
  // changes, which the writes of that commit must not shadow. `changed` signals the end.
  bool IsSettled() const {
    return version_before_commit.value_or(attributes.version()) == attributes.version();
  }

  // This client's mutations in flight that change the inode itself. They suspend its grants.
  bool has_pending_change() const { return pending_change_count_ > 0; }
  void BeginChange();
  void EndChange() { --pending_change_count_; }
  // The names that a mutation in flight changes.
  const auto& locked_names() const { return locked_names_; }
  void LockName(const std::string& name);
  void UnlockName(const std::string& name);
  // Invalidates the exported state that a grant of `capability` covers.
  void InvalidateExport(pb::Capability capability, std::string_view name = {});

  InodeCache& cache;
  const InodeId id;
  uint32_t reference_count = 0;
  bool is_exported = false;

  pb::Attributes attributes;  // Committed at the shard.
  std::string symlink_target;
  Epoch barrier_epoch{};         // The highest of any state or grant received.
  bool was_granted = false;      // A state came with any grant, even one that was declined.
  CachedGrant attributes_grant;  // CAPABILITY_READ, or CAPABILITY_PERMISSIONS for a directory.
  Condition changed;             // A name was unlocked, or a commit finished.

  // Directories. Invariant: without complete_grant, each entry has a lookup_grant.
  InodeId directory_id = id;  // Differs for a partition of a split directory.
  CachedGrant complete_grant;
  CachedGrant times_grant;
  uint32_t times_miss_count = 0;     // Since the end of the last request for times_grant.
  Semaphore refresh_mutex{1};        // Held while a call refreshes the splits.
  uint32_t split_refresh_count = 0;  // The calls that have started to refresh the splits.
  absl::btree_map<std::string, CachedEntry, std::less<>> entries;
  // The first Lookup call in flight for each name, which owns the key and signals its own end.
  absl::btree_map<std::string_view, std::shared_ptr<Condition>> pending_lookups;
  uint32_t file_miss_count = 0;  // Lookups of files at the shard since the last prefetch.

  // The user of the latest call, whom the load report charges for the requests that it entails.
  uint32_t last_uid = kUnattributedUid;

  // Regular files.
  FileLayout layout;
  std::optional<uint64_t> version_before_commit;  // Set while an exclusive stream commits.
  // Counts this client's changes that another mount's kernel may lack; see RefreshMountsRequest.
  uint64_t shared_change_count = 0;
  uint32_t open_count = 0;
  uint32_t writable_open_count = 0;
  uint64_t open_sequence = 0;  // Of CAPABILITY_OPEN, which the shard may hold if this is not 0.
  Semaphore write_mutex{1};    // Held to start a write, and throughout an attribute change.

 private:
  uint32_t pending_change_count_ = 0;
  absl::btree_set<std::string, std::less<>> locked_names_;
};

using InodeReference = boost::intrusive_ptr<CachedInode>;

// NOLINTBEGIN(readability-identifier-naming): boost::intrusive_ptr requires these names.
inline void intrusive_ptr_add_ref(CachedInode* inode) {
  ++inode->reference_count;
  if (inode->is_exported && inode->is_file()) inode->InvalidateExport(pb::CAPABILITY_READ);
}
void intrusive_ptr_release(CachedInode* inode);
// NOLINTEND(readability-identifier-naming)

}  // namespace epochfs
