#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace epochfs {

// A linearizable key-value store with revisions: etcd, or its simulation.
// A call asks each member at most once, with a timeout. After an error a transaction may have
// committed, or may still commit later.
class ConsensusStore {
 public:
  struct Entry {
    std::string key;
    std::string value;
    int64_t revision = 0;  // Of the transaction that last wrote the key.

    bool operator==(const Entry&) const = default;
  };
  struct KeyRange {
    std::string begin;
    std::string end;  // Exclusive.
  };
  // No key may be both put and deleted.
  struct Transaction {
    std::string guard_key;
    int64_t guard_revision = 0;  // The revision that guard_key must have; 0 if it must be absent.
    std::vector<std::pair<std::string, std::string>> puts;
    std::vector<KeyRange> deletions;
  };
  // Short, so that a leader finds another etcd member before its term times out.
  static constexpr Duration kRequestTimeout = 1500ms;
  // etcd's default limits on a transaction.
  static constexpr size_t kMaxOperationCount = 128;
  static constexpr size_t kMaxTransactionBytes = 1536 * kKiB;

  virtual ~ConsensusStore() = default;

  // Returns the entries of `range` at one revision, in key order.
  virtual Task<Result<std::vector<Entry>>> ReadRange(KeyRange range, Duration timeout) = 0;
  // Returns the transaction's revision, or kVersionMismatch if its guard fails.
  virtual Task<Result<int64_t>> Commit(const Transaction& transaction) = 0;
  // Discards the values that were overwritten or deleted before `revision`.
  virtual Task<Status> Compact(int64_t revision) = 0;
};

}  // namespace epochfs
