// The ranges of a file that a lost write may have changed. Unless a mount reports the offset, it is
// lost with the write, so they are all bytes that no later write has replaced. Their extents stay
// stored, because an operator may keep the file as it is.
#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "proto/metadata.pb.h"
#include "proto/stored_file.pb.h"
#include "proto/stored_inode.pb.h"
#include "stream/extent_map.h"

namespace epochfs {

// Makes everything unreadable but `final_extents` and the segments that are granted from now on.
// `loss_segment_id` is a newly allocated id. Compaction must skip a file with unreadable ranges.
void MarkContentUnreadable(pb::StoredInode& inode, const ExtentMap& final_extents,
                           SegmentId loss_segment_id);

// The same for the lost ranges in `changes`. Beyond `max_range_count`, it joins the closest ones.
void MarkRangesUnreadable(pb::StoredInode& inode, const pb::AttributeChanges& changes,
                          size_t max_range_count, SegmentId loss_segment_id);

// Removes the range of the new `extent` unless that splits a range. It is readable in either case.
void MarkExtentReadable(pb::FileContent& content, const pb::Extent& extent);

// Makes the whole file readable, and clears may_have_lost_writes.
void ClearLostWrites(pb::StoredInode& inode);

// Makes the bytes readable that `changes` is about to remove. For size 0, calls ClearLostWrites.
// Fails with kNoSpace if a hole would create too many ranges.
Status UpdateUnreadableRanges(pb::StoredInode& inode, const pb::AttributeChanges& changes);

// Maps the unreadable ranges in the page of `state` to kLostGroupId.
void MaskUnreadableRanges(const pb::FileContent& content, pb::InodeState& state);

}  // namespace epochfs
