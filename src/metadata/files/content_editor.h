#pragma once

#include "metadata/files/deletion_queue.h"
#include "metadata/files/segment_ledger.h"
#include "proto/stored_inode.pb.h"

namespace epochfs {

// Changes the extents of one regular file in one transaction, and maintains its size, its
// allocated_bytes and the usage of its segments. Call FlushChanges, and then store the inode.
// A change fails with kTooLarge if the editor would then have removed or shortened more than
// kMaxChangedExtentCount extents. ExtentPurger and IncrementalCommits divide such changes.
class ContentEditor {
 public:
  static constexpr size_t kMaxChangedExtentCount = 4096;

  ContentEditor(Transaction& transaction, DeletionQueue& deletions, pb::StoredInode& inode)
      : transaction_(transaction),
        deletions_(deletions),
        attributes_(*inode.mutable_attributes()),
        content_(*inode.mutable_content()),
        segments_(transaction, content_, InodeId{attributes_.inode()}) {}

  // Maps the range of `extent`, whose segment must have a usage, and extends the file to its end.
  // It must not overlap the removed_range.
  Status InsertExtent(const pb::Extent& extent);
  // Takes constant time for a `size` of 0, and otherwise time proportional to the removed extents.
  Status SetSize(uint64_t size);
  // Unmaps the range and keeps the size. Takes time proportional to the removed extents.
  Status PunchHole(uint64_t offset, uint64_t length);
  SegmentLedger& segments() { return segments_; }
  void FlushChanges();

 private:
  // Call before adding an extent.
  void LimitInlineExtents();
  // Lists enough of the range's extents for RemoveOverlap to fail if they are too many.
  Result<std::vector<pb::Extent>> ListAffectedExtents(uint64_t begin_offset, uint64_t end_offset);
  Status RemoveRange(uint64_t begin_offset, uint64_t end_offset);
  // Removes [begin_offset, end_offset) from the stored `extent`, which overlaps that range.
  Status RemoveOverlap(const pb::Extent& extent, uint64_t begin_offset, uint64_t end_offset);

  Transaction& transaction_;
  DeletionQueue& deletions_;
  pb::Attributes& attributes_;
  pb::FileContent& content_;
  SegmentLedger segments_;
  size_t changed_extent_count_ = 0;
};

}  // namespace epochfs
