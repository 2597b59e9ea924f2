#pragma once

#include "client/snapshots/snapshot_namespace.h"

namespace epochfs {

// An open regular file of a snapshot. It shares the data cache with the live files.
class SnapshotFile {
 public:
  SnapshotFile(Node node, const pb::InodeState& state, uint32_t uid);

  Node node() const { return node_; }
  uint32_t uid() const { return uid_; }

  // Fails with kStale if a segment is gone, as after the deletion of the snapshot.
  Task<Result<BytesList>> Read(SnapshotNamespace& snapshot, uint64_t offset, uint64_t length);
  Task<Result<MappedRange>> MapRange(SnapshotNamespace& snapshot, uint64_t offset, uint64_t length);

 private:
  const Node node_;
  const uint64_t size_;
  const Epoch barrier_epoch_;
  const uint32_t uid_;
  FileLayout layout_;
  OpenFile::Readahead readahead_;
};

}  // namespace epochfs
