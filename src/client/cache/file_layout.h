#pragma once

#include <vector>

#include "proto/metadata.pb.h"
#include "stream/extent_map.h"

namespace epochfs {

// Where a file's bytes are, as far as this client knows: parts of the committed extent map of one
// content_version, shadowed by the acknowledged writes of the client's exclusive stream.
class FileLayout {
 public:
  // `state` must have the content_version of the committed extents that are already known.
  void AddCommittedExtents(const pb::InodeState& state);
  void ClearCommittedExtents() { committed_ = {}; }
  // Makes the committed mapping from `offset` on unknown.
  void TruncateCommittedExtents(uint64_t offset) { committed_.Truncate(offset); }
  size_t committed_extent_count() const { return committed_.extent_count(); }
  // Returns the first offset in [offset, end_offset] whose committed mapping is unknown.
  uint64_t FindUnknownOffset(uint64_t offset, uint64_t end_offset) const;
  // Returns the extents in a range whose committed mapping is known.
  std::vector<pb::Extent> FindExtents(uint64_t offset, uint64_t length) const;

  // A write that `is_hidden` takes effect only with its commit. It must be so while
  // has_uncommitted_hidden_write().
  void AddWrite(const pb::Extent& extent, int64_t mtime_ns, bool is_hidden = false);
  bool has_uncommitted_hidden_write() const { return !uncommitted_.hidden_extents.empty(); }
  size_t uncommitted_extent_count() const {
    return uncommitted_.extents.extent_count() + uncommitted_.hidden_extents.size();
  }
  // Adds the effect of the writes whose commit is not confirmed.
  void AdjustAttributes(pb::Attributes& attributes) const;
  // Puts the uncommitted writes into `request`. They stay visible until FinishCommit.
  void StartCommit(pb::CommitStreamRequest& request);
  // Merges the writes of StartCommit into the committed extents.
  void MergeCommit();
  void FinishCommit() { committing_ = {}; }

 private:
  struct Writes {
    // Returns the mapping after all writes, hidden or not.
    std::vector<pb::Extent> ListAllExtents() const;

    ExtentMap extents;
    uint64_t end_offset = 0;
    uint64_t byte_count = 0;
    int64_t mtime_ns = 0;
    std::vector<pb::Extent> hidden_extents;  // Of later writes, in their order.
    int64_t hidden_mtime_ns = 0;
  };

  ExtentMap committed_;  // A known hole is an extent with segment_id 0.
  Writes committing_;
  Writes uncommitted_;
};

}  // namespace epochfs
