#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/feature_level.h"
#include "map/map_service_client.h"
#include "proto/journal.pb.h"
#include "shard/journal/journal_takeovers.h"
#include "shard/journal/shard_segment_allocator.h"
#include "stream/extent_map.h"
#include "stream/storage_client.h"

namespace epochfs {

// One assignment of a shard to this process. The clients have the identity of its writer instance.
struct ShardWriter {
  ShardId shard_id;
  Epoch takeover_epoch;
  Address address;
  MapServiceClient& map_service;
  StorageClient& storage;

  Runtime& runtime() const { return storage.runtime(); }
  InstanceId instance_id() const { return map_service.identity().instance_id; }
  ShardSegmentAllocator MakeAllocator(StreamId stream_id) const {
    return {map_service, shard_id, stream_id};
  }
};

struct PreviousWriter {
  InstanceId instance_id{};  // 0 for a new shard.
  Address address;
  TimePoint lease_start_time;  // An upper bound, which also covers the writers before it.
};

struct SalvagedState {
  pb::Checkpoint checkpoint;
  pb::JournalTakeover takeover;  // The one that wrote the checkpoint's last batch.
};

// The writer's copy of a shard's manifest: where the checkpoint and the acknowledged journal are.
// The copy in etcd lacks only the writes since the last commit, which stream recovery finds.
// Calls to the map service are retried without a time limit; a fenced writer is cancelled.
class JournalManifest {
 public:
  // Gets an image that may have lost parts. Returns the checkpoint that replaces it, if one must.
  using Salvage = std::function<Task<Result<std::optional<SalvagedState>>>(pb::ShardImage)>;

  explicit JournalManifest(const ShardWriter& writer) : writer_(writer) {}

  // Recovers the previous writer's stream, and commits its end together with this writer's
  // succession. Call it first. Fails only for a manifest in an unknown format.
  // The first takeover after a rollback calls `salvage`, until that succeeds.
  Task<Result<PreviousWriter>> TakeOver(Salvage salvage);
  // Returns for how long TakeOver has been waiting for storage nodes.
  Duration GetRecoveryDuration() const;

  // Adds this writer's next acknowledged write.
  void AddWrite(const StreamWrite& write);
  // Declares that stream recovery from last_sequence() does not need `segment_ids`.
  void AddFinishedSegments(const std::vector<SegmentId>& segment_ids);
  // Replaces a part of the journal, and the ranges in it. No range may follow it. The next Commit
  // makes that durable.
  void AddCompactedRange(pb::CompactedRange range);
  // Commits `checkpoint` and trims the journal before `begin_offset` in one transaction, then
  // deletes the unreferenced segments. No checkpoint upload may be in progress.
  Task<> Commit(pb::Checkpoint checkpoint, uint64_t begin_offset);

  // Returns the part of the image that a replica at `position` needs.
  pb::ShardImage BuildImage(const pb::JournalPosition& position = {}) const;
  // Returns by how many bytes compaction has shortened the journal from `offset` on.
  uint64_t GetCompactionSavings(uint64_t offset) const;

  // The committed manifest's. Each Commit raises it to the map's.
  FeatureLevel feature_level() const { return feature_level_; }
  Task<> WaitForFeatureLevel(FeatureLevel level) const;

  uint64_t journal_id() const { return journal_id_; }
  const google::protobuf::RepeatedField<uint64_t>& rollback_offsets() const {
    return rollback_offsets_;
  }
  const JournalTakeovers& takeovers() const { return takeovers_; }
  uint64_t initial_rollback_count() const { return initial_rollback_count_; }
  const pb::Checkpoint& checkpoint() const { return checkpoint_; }
  uint64_t begin_offset() const { return begin_offset_; }
  uint64_t end_offset() const { return end_offset_; }
  uint64_t last_sequence() const { return last_sequence_; }
  size_t extent_count() const { return extents_.extent_count(); }
  Condition& write_added() { return write_added_; }

 private:
  Task<Result<PreviousWriter>> RecoverJournal(const pb::ShardManifest& manifest,
                                              const pb::JournalManifest& body);
  void AddTakeover(uint64_t sequence);
  bool HasNewRollback() const;
  Task<Status> ApplyRollback(const Salvage& salvage);
  std::vector<SegmentLocation> FindUnreferencedSegments(const pb::ShardManifest& manifest,
                                                        const pb::ShardImage& image) const;
  Task<Status> SwapManifest();
  Task<> DeleteSegments(std::vector<SegmentLocation> segments, bool is_mirrored);

  const ShardWriter& writer_;
  FeatureLevel feature_level_ = FeatureLevel::kLevel1;
  mutable Condition committed_;
  uint64_t journal_id_ = 0;
  pb::Checkpoint checkpoint_;
  uint64_t begin_offset_ = 0;
  uint64_t end_offset_ = 0;
  ExtentMap extents_;
  google::protobuf::RepeatedPtrField<pb::CompactedRange> compacted_ranges_;
  google::protobuf::RepeatedField<uint64_t> rollback_offsets_;
  uint64_t initial_rollback_count_ = 0;
  JournalTakeovers takeovers_;
  uint64_t last_sequence_ = 0;
  absl::flat_hash_set<SegmentId> finished_segment_ids_;
  std::optional<TimePoint> recovery_start_time_;
  Condition write_added_;
  TaskScope deletions_;
};

}  // namespace epochfs
