#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "runtime/sync.h"

namespace epochfs {

// The operations in progress, each with a key that need not be unique. It must outlive its guards.
class PendingOperations {
 public:
  struct Remover {
    void operator()(PendingOperations* operations) const {
      operations->keys_.erase(operations->keys_.find(key));
      operations->ended_.NotifyAll();
    }
    uint64_t key;
  };
  // The operation ends with its guard.
  using Guard = std::unique_ptr<PendingOperations, Remover>;

  Guard Begin(uint64_t key) {
    keys_.insert(key);
    return {this, Remover{key}};
  }

  bool Contains(uint64_t key) const { return keys_.contains(key); }

  // Waits until no operation has a key in [min_key, max_key].
  Task<> WaitForEnd(uint64_t min_key, uint64_t max_key) {
    while (keys_.lower_bound(min_key) != keys_.upper_bound(max_key)) co_await ended_.Wait();
  }

 private:
  absl::btree_multiset<uint64_t> keys_;
  Condition ended_;
};

}  // namespace epochfs
