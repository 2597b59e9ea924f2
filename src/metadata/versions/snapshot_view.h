#pragma once

#include <map>
#include <tuple>

#include "runtime/key_value_store.h"
#include "runtime/runtime.h"
#include "shard/shard_store.h"

namespace epochfs {

// Reads a shard's inodes, entries, extents and extended attributes as they were in a snapshot.
//
// A scan may have to skip any number of later keys and undo rows. It then yields with kRetry, and
// resumes in the next run of the body, so one view must last across all runs of a request.
class SnapshotView {
 public:
  SnapshotView(Runtime& runtime, uint64_t snapshot_id)
      : runtime_(runtime), snapshot_id_(snapshot_id) {}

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

  // Makes a scan of directory entries end after a few thousand rows, as if no other followed.
  void LimitEntryScans() { are_entry_scans_limited_ = true; }
  // If that has happened in the last Read, returns the first cookie that it has not covered wholly.
  std::optional<uint64_t> unscanned_cookie() const { return unscanned_cookie_; }

 private:
  class ViewTransaction;

  // The snapshot's rows from a scan's first key up to next_key.
  struct ScanProgress {
    std::vector<KeyValue> pairs;
    std::optional<std::string> next_key;  // nullopt at the end of the partition.
    size_t chunk_count = 0;
  };

  Runtime& runtime_;
  uint64_t snapshot_id_;
  bool is_cut_missing_ = false;
  bool are_entry_scans_limited_ = false;
  std::optional<uint64_t> unscanned_cookie_;
  std::map<std::tuple<Table, uint64_t, std::string>, ScanProgress> scans_;  // By first key.
};

}  // namespace epochfs
