#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/sync.h"
#include "shard/shard_store.h"

namespace epochfs {

enum class LockMode : uint8_t {
  // Conflicts with nothing.
  kNone,
  // On an inode: relies only on its existence, mode, owner and parent. The holders may change
  // different entries of a directory, and thereby its times and counts.
  kShared,
  kExclusive,
};

// A lock on an inode or, if `name` is not empty, on one entry of a directory.
struct NamespaceLock {
  InodeId inode_id{};
  std::string_view name;
  LockMode mode = LockMode::kExclusive;
};

// The locks of the cross-shard transactions that are prepared on this shard, and of its incremental
// commits. A local transaction is atomic, so it holds none and only waits until it could have them.
class PreparedLocks {
 public:
  // A shared lock also conflicts if others wait for it, so that they cannot starve.
  bool HasConflict(const NamespaceLock& lock) const;
  // Fails with kRetry while `lock` has a conflict.
  Status CheckAvailable(Transaction& transaction, const NamespaceLock& lock);

  void Acquire(const NamespaceLock& lock);
  void Release(const NamespaceLock& lock);

  // An operation returns at its coordinator's decision, so work that ignores these locks could miss
  // it. This applies the decided transactions that lock `inode_id` exclusively, or all of them. It
  // waits for their coordinators' replies, but for no undecided transaction.
  Task<> ApplyDecisions(std::optional<InodeId> inode_id);
  void set_decision_applier(std::function<Task<>(std::optional<InodeId>)> applier) {
    decision_applier_ = std::move(applier);
  }

  // How often CheckAvailable has failed.
  uint64_t conflict_count() const { return conflict_count_; }

 private:
  using Key = std::pair<InodeId, std::string>;
  struct State {
    uint32_t holder_count = 0;
    bool is_exclusive = false;
    Condition released;
  };

  Task<> WaitForRelease(Key key);

  absl::node_hash_map<Key, State> states_;
  uint64_t conflict_count_ = 0;
  std::function<Task<>(std::optional<InodeId>)> decision_applier_;
};

}  // namespace epochfs
