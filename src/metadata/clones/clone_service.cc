#include "metadata/clones/clone_service.h"

#include <sys/stat.h>

#include "base/metrics.h"
#include "metadata/files/content_editor.h"
#include "metadata/files/extent_purger.h"
#include "metadata/files/garbage_survey.h"
#include "metadata/files/unclosed_files.h"
#include "metadata/locks/poisoned_files.h"
#include "metadata/tables/extent_table.h"
#include "metadata/tables/link_table.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

constexpr Duration kEpochTimeout = 2s;

const Counter kClonedByteCount("epochfs_metadata_cloned_bytes_total",
                               "Bytes that files gained by sharing extents instead of a copy.");

Status ValidateRequest(const pb::CloneRangeRequest& request) {
  if (std::max(request.offset(), request.length()) > kMaxFileSize ||
      request.offset() + request.length() > kMaxFileSize) {
    return MakeError(ErrorCode::kFileTooLarge,
                     "offset={} and length={} exceed the file size limit of {} bytes",
                     request.offset(), request.length(), kMaxFileSize);
  }
  if (std::cmp_greater(request.extents_size(), kMaxCloneExtentCount)) {
    return MakeError(ErrorCode::kInvalidArgument, "extents has {} elements; the limit is {}",
                     request.extents_size(), kMaxCloneExtentCount);
  }
  uint64_t offset = request.offset();
  const uint64_t end_offset = offset + request.length();
  for (const pb::Extent& extent : request.extents()) {
    if (extent.offset() < offset || extent.offset() >= end_offset || extent.length() == 0 ||
        extent.length() > end_offset - extent.offset() || extent.segment_offset() > kMaxFileSize) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the extent with offset={}, length={} and segment_offset={} is empty, out "
                       "of order or out of range",
                       extent.offset(), extent.length(), extent.segment_offset());
    }
    offset = GetEndOffset(extent);
  }
  return {};
}

// Returns one share for each segment.
Result<std::map<SegmentId, pb::SegmentShare>> CollectShares(const pb::CloneRangeRequest& request) {
  std::map<SegmentId, pb::SegmentShare> shares;
  for (const pb::Extent& extent : request.extents()) {
    const auto [entry, is_new] = shares.try_emplace(SegmentId{extent.segment_id()});
    pb::SegmentShare& share = entry->second;
    if (!is_new && share.group_id() != extent.group_id()) {
      return MakeError(ErrorCode::kInvalidArgument, "segment_id={} has group_id={} and group_id={}",
                       extent.segment_id(), share.group_id(), extent.group_id());
    }
    share.set_segment_id(extent.segment_id());
    share.set_group_id(extent.group_id());
    share.set_end_offset(std::max(share.end_offset(), extent.segment_offset() + extent.length()));
  }
  return shares;
}

// Lets the compactor find a file that has cloned only small parts of its segments.
Status CountSharedGarbage(SegmentLedger& ledger, const std::map<SegmentId, uint64_t>& cloned_bytes,
                          pb::FileContent& content) {
  for (const auto& [segment_id, byte_count] : cloned_bytes) {
    ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, ledger.GetUsage(segment_id));
    content.set_shadowed_bytes(content.shadowed_bytes() +
                               GetSharedGarbageBytes(*usage, byte_count));
  }
  return {};
}

}  // namespace

void CloneService::RegisterMethods(const ShardRoutes<CloneService>& routes) {
  routes.Add(kCloneRange, &CloneService::CloneRange);
}

Task<Result<pb::CloneRangeResponse>> CloneService::CloneRange(
    CallContext& call, const pb::CloneRangeRequest& request) {
  CO_RETURN_IF_ERROR(ValidateRequest(request));
  CO_ASSIGN_OR_RETURN(const auto shares, CollectShares(request));
  // As the file's barrier, an epoch that does not exist would block every later grant.
  CO_RETURN_IF_ERROR(
      co_await shard_.map_follower.WaitForEpoch(Epoch{request.header().epoch()}, kEpochTimeout));
  Clone clone{.request = request,
              .claim = ShareHolder::Claim(services_.holder),
              .admission = QuotaAdmission(services_.allowances)};
  for (const auto& [segment_id, share] : shares) {
    const ShardId authority = GetAuthority(segment_id);
    if (!shard_.map().CheckShardExists(authority)) continue;  // As for an unreadable range.
    *(authority == shard_.shard_id ? clone.local_shares : clone.foreign_shares).Add() = share;
  }
  co_return co_await services_.executor.ExecuteMutation<pb::CloneRangeResponse>(
      call, request.header(),
      [&](Transaction& transaction, RequestContext& context, auto& response) {
        return RunClone(transaction, context, clone, response);
      });
}

Result<bool> CloneService::CanReplaceRange(Transaction& transaction, RequestContext& context,
                                           const pb::CloneRangeRequest& request,
                                           const pb::StoredInode& inode) {
  const pb::Attributes& attributes = inode.attributes();
  if (!S_ISREG(attributes.mode())) {
    return MakeError(ErrorCode::kInvalidArgument, "inode={} with mode={:o} is not a regular file",
                     attributes.inode(), attributes.mode());
  }
  RETURN_IF_ERROR(services_.files.CheckWriteAccess(context, attributes, request.write_token()));
  RETURN_IF_ERROR(CheckNotPoisoned(inode));
  if (inode.content().may_have_lost_writes() ||
      HasPrivilegesToRemove(context.credentials(), attributes)) {
    return false;
  }
  pb::Extent range;
  range.set_offset(request.offset());
  range.set_length(request.length());
  // Without space, the purge may be refused, and then the wait for it would not end.
  if (inode.content().has_removed_range()) RETURN_IF_ERROR(transaction.ReserveSpace());
  RETURN_IF_ERROR(
      ExtentPurger::CheckInsertable(shard_.runtime, transaction, inode.content(), range));
  ASSIGN_OR_RETURN(const auto old_extents, ListExtents(transaction, inode.content(), range.offset(),
                                                       GetEndOffset(range), kMaxCloneExtentCount));
  return old_extents.size() < kMaxCloneExtentCount;
}

Result<uint64_t> CloneService::ShareSegments(Transaction& transaction, const Clone& clone,
                                             const SegmentShares& unheld_shares) {
  ASSIGN_OR_RETURN(const SegmentShares local_shares,
                   SelectShares(clone.local_shares, [&](const pb::SegmentShare& share) {
                     return services_.authority.TryShare(transaction, shard_.shard_id, share);
                   }));
  absl::flat_hash_set<uint64_t> shared_ids;
  for (const pb::SegmentShare& share : local_shares) shared_ids.insert(share.segment_id());
  for (const pb::SegmentShare& share : clone.foreign_shares) shared_ids.insert(share.segment_id());
  for (const pb::SegmentShare& share : unheld_shares) {
    if (!clone.claim.HasSegment(GetSegmentId(share))) shared_ids.erase(share.segment_id());
  }
  for (const pb::Extent& extent : clone.request.extents()) {
    if (!shared_ids.contains(extent.segment_id())) return extent.offset();
  }
  return clone.request.offset() + clone.request.length();
}

Status CloneService::ReplaceRange(Transaction& transaction, Clone& clone, uint64_t end_offset,
                                  pb::StoredInode& inode) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  const uint64_t old_allocated_bytes = attributes.allocated_bytes();
  const uint64_t offset = clone.request.offset();
  ContentEditor editor(transaction, services_.deletions, inode);
  RETURN_IF_ERROR(editor.PunchHole(offset, end_offset - offset));
  std::map<SegmentId, uint64_t> cloned_bytes;
  for (const pb::Extent& extent : clone.request.extents()) {
    if (extent.offset() >= end_offset) break;
    const SegmentId segment_id{extent.segment_id()};
    if (GetAuthority(segment_id) != shard_.shard_id) {
      ASSIGN_OR_RETURN(pb::SegmentUsage * usage,
                       editor.segments().FindOrAddUsage(segment_id, GroupId{extent.group_id()}));
      if (usage->own_token() == 0) clone.claim.Adopt(transaction, *usage);
    }
    RETURN_IF_ERROR(editor.InsertExtent(extent));
    cloned_bytes[segment_id] += extent.length();
  }
  RETURN_IF_ERROR(CountSharedGarbage(editor.segments(), cloned_bytes, *inode.mutable_content()));
  editor.FlushChanges();
  attributes.set_size(std::max(attributes.size(), end_offset));
  attributes.set_content_version(attributes.content_version() + 1);
  attributes.set_mtime_ns(shard_.clock.GenerateTimestamp());
  attributes.set_ctime_ns(std::max(attributes.ctime_ns(), attributes.mtime_ns()));
  inode.mutable_content()->set_barrier_epoch(
      std::max(inode.content().barrier_epoch(), clone.request.header().epoch()));
  const auto added_bytes = static_cast<int64_t>(attributes.allocated_bytes() - old_allocated_bytes);
  if (added_bytes <= 0) return {};
  return clone.admission.CheckAddedBytes(transaction, inode, added_bytes);
}

Status CloneService::RunClone(Transaction& transaction, RequestContext& context, Clone& clone,
                              pb::CloneRangeResponse& response) {
  const pb::CloneRangeRequest& request = clone.request;
  const InodeId inode_id{request.inode()};
  RETURN_IF_ERROR(shard_.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "clones"));
  ASSIGN_OR_RETURN(pb::StoredInode inode, services_.inodes.Load(transaction, inode_id));
  *response.mutable_header()->add_changed_inodes() = inode.attributes();
  ASSIGN_OR_RETURN(const bool can_replace, CanReplaceRange(transaction, context, request, inode));
  if (!can_replace) return {};
  ASSIGN_OR_RETURN(SegmentShares unheld_shares,
                   ShareHolder::SelectUnheldShares(transaction, clone.foreign_shares));
  if (!clone.claim.HasRequested(unheld_shares))
    return transaction.RetryAfter(clone.claim.Acquire(std::move(unheld_shares)));
  RETURN_IF_ERROR(transaction.ReserveSpace());  // Any write record would be admitted.
  ASSIGN_OR_RETURN(const uint64_t end_offset, ShareSegments(transaction, clone, unheld_shares));
  if (end_offset == request.offset()) {
    shard_.runtime.ReachTracePoint("clone.refused");
    return {};
  }
  context.revocations.RevokeReaders(inode_id);
  context.revocations.RevokeWriters(inode_id);
  RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));

  // Sharing may have moved the file's own embedded segments.
  ASSIGN_OR_RETURN(inode, services_.inodes.Load(transaction, inode_id));
  RETURN_IF_ERROR(ReplaceRange(transaction, clone, end_offset, inode));
  CapabilityTable& capabilities = services_.capabilities;
  const HeldGrant* stream = capabilities.FindGrant(context.instance_id(), MakeStreamKey(inode_id));
  RETURN_IF_ERROR(UnclosedFiles::RecordChange(transaction, capabilities, context.instance_id(),
                                              inode_id,
                                              StreamId{stream != nullptr ? stream->sequence : 0}));
  InodeTable::Store(transaction, inode);
  RETURN_IF_ERROR(AddInodeRecord(transaction, MakeFeedRecord(pb::FeedRecord::WRITE, inode)));
  services_.compactor.ScheduleIfFragmented(inode);
  *response.mutable_header()->mutable_changed_inodes(0) = inode.attributes();
  response.mutable_header()->set_has_other_mounts(
      capabilities.MayHaveOtherMounts(context.instance_id(), inode_id));
  response.set_cloned_length(end_offset - request.offset());
  transaction.OnCommit([this, length = response.cloned_length()] {
    kClonedByteCount.Increment(static_cast<double>(length));
    shard_.runtime.ReachTracePoint("clone.committed");
  });
  return {};
}

}  // namespace epochfs
