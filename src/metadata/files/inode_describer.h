#pragma once

#include <optional>

#include "metadata/sessions/request_executor.h"
#include "proto/stored_inode.pb.h"

namespace epochfs {

// Fills `state` with the attributes, symbolic link target and first extents of `inode`. Grants
// CAPABILITY_READ, or on a directory CAPABILITY_PERMISSIONS and, if it is empty,
// CAPABILITY_COMPLETE. Fails with kRetry until another client's earlier writes are committed.
// A read needs a grant or `extents_offset`. That also closes another client's page stream, and the
// extents are a large page from that offset on; see pb::GetInodeRequest.
Status DescribeInode(Transaction& transaction, CapabilityTable& capabilities,
                     RequestContext& request, const pb::StoredInode& inode, pb::InodeState& state,
                     std::optional<uint64_t> extents_offset = std::nullopt,
                     uint32_t extent_page_size = 0);

// The part of DescribeInode that adds the extents.
Status DescribeExtents(Transaction& transaction, const pb::FileContent& content,
                       std::optional<uint64_t> extents_offset, uint32_t page_size,
                       pb::InodeState& state);

// Returns whether DescribeInode would wait for a revocation.
bool HasOtherExclusiveWriter(CapabilityTable& capabilities, InstanceId requester_id,
                             InodeId inode_id);

// Grants CAPABILITY_OPEN in `state`, the result of DescribeInode, unless it has CAPABILITY_READ.
// Then it only repeats a CAPABILITY_OPEN that the requester already holds.
void GrantOpen(Transaction& transaction, CapabilityTable& capabilities, RequestContext& request,
               const pb::StoredInode& inode, pb::InodeState& state);

}  // namespace epochfs
