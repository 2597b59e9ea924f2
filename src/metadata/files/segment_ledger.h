// Reference accounting for the segments of files. Only clones share a segment.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <span>

#include "metadata/versions/retained_segments.h"
#include "proto/stored_file.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

// The segments granted at a file's creation have ids derived from its inode id, and their usage is
// embedded in the inode. A small file therefore needs no row besides its inode and its entry.
inline constexpr uint32_t kEmbeddedSegmentCount = 2;
SegmentId MakeEmbeddedSegmentId(InodeId inode_id, uint32_t index);
// Returns nullopt unless MakeEmbeddedSegmentId returned `segment_id`.
std::optional<InodeId> FindEmbeddingInode(SegmentId segment_id);

// Returns the stored bytes that no extent refers to, or 0 if the segment is registered or shared.
uint64_t GetGarbageBytes(const pb::SegmentUsage& usage);

// A stripe has a registered row of its own, which no ledger changes. It exists from the start of
// its attempt until that is aborted or its source is deleted. Snapshots retain only the source.
void RegisterStripe(Transaction& transaction, const pb::StripeLocation& stripe);
void DeregisterStripe(Transaction& transaction, const pb::StripeLocation& stripe,
                      pb::StoredDeletion& deletion);

// Ignores the embedded segments.
Result<std::optional<pb::SegmentUsage>> FindUsageRow(Transaction& transaction,
                                                     SegmentId segment_id);

// The segment usage of one file, as one transaction changes it. Maintains shadowed_bytes.
class SegmentLedger {
 public:
  // Without `inode_id`, a snapshot retains the released segments even if it excludes the file.
  SegmentLedger(Transaction& transaction, pb::FileContent& content, InodeId inode_id = {})
      : transaction_(transaction), content_(content), inode_id_(inode_id) {}

  void RegisterSegment(const pb::SegmentGrant& grant);
  // A segment that `is_unused` and has no reference needs no deletion from storage.
  Status DeregisterSegment(SegmentId segment_id, bool is_unused);
  // Records that the writer sent `length` bytes to a registered segment, committed or not.
  Status RecordSentLength(SegmentId segment_id, uint64_t length);
  Status AddReference(const pb::Extent& extent);
  Status RemoveReference(const pb::Extent& extent);
  void MoveEmbeddedSegmentsToRows();
  // Passes a retained segment to the snapshot before the one that lists it, or else releases it.
  // The ledger must make no other kind of change.
  Status PassToPreviousSnapshot(const RetainedSegment& segment);
  // Returns nullptr unless the segment is registered, referenced or retained. The pointer is valid
  // until the next call.
  Result<pb::SegmentUsage*> FindUsage(SegmentId segment_id);
  // The same, but fails with kCorrupt instead.
  Result<pb::SegmentUsage*> GetUsage(SegmentId segment_id);
  // The same, but adds a row instead. The caller must then give the segment a reference or a token.
  Result<pb::SegmentUsage*> FindOrAddUsage(SegmentId segment_id, GroupId group_id);
  // Counts each segment of `extents` once.
  Result<uint64_t> SumGarbageBytes(std::span<const pb::Extent> extents);

  // Writes the rows, and returns the segments that must be deleted from storage.
  [[nodiscard]] pb::StoredDeletion FlushChanges();

 private:
  // Applies `change`, and adds its effect on the segment's garbage to shadowed_bytes.
  Status ChangeUsage(SegmentId segment_id, absl::FunctionRef<void(pb::SegmentUsage&)> change);

  // Starts or ends a snapshot's retention of the segment. Returns whether its usage must be kept.
  bool UpdateRetention(pb::SegmentUsage& usage);

  Transaction& transaction_;
  pb::FileContent& content_;
  InodeId inode_id_;
  bool is_passing_segments_ = false;
  absl::btree_map<SegmentId, pb::SegmentUsage> rows_;
  absl::InlinedVector<SegmentId, kEmbeddedSegmentCount> unused_segment_ids_;
};

}  // namespace epochfs
