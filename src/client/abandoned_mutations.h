#pragma once

#include "runtime/pending_operations.h"

namespace epochfs {

// The mutations that continue although their callers were killed or interrupted. Any lock may have
// protected them, so an unlock waits for those that were abandoned before it.
class AbandonedMutations {
 public:
  PendingOperations::Guard Add() { return operations_.Begin(++last_sequence_); }
  // The task waits for the mutations that were added before this call, whenever it starts.
  Task<> WaitForEarlier() { return operations_.WaitForEnd(0, last_sequence_); }

 private:
  PendingOperations operations_;
  uint64_t last_sequence_ = 0;
};

}  // namespace epochfs
