#pragma once

#include "metadata/versions/scan_table.h"
#include "runtime/runtime.h"
#include "shard/shard_store.h"

namespace epochfs {

// Reads a shard's inodes, entries, extents and extended attributes as they were in a snapshot.
//
// A scan may have to skip any number of later keys and undo rows. It then yields with kRetry, and
// resumes in the next run of the body, so one view must last across all runs of a request.
class SnapshotView {
 public:
  // Views with the same `scan_table` share their progress. Without one, a view uses its own.
  SnapshotView(Runtime& runtime, uint64_t snapshot_id,
               std::shared_ptr<ScanTable> scan_table = std::make_shared<ScanTable>())
      : runtime_(runtime), snapshot_id_(snapshot_id), scan_table_(std::move(scan_table)) {}

  // Runs `body`, which must not write, on a Transaction that shows the snapshot. Other tables are
  // live. A RetryAfter of the body fails instead. Fails with kStale if the shard has no such cut.
  Status Read(Transaction& transaction, absl::FunctionRef<Status(Transaction&)> body);
  // The same in a transaction of its own.
  Task<Status> Execute(ShardStore& store, absl::FunctionRef<Status(Transaction&)> body) {
    co_return co_await store.Execute(
        [&](Transaction& transaction) { return Read(transaction, body); });
  }
  // Whether the last Read failed for that reason.
  bool is_cut_missing() const { return is_cut_missing_; }

 private:
  class ViewTransaction;

  Runtime& runtime_;
  uint64_t snapshot_id_;
  bool is_cut_missing_ = false;
  std::shared_ptr<ScanTable> scan_table_;
  std::map<ScanTable::Key, std::shared_ptr<ScanTable::Scan>> scans_;
};

}  // namespace epochfs
