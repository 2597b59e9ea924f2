#pragma once

#include "base/bytes.h"
#include "runtime/key_value_store.h"
#include "runtime/runtime.h"

namespace epochfs {

// Returns the net effect of consecutive journal batches: the last update of each key, except for
// keys that were inserted and deleted again. Runs on a worker thread.
Task<Result<std::vector<KeyUpdate>>> CoalesceUpdates(Runtime& runtime, std::vector<Bytes> batches);
// The same as one journal batch, which is not larger than all of `batches`.
Task<Result<Bytes>> CoalesceBatches(Runtime& runtime, std::vector<Bytes> batches);

}  // namespace epochfs
