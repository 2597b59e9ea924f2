#pragma once

#include "metadata/allowances/admitted_writes.h"
#include "metadata/allowances/allowance_table.h"
#include "metadata/capabilities/capability_table.h"
#include "metadata/files/content_editor.h"

namespace epochfs {

class SessionTable;

using SegmentGrants = google::protobuf::RepeatedPtrField<pb::SegmentGrant>;

// The open streams of one shard's files, and their registered segments.
// Invariant: a client's stream has a row exactly while the capability table has its write grant.
class StreamTable {
 public:
  StreamTable(const ShardContext& shard, CapabilityTable& capabilities, DeletionQueue& deletions,
              AllowanceTable& allowances)
      : shard_(shard),
        capabilities_(capabilities),
        deletions_(deletions),
        allowances_(allowances) {}

  AllowanceTable& allowances() const { return allowances_; }
  AdmittedWrites& admitted_writes() { return admitted_writes_; }

  // Restores the write grants of the loaded `sessions`.
  Task<Status> LoadWriteGrants(SessionTable& sessions);
  static Result<std::optional<pb::StoredStream>> FindStream(Transaction& transaction,
                                                            StreamId stream_id);
  // Fails with kBadDescriptor if the stream is not open.
  static Result<pb::StoredStream> LoadStream(Transaction& transaction, StreamId stream_id);
  // Whether uncommitted writes of `stream` may have been acknowledged in a group whose loss was
  // then accepted. Only the writer and the lost replicas knew of those.
  static bool MayHaveLostWrites(const pb::StoredStream& stream, const ClusterMap& map);

  // Fails with kNoSpace if the data or feed pool is full. A commit cannot be refused later.
  Status CheckSpace() const;
  // For data that may use a reserve of the storage nodes: falls back to a group with full nodes.
  std::vector<const ReplicaGroup*> ChooseGroupsForReserve(
      uint32_t count, std::span<const NodeId> avoided_nodes) const;
  // Opens a stream without checking for conflicts. The caller stores `inode`, which is new if its
  // version is 0.
  void OpenStream(Transaction& transaction, GrantHolder& holder, pb::Capability capability,
                  uint64_t affinity_seed, pb::StoredInode& inode, pb::StreamGrant& grant);
  // Call after OpenStream, in its transaction.
  Status MarkPageStream(Transaction& transaction, const pb::Attributes& file,
                        pb::StreamGrant& grant);
  // Makes a new stream report the close of its file, if UnclosedFiles has that.
  static Status InheritWrites(Transaction& transaction, InstanceId instance_id, InodeId inode_id,
                              StreamId stream_id);
  // Opens a stream without a file or a write grant, for segments that the shard itself writes.
  static void OpenShardStream(Transaction& transaction, StreamId stream_id);
  // Registers a segment in each of `groups`, and adds its grant for `writer_id` to `grants`.
  Status AddSegments(Transaction& transaction, pb::StoredStream& stream,
                     std::span<const ReplicaGroup* const> groups, InstanceId writer_id,
                     SegmentGrants& grants);
  // Replaces the reservation of the stream that `request` names, and returns the part that its
  // client may use.
  Result<int64_t> ReserveQuota(Transaction& transaction, const pb::ReserveQuotaRequest& request,
                               const pb::Attributes& file, QuotaAdmission& admission);
  // Checks the extents and conditions of `commit`. Fails with kRetry while a purge is in their way.
  Status ValidateWrites(Transaction& transaction, const pb::CommitStreamRequest& commit,
                        const pb::StoredStream& stream, const pb::StoredInode& inode) const;
  // Validates and applies `commit`, and stores `inode`. Adds a feed record if it has extents, or if
  // it is the last close after a write, which `close_reason` then describes.
  // Only for IncrementalCommits: fails with kTooLarge if the extents need several transactions.
  // Once those have inserted them, `bytes_before_insertion` is the file's previous allocated_bytes.
  Status CommitStream(Transaction& transaction, const pb::CommitStreamRequest& commit,
                      pb::FeedRecord::CloseReason close_reason, pb::StoredStream& stream,
                      pb::StoredInode& inode,
                      std::optional<uint64_t> bytes_before_insertion = std::nullopt);
  // Deregisters the stream's segments, and deletes its row and its write grant.
  Status CloseStream(Transaction& transaction, const pb::StoredStream& stream,
                     SegmentLedger& ledger, std::span<const uint64_t> unused_segment_ids = {});

 private:
  pb::SegmentGrant RegisterSegment(pb::StoredStream& stream, SegmentLedger& ledger,
                                   SegmentId segment_id, const ReplicaGroup& group,
                                   InstanceId writer_id) const;

  const ShardContext& shard_;
  CapabilityTable& capabilities_;
  DeletionQueue& deletions_;
  AllowanceTable& allowances_;
  AdmittedWrites admitted_writes_{shard_.runtime, capabilities_};
};

}  // namespace epochfs
