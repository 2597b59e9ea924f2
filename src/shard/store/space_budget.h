#pragma once

#include "map/cluster_map.h"
#include "shard/journal/journal_manifest.h"
#include "shard/store/admission_rules.h"
#include "shard/store/feed_journal.h"
#include "stream/storage_client.h"

namespace epochfs {

// An active shard's share of the storage nodes' reserves. An admitted change holds journal bytes
// until a checkpoint covers it, and feed bytes until its record is archived or acknowledged. Both
// amounts follow from the journal, so they survive a failover. Each call is O(1), except the first
// of an epoch.
class SpaceBudget {
 public:
  // The smallest checkpoint interval.
  static constexpr uint64_t kMinJournalQuota = 128 * kKiB;

  // `manifest` has taken over.
  SpaceBudget(const StorageClient& storage, const JournalManifest& manifest)
      : storage_(storage),
        runtime_(storage.runtime()),
        map_(storage.map()),
        manifest_(manifest),
        checkpoint_offset_(manifest.checkpoint().journal_offset()) {}

  // Returns the state for a change of `kind` whose transaction starts at `journal_offset`.
  SpaceState GetState(ChangeKind kind, uint64_t journal_offset, FeedJournal& feed,
                      const pb::ShardCounters& counters);
  // Returns once the state that led to `admission`, which is not kAdmit, may have changed.
  Task<> WaitForSpace(Admission admission, FeedBuffer& feed_buffer);
  // See ShardStore::WaitForJournalHeadroom. It does not wait for a checkpoint that has no space.
  Task<> WaitForHeadroom();

  uint64_t ComputeCapacity() const { return map_.ComputePoolCapacity(PoolId::kMetadata); }
  bool IsChangeWaitingForCheckpoint() const { return checkpoint_ended_.has_waiters(); }
  // True from half of the journal's limit on.
  bool IsCheckpointDue();
  // Call after each attempt. A committed checkpoint covers the journal writes through `sequence`.
  // A refused one has freed its `uploaded_bytes` again, which removals of names may then use.
  void HandleCheckpoint(const Status& status, uint64_t sequence, uint64_t uploaded_bytes);
  // Call after a compaction that has replaced `batch_count` of this writer's batches.
  void HandleCompaction(uint64_t batch_count) { freed_batch_count_ += batch_count; }
  // Call once the manifest is committed after a checkpoint or a compaction, successful or not.
  void HandleManifestCommit();

  // Returns the storage that the journal takes from the last checkpoint to `journal_offset`.
  uint64_t GetJournalBytes(uint64_t journal_offset) const;
  uint64_t GetJournalQuota();

 private:
  void UpdateLimits();

  const StorageClient& storage_;
  Runtime& runtime_;
  const ClusterMap& map_;
  const JournalManifest& manifest_;
  Epoch limits_epoch_{};
  uint64_t journal_quota_bytes_ = 0;
  uint64_t feed_limit_bytes_ = 0;
  uint64_t checkpoint_offset_;
  uint64_t freed_batch_count_ = 0;
  bool is_checkpoint_refused_ = false;
  bool has_full_node_ = false;
  // A node has reported itself full since the latest HandleManifestCommit. The map cannot show that
  // during an outage of the map service.
  bool has_full_node_response_ = false;
  uint64_t committed_response_count_ = 0;
  uint64_t committed_journal_bytes_ = 0;  // At the latest HandleManifestCommit.
  uint64_t removal_limit_bytes_ = 0;      // The journal's limit after a partial upload, or 0.
  Condition checkpoint_ended_;
};

}  // namespace epochfs
