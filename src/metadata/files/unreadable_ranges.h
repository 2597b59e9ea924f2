// The ranges of a file that a lost write may have changed. The offset of such a write is lost with
// it, so they are all bytes that no later write has replaced. Their extents stay stored, because an
// operator may keep the file as it is.
#pragma once

#include "proto/metadata.pb.h"
#include "proto/stored_file.pb.h"
#include "proto/stored_inode.pb.h"

namespace epochfs {

void MarkContentUnreadable(pb::FileContent& content, uint64_t file_size);

// Makes the range of `extent` readable, unless the file would then have too many ranges.
void MarkExtentReadable(pb::FileContent& content, const pb::Extent& extent);

// Makes the bytes readable that `changes` is about to remove. A truncation to 0 or to the current
// size makes the whole file readable, and clears may_have_lost_writes.
void UpdateUnreadableRanges(pb::StoredInode& inode, const pb::AttributeChanges& changes);

// Maps the unreadable ranges in the page of `state` to kLostGroupId.
void MaskUnreadableRanges(const pb::FileContent& content, pb::InodeState& state);

}  // namespace epochfs
