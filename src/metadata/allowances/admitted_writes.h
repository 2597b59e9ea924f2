#pragma once

#include <absl/container/btree_map.h>

#include "metadata/capabilities/capability_table.h"
#include "proto/stored_file.pb.h"

namespace epochfs {

// The writes for which one shard has renewed a reservation, until they are committed. Only the
// commit shows how much of a write is an overwrite, which needs no quota. The rest of the
// reservations is either within QuotaAllowance.max_reserved_bytes, or belongs to page streams,
// whose commits free nothing.
class AdmittedWrites {
 public:
  AdmittedWrites(Runtime& runtime, CapabilityTable& capabilities)
      : runtime_(runtime), capabilities_(capabilities) {}

  // Ignores a page stream.
  void AddWrite(const pb::StoredStream& stream, int64_t bytes);
  void RecordCommit(StreamId stream_id, int64_t bytes);
  void RemoveWrite(StreamId stream_id);

  // Revokes the streams that have such a write under one of `quota_ids`, and waits for the commits.
  // It ignores later streams, and a write that is still uncommitted 60 s after its revocation.
  Task<> CommitWrites(std::span<const uint64_t> quota_ids);

 private:
  struct Write {
    InstanceId instance_id{};
    InodeId inode_id{};
    std::array<uint64_t, 2> quota_ids{};
    int64_t uncommitted_bytes = 0;
    TimePoint deadline = TimePoint::max();
  };

  Runtime& runtime_;
  CapabilityTable& capabilities_;
  absl::btree_map<StreamId, Write> writes_;
  Condition write_removed_;
};

}  // namespace epochfs
