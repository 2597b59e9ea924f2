#include "metadata/files/file_operations.h"

#include <unistd.h>

#include "metadata/files/extent_purger.h"
#include "metadata/files/file_compactor.h"
#include "metadata/files/inode_describer.h"
#include "metadata/files/orphan_table.h"
#include "metadata/files/pool_usage_cache.h"
#include "metadata/files/space_effects.h"
#include "metadata/files/stream_table.h"
#include "metadata/files/unreadable_ranges.h"
#include "metadata/tables/extent_table.h"
#include "protocol/lost_ranges.h"
#include "protocol/permissions.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

constexpr std::string_view kWriteTokenPurpose = "write-token";
// Bounds the rows that one allocation reads.
constexpr size_t kMaxCountedExtentCount = 4096;

// Returns the bytes of the range that no extent covers. After kMaxCountedExtentCount extents, it
// returns a lower bound, for which the rest of the range has as many of the file's bytes as it can.
Result<uint64_t> CountHoleBytes(Transaction& transaction, const pb::StoredInode& inode,
                                uint64_t offset, uint64_t length) {
  const uint64_t end_offset = std::min(offset + length, inode.attributes().size());
  if (offset >= end_offset) return length;
  ASSIGN_OR_RETURN(
      const std::vector<pb::Extent> extents,
      ListExtents(transaction, inode.content(), offset, end_offset, kMaxCountedExtentCount));
  uint64_t covered_bytes = 0;
  for (const pb::Extent& extent : extents)
    covered_bytes += ClipExtent(extent, offset, end_offset).length();
  if (extents.size() == kMaxCountedExtentCount)
    covered_bytes += end_offset - std::min(end_offset, GetEndOffset(extents.back()));
  return length - std::min(covered_bytes, inode.attributes().allocated_bytes());
}

Result<std::optional<pb::StoredStream>> FindStream(Transaction& transaction,
                                                   CapabilityTable& capabilities,
                                                   InstanceId instance_id,
                                                   const pb::StoredInode& inode) {
  const HeldGrant* grant =
      capabilities.FindGrant(instance_id, MakeStreamKey(InodeId{inode.attributes().inode()}));
  if (grant == nullptr) return std::nullopt;
  return StreamTable::FindStream(transaction, StreamId{grant->sequence});
}

uint64_t GetSizeAfterChanges(uint64_t size, const pb::AttributeChanges& changes) {
  if (changes.has_size()) return changes.size();
  const pb::Allocation& allocation = changes.allocation();
  return allocation.should_keep_size() ? size
                                       : std::max(size, allocation.offset() + allocation.length());
}

}  // namespace

Status FileOperations::CreateFile(Transaction& transaction, RequestContext& request,
                                  pb::StoredInode& inode, bool should_open_stream,
                                  pb::EntryResponse& response) {
  if (should_open_stream) {
    response.set_write_token(
        IssueWriteToken(request.instance_id(), InodeId{inode.attributes().inode()}));
    if (streams_.CheckSpace()) {
      streams_.OpenStream(transaction, request.session.grants, pb::CAPABILITY_EXCLUSIVE_WRITE,
                          request.header.affinity_seed(), inode, *response.mutable_stream());
    }
  }
  InodeTable::Store(transaction, inode);
  transaction.OnCommit(
      [this, &creator = request.session.grants, inode_id = InodeId{inode.attributes().inode()}] {
        capabilities_.RecordNewFile(creator, inode_id);
      });
  pb::InodeState& state = *response.mutable_entry()->mutable_state();
  RETURN_IF_ERROR(DescribeInode(transaction, capabilities_, request, inode, state));
  // CAPABILITY_READ is not enough: the client may get its revocation before this response.
  if (!response.has_stream()) {
    capabilities_.GrantOnInode(transaction, request.session.grants, pb::CAPABILITY_OPEN,
                               Epoch{inode.content().barrier_epoch()}, state);
  } else {
    GrantOpen(transaction, capabilities_, request, inode, state);
  }
  if (inode.attributes().link_count() == 0)
    orphans_.StoreOrphan(transaction, InodeId{inode.attributes().inode()});
  return {};
}

Status FileOperations::CheckAllocation(Transaction& transaction, InstanceId instance_id,
                                       const pb::StoredInode& inode,
                                       const pb::Allocation& allocation,
                                       QuotaAdmission& admission) {
  ASSIGN_OR_RETURN(const uint64_t hole_bytes,
                   CountHoleBytes(transaction, inode, allocation.offset(), allocation.length()));
  if (hole_bytes == 0) return {};
  RETURN_IF_ERROR(streams_.CheckSpace());
  RETURN_IF_ERROR(pool_usage_.CheckAvailableBytes(transaction, hole_bytes));
  auto unreserved_bytes = static_cast<int64_t>(hole_bytes);
  ASSIGN_OR_RETURN(const auto stream, FindStream(transaction, capabilities_, instance_id, inode));
  if (stream) unreserved_bytes -= stream->reserved_bytes();
  if (unreserved_bytes <= 0) return {};
  return admission.CheckAddedBytes(transaction, inode, unreserved_bytes);
}

Status FileOperations::CheckStreamQuota(Transaction& transaction, InstanceId instance_id,
                                        const pb::StoredInode& inode, uint32_t new_uid) {
  if (new_uid == inode.attributes().uid()) return {};
  ASSIGN_OR_RETURN(const auto stream, FindStream(transaction, capabilities_, instance_id, inode));
  if (!stream || stream->user_quota_id() == streams_.allowances().FindUserQuotaId(new_uid))
    return {};
  return MakeError(ErrorCode::kBusy, "stream_id={} is not under the quota of uid={}",
                   stream->stream_id(), new_uid);
}

Status FileOperations::ChangeContent(Transaction& transaction, pb::StoredInode& inode,
                                     const pb::AttributeChanges& changes) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  RETURN_IF_ERROR(UpdateUnreadableRanges(inode, changes));
  if (changes.lost_length() != 0) {
    const ShardId shard_id = GetShard(InodeId{attributes.inode()});
    // A full metadata or feed pool must not refuse it, or readers would get the old bytes. It then
    // uses the journal's reserve, so it must keep the row small.
    constexpr size_t kMaxRangeCountWithoutSpace = 4;
    const Status space = transaction.ReserveSpace();
    if (!HasErrorCode(space, ErrorCode::kNoSpace)) RETURN_IF_ERROR(space);
    if (!space) transaction.DeclareSmallDataRemoval();
    MarkRangesUnreadable(inode, changes, space ? kMaxLostRangeCount : kMaxRangeCountWithoutSpace,
                         MakeSegmentId(shard_id, transaction.AllocateId()));
  }
  const uint64_t old_size = attributes.size();
  const uint64_t size = GetSizeAfterChanges(old_size, changes);
  if (size == old_size && changes.hole_length() == 0) return {};
  if (size < old_size) {
    RETURN_IF_ERROR(DeclareContentRemoval(transaction, inode, size, old_size));
    if (size > 0) RETURN_IF_ERROR(purger_.HideLargeRange(transaction, inode, size, old_size));
  } else if (const uint64_t offset = changes.hole_offset();
             changes.hole_length() > 0 && offset < old_size) {
    const uint64_t end_offset = offset + std::min(changes.hole_length(), old_size - offset);
    RETURN_IF_ERROR(DeclareContentRemoval(transaction, inode, offset, end_offset));
    RETURN_IF_ERROR(purger_.HideLargeRange(transaction, inode, offset, end_offset));
  }
  attributes.set_content_version(attributes.content_version() + 1);
  ContentEditor editor(transaction, deletions_, inode);
  if (size != old_size) RETURN_IF_ERROR(editor.SetSize(size));
  RETURN_IF_ERROR(editor.PunchHole(changes.hole_offset(), changes.hole_length()));
  editor.FlushChanges();
  compactor_.ScheduleIfFragmented(inode);
  return {};
}

Status FileOperations::HandleLastUnlink(Transaction& transaction, pb::StoredInode& inode) {
  return orphans_.HandleLastUnlink(transaction, inode);
}

void FileOperations::HandleFirstLink(Transaction& transaction, pb::StoredInode& inode) {
  inode.clear_is_linkable();
  inode.clear_last_parent();
  orphans_.EraseOrphan(transaction, InodeId{inode.attributes().inode()});
}

std::string FileOperations::IssueWriteToken(InstanceId instance_id, InodeId inode_id) const {
  return keyring_.SignFields(kWriteTokenPurpose, {ToInteger(instance_id), ToInteger(inode_id)});
}

Status FileOperations::CheckWriteAccess(const RequestContext& request,
                                        const pb::Attributes& attributes,
                                        std::string_view write_token) const {
  if (write_token.empty()) return CheckAccess(request.credentials(), attributes, W_OK);
  if (AreSignaturesEqual(write_token,
                         IssueWriteToken(request.instance_id(), InodeId{attributes.inode()}))) {
    return {};
  }
  return MakeError(ErrorCode::kAccessDenied,
                   "write_token was not issued to instance_id={} for inode={}",
                   request.instance_id(), attributes.inode());
}

}  // namespace epochfs
