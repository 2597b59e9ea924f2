#pragma once

#include "client/client_types.h"
#include "runtime/pending_operations.h"

namespace epochfs {

// The mutations that continue although their callers were killed or interrupted. Any lock may have
// protected them, so an unlock waits for those that were abandoned before it.
class AbandonedMutations {
 public:
  PendingOperations::Guard Add() { return operations_.Begin(++last_sequence_); }
  // For an asynchronous write, which delays only the unlocks of its own handle.
  PendingOperations::Guard AddForHandle(FileHandle handle) {
    return handle_operations_.Begin(GetFirstKey(handle) + ++last_sequence_);
  }
  // The task waits for the mutations that were added before this call, whenever it starts.
  Task<> WaitForEarlier(FileHandle handle) { return WaitThrough(handle, last_sequence_); }

 private:
  // Handles that are equal in the remaining bits only wait for each other's writes.
  static constexpr int kSequenceBitCount = 44;

  static uint64_t GetFirstKey(FileHandle handle) { return ToInteger(handle) << kSequenceBitCount; }
  Task<> WaitThrough(FileHandle handle, uint64_t sequence) {
    co_await operations_.WaitForEnd(0, sequence);
    co_await handle_operations_.WaitForEnd(GetFirstKey(handle), GetFirstKey(handle) + sequence);
  }

  PendingOperations operations_;
  PendingOperations handle_operations_;
  uint64_t last_sequence_ = 0;
};

}  // namespace epochfs
