// Types shared by the writer and the recovery of a stream.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "proto/segment.pb.h"
#include "runtime/task.h"

namespace epochfs {

// The stream id of the records that recovery copies. They are not writes of any live stream.
inline constexpr StreamId kTailCopyStreamId{UINT64_MAX};

// One durable write of a stream.
struct StreamWrite {
  uint64_t sequence = 0;  // Numbered from 1 without gaps; 0 means "no write".
  int64_t mtime_ns = 0;
  uint64_t writer_epoch = 0;  // See pb::RecordHeader. Only a recovery sets it.
  // Not empty; contiguous and ascending in logical offset.
  absl::InlinedVector<pb::Extent, 1> extents;
  // The longest time that a part spent inside a node, mostly for its sync. Only a writer sets it.
  Duration service_time{};

  uint64_t offset() const { return extents.front().offset(); }
  uint64_t end_offset() const { return extents.back().offset() + extents.back().length(); }
  // Merges the extents that are adjacent in their segment.
  void CoalesceExtents();
};

// A stream's authority, as its writer sees it.
class SegmentAllocator {
 public:
  virtual ~SegmentAllocator() = default;

  // Durably registers at least one new segment for the stream, preferably `count` of them in groups
  // that share no node. Uses a group with one of `avoided_nodes` only if no other is writable.
  // The writer retries the errors that IsTransientError accepts. Any other error, such as kNoSpace
  // or kBlocklisted, ends the stream if a write has no other segment to use.
  virtual Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) = 0;
  // Returns whether a write should wait for other groups if each writable one has a member among
  // `full_nodes`, which have refused it. Otherwise it fails with kNoSpace.
  virtual bool HasSpaceOnOtherNodes(std::span<const NodeId> /*full_nodes*/) const { return false; }
};

}  // namespace epochfs
