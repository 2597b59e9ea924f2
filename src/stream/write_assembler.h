#pragma once

#include <map>
#include <utility>
#include <vector>

#include "proto/storage.pb.h"

namespace epochfs {

// A copy of one part of a write, found on storage.
struct StoredPart {
  StoredPart(const pb::SegmentGrant& segment, const pb::RecordInfo& record);

  pb::RecordHeader header;
  pb::Extent extent;
  bool has_all_replicas = false;
  // Two replicas have it, and the third will copy it on its return, because it is down and full.
  bool will_have_all_replicas = false;
  bool has_other_copy = false;  // In another segment. The writer may have counted either one.
};

// Turns the records of a stream's segments, in any order and with duplicates, back into its writes.
// Performs no I/O.
class WriteAssembler {
 public:
  explicit WriteAssembler(uint64_t after_sequence) : next_sequence_(after_sequence + 1) {}

  // Of several copies of a part, prefers one that has all replicas, then the lowest segment id.
  void AddPart(StoredPart part);
  // Removes and returns the parts of write next_sequence() in order. Returns nothing if a part is
  // missing, or if the parts do not form one logical range.
  std::vector<StoredPart> TakeNextWrite();
  // Gives up write next_sequence(), and those after it that have no part, through
  // acknowledged_sequence().
  void SkipLostWrites();

  uint64_t next_sequence() const { return next_sequence_; }
  bool has_parts() const { return !parts_.empty(); }
  // The highest sequence number that any record reports as acknowledged.
  uint64_t acknowledged_sequence() const { return acknowledged_sequence_; }

 private:
  uint64_t next_sequence_;
  uint64_t acknowledged_sequence_ = 0;
  std::map<std::pair<uint64_t, uint32_t>, StoredPart> parts_;  // By sequence and part index.
};

}  // namespace epochfs
