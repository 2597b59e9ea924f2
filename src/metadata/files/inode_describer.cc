#include "metadata/files/inode_describer.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "metadata/files/unreadable_ranges.h"
#include "metadata/tables/extent_table.h"
#include "protocol/directory_partition.h"
#include "protocol/limits.h"

namespace epochfs {
namespace {

constexpr uint32_t kFirstExtentCount = 32;

}  // namespace

Status DescribeExtents(Transaction& transaction, const pb::FileContent& content,
                       std::optional<uint64_t> extents_offset, uint32_t page_size,
                       pb::InodeState& state) {
  const uint32_t max_count = extents_offset
                                 ? std::clamp(page_size, kMinExtentPageSize, kMaxExtentPageSize)
                                 : kFirstExtentCount;
  state.set_extents_begin(std::min(extents_offset.value_or(0), kMaxFileSize));
  state.set_extents_end(kMaxFileSize);
  const auto add_extent = [&](const pb::Extent& extent) {
    if (std::cmp_equal(state.extents_size(), max_count)) {
      state.set_extents_end(extent.offset());
      return false;
    }
    *state.add_extents() = extent;
    return true;
  };
  RETURN_IF_ERROR(VisitExtents(transaction, content, state.extents_begin(), add_extent));
  MaskUnreadableRanges(content, state);
  return {};
}

Status DescribeInode(Transaction& transaction, CapabilityTable& capabilities,
                     RequestContext& request, const pb::StoredInode& inode, pb::InodeState& state,
                     std::optional<uint64_t> extents_offset, uint32_t extent_page_size) {
  const pb::Attributes& attributes = inode.attributes();
  const InodeId inode_id{attributes.inode()};
  GrantHolder& holder = request.session.grants;
  *state.mutable_attributes() = attributes;
  if (S_ISDIR(attributes.mode())) {
    capabilities.GrantOnInode(transaction, holder, pb::CAPABILITY_PERMISSIONS, Epoch{}, state);
    *state.mutable_splits() = inode.splits();
    capabilities.GrantTimes(transaction, holder, state);
    if (inode.entry_count() == 0 && !BelongsToSplitDirectory(attributes))
      capabilities.GrantComplete(transaction, holder, state);
    return {};
  }

  const pb::Capability write_capability = capabilities.GetWriteCapability(inode_id);
  const bool has_other_writer = write_capability != pb::CAPABILITY_NONE &&
                                capabilities.HasOtherWriter(holder.instance_id, inode_id);
  if (has_other_writer) {
    capabilities.contention().MarkContended(inode_id);
    if (extents_offset) request.revocations.RevokeExclusiveWriter(inode_id);
    RETURN_IF_ERROR(request.revocations.CheckWritesCommitted(transaction, inode_id));
  }
  if (S_ISLNK(attributes.mode())) state.set_symlink_target(inode.symlink_target());
  if (S_ISREG(attributes.mode())) {
    state.set_barrier_epoch(inode.content().barrier_epoch());
    RETURN_IF_ERROR(
        DescribeExtents(transaction, inode.content(), extents_offset, extent_page_size, state));
  }
  if (write_capability != pb::CAPABILITY_SHARED_WRITE && !has_other_writer &&
      !inode.is_poisoned()) {
    capabilities.GrantOnInode(transaction, holder, pb::CAPABILITY_READ,
                              Epoch{inode.content().barrier_epoch()}, state);
  }
  return {};
}

bool HasOtherExclusiveWriter(CapabilityTable& capabilities, InstanceId requester_id,
                             InodeId inode_id) {
  return capabilities.GetWriteCapability(inode_id) == pb::CAPABILITY_EXCLUSIVE_WRITE &&
         capabilities.HasOtherWriter(requester_id, inode_id);
}

void GrantOpen(Transaction& transaction, CapabilityTable& capabilities, RequestContext& request,
               const pb::StoredInode& inode, pb::InodeState& state) {
  if (!S_ISREG(inode.attributes().mode())) return;
  if (state.grants().empty()) {
    capabilities.GrantOnInode(transaction, request.session.grants, pb::CAPABILITY_OPEN,
                              Epoch{inode.content().barrier_epoch()}, state);
    return;
  }
  // A client releases only the grants that it knows, and an earlier response may have been lost.
  if (const HeldGrant* held = capabilities.FindGrant(
          request.instance_id(), {pb::CAPABILITY_OPEN, InodeId{inode.attributes().inode()}})) {
    pb::Grant& grant = *state.add_grants();
    grant.set_barrier_epoch(state.grants(0).barrier_epoch());
    grant.set_capability(pb::CAPABILITY_OPEN);
    grant.set_sequence(held->sequence);
  }
}

}  // namespace epochfs
