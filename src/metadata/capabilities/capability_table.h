// Which session holds which capability on one shard. It is in memory only: a takeover restores the
// write grants from the stream table, and the other grants end in the reconnect window.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "base/split_hash_map.h"
#include "map/cluster_map.h"
#include "metadata/capabilities/contention_tracker.h"
#include "metadata/capabilities/grant_holder.h"
#include "metadata/capabilities/holder_checks.h"
#include "metadata/capabilities/reconnect_window.h"
#include "shard/shard_store.h"

namespace epochfs {

class GrantLog;

class CapabilityTable {
 public:
  using Holders = std::map<InstanceId, HeldGrant>;

  CapabilityTable(Runtime& runtime, const ClusterMap& map, Epoch takeover_epoch,
                  uint64_t budget_bytes);
  ~CapabilityTable();

  // Granting. A grant takes effect if `transaction` commits. Any but CAPABILITY_OPEN is omitted
  // while it is being revoked, a RevocationSet blocks it, or the holder has too many.

  // Adds a grant on the inode of state.attributes() to `state`. Returns false if it is omitted.
  bool GrantOnInode(Transaction& transaction, GrantHolder& holder, pb::Capability capability,
                    Epoch file_barrier_epoch, pb::InodeState& state);
  // Grants CAPABILITY_LOOKUP in `entry`, whose file_type must be set if the name exists.
  void GrantLookup(Transaction& transaction, GrantHolder& holder, InodeId directory_id,
                   std::string_view name, pb::DirectoryEntry& entry);
  // Grants CAPABILITY_COMPLETE in `state` unless the directory is contended. If it returns true,
  // the entries of non-directories in the same response need no GrantLookup.
  bool GrantComplete(Transaction& transaction, GrantHolder& holder, pb::InodeState& state);
  // Grants CAPABILITY_TIMES in `state` if many clients use the directory and it has not changed
  // recently. Elsewhere, polling costs less than making each change wait for other clients.
  void GrantTimes(Transaction& transaction, GrantHolder& holder, pb::InodeState& state);
  // The same for any number of clients, if `state` is of a directory that changes rarely.
  void GrantRequestedTimes(Transaction& transaction, GrantHolder& holder, pb::InodeState& state);
  // Ends the holder's CAPABILITY_LOOKUP on an entry that its own request removes.
  void EndLookup(Transaction& transaction, GrantHolder& holder, InodeId directory_id,
                 std::string_view name);
  // GrantLookup omits the grant if `is_excluded` returns true for the directory and the name.
  void SetLookupExclusion(std::function<bool(InodeId, std::string_view)> is_excluded) {
    is_lookup_excluded_ = std::move(is_excluded);
  }
  // Returns the names in `directory_id` with a CAPABILITY_LOOKUP. Visits all grants of the shard.
  std::vector<std::string> ListGrantedNames(InodeId directory_id);
  // Returns the barrier of a new grant on a file, or with Epoch{0} on any other inode.
  Epoch GetBarrierEpoch(Epoch file_barrier_epoch) const {
    return std::max(takeover_epoch_, file_barrier_epoch);
  }

  // Immediate changes. A transaction body makes them through OnCommit.

  void AddGrant(GrantHolder& holder, GrantKey key, pb::Capability capability, uint64_t sequence);
  void RemoveGrant(InstanceId instance_id, const GrantKey& key, uint64_t max_sequence = UINT64_MAX);
  void ApplyRelease(GrantHolder& holder, const pb::Release& release);
  static void RevokeGrant(HeldGrant& grant);
  // Revokes the holder's oldest grants if it has more than its share, and its shared streams on
  // files that are no longer contended.
  void RecallGrants(GrantHolder& holder);
  // Removes all but the write grants, and restarts the holder's sequences and revocation queue.
  void ResetHolder(GrantHolder& holder);
  // The sessions share the grants that fit budget_bytes.
  void SetBudget(uint64_t budget_bytes);
  void SetHolderCount(size_t holder_count);
  size_t holder_grant_limit() const { return holder_grant_limit_; }

  // Record audit events. The methods above that build a Grant or apply a Release call them.
  void ReportGrant(const GrantHolder& holder, InodeId inode_id, Epoch barrier_epoch);
  void ReportRelease(const GrantHolder& holder, InodeId inode_id, Epoch last_seen_epoch);

  // Returns nullptr if nobody holds `key`. The pointer is valid until a grant is removed.
  Holders* FindHolders(const GrantKey& key);
  HeldGrant* FindGrant(InstanceId instance_id, const GrantKey& key);
  // Returns the capability that all streams of the file have, or CAPABILITY_NONE.
  pb::Capability GetWriteCapability(InodeId inode_id) {
    const Holders* writers = FindHolders(MakeStreamKey(inode_id));
    return writers == nullptr ? pb::CAPABILITY_NONE : writers->begin()->second.capability;
  }
  bool HasOtherWriter(InstanceId instance_id, InodeId inode_id);
  // Returns the mounts other than `instance_id` that have CAPABILITY_OPEN. After a revocation of
  // the readers, those are all that have the file open, except for MayHaveUnknownMount.
  std::vector<InstanceId> ListOtherMounts(InstanceId instance_id, InodeId inode_id);
  bool MayHaveOtherMounts(InstanceId instance_id, InodeId inode_id) {
    return MayHaveUnknownMount(instance_id, inode_id) ||
           !ListOtherMounts(instance_id, inode_id).empty();
  }
  // Returns whether a mount in the reconnect window may have a file open that `instance_id`
  // changes.
  bool MayHaveUnknownMount(InstanceId instance_id, InodeId inode_id);
  // Returns whether a client may have the file open.
  bool IsInUse(InodeId inode_id) { return MayHaveUnknownOpener(inode_id) || HasKnownUse(inode_id); }
  bool HasKnownUse(InodeId inode_id);
  // A file is also in use while the feed lacks the close record of one of its writers.
  void AddUnclosedWriter(InodeId inode_id, InstanceId writer_id);
  void RemoveUnclosedWriter(InodeId inode_id, InstanceId writer_id);
  // Keeps the files that `holder` may have open in use after ResetHolder, until ReleaseOpenFiles.
  void RetainOpenFiles(GrantHolder& holder);
  void ReleaseOpenFiles(GrantHolder& holder);
  // `observer` runs when a file may have ceased to be in use.
  void SetUseObserver(std::function<void(InodeId)> observer) {
    use_observer_ = std::move(observer);
  }
  ContentionTracker& contention() { return contention_; }
  HolderChecks& holder_checks() { return holder_checks_; }
  ReconnectWindow& reconnect_window() { return reconnect_window_; }
  // `log` gets the cache grants and, of mounts, the open files of each holder with confirms_writer.
  // It may be nullptr.
  void SetGrantLog(GrantLog* log) { grant_log_ = log; }

  // Every existing file is in use while a holder has open files for which the table has no grants.
  // Unlike the reconnect window, that does not end with the holder's lease.
  void SetOpenFilesUnknown(GrantHolder& holder, bool are_unknown);
  bool has_unknown_open_files() const { return unknown_opener_count_ > 0; }
  void RecordNewFile(const GrantHolder& creator, InodeId inode_id);
  bool MayHaveUnknownOpener(InodeId inode_id) const;
  Task<> WaitUntilOpenFilesAreKnown();

 private:
  friend class RevocationSet;

  // It exists while it has a holder or a block.
  struct Resource {
    Holders holders;
    uint32_t block_count = 0;
    Condition changed;
  };

  bool TryGrant(Transaction& transaction, GrantHolder& holder, GrantKey key,
                Epoch file_barrier_epoch, absl::FunctionRef<pb::Grant*()> add_to_response);
  bool IsGrantable(const GrantHolder& holder, const GrantKey& key) const;
  void RemoveBlock(const GrantKey& key);

  Runtime& runtime_;
  const ClusterMap& map_;
  Epoch takeover_epoch_;
  SplitHashMap<GrantKey, Resource> resources_;
  ContentionTracker contention_;
  HolderChecks holder_checks_{runtime_};
  size_t shard_grant_limit_ = 0;
  size_t holder_count_ = 0;
  size_t holder_grant_limit_ = 0;
  ReconnectWindow reconnect_window_;
  GrantLog* grant_log_ = nullptr;
  size_t unknown_opener_count_ = 0;
  // The first file that was created after a holder last lost its grants. Inode ids increase.
  std::optional<InodeId> first_tracked_inode_id_;
  Condition open_files_known_;
  absl::btree_set<std::pair<InodeId, InstanceId>> unclosed_writers_;
  absl::btree_multiset<InodeId> retained_inode_ids_;
  std::function<void(InodeId)> use_observer_;
  std::function<bool(InodeId, std::string_view)> is_lookup_excluded_;
};

}  // namespace epochfs
