#pragma once

#include <rocksdb/env.h>

namespace epochfs {

// While it exists, this thread's reads of tables through GetEnvironment() fail without any I/O.
// RocksDB 7 ignores kBlockCacheTier for the partitions of an index, and would block the thread.
class RocksDbReadGuard {
 public:
  RocksDbReadGuard();
  RocksDbReadGuard(const RocksDbReadGuard&) = delete;
  ~RocksDbReadGuard();

  static rocksdb::Env* GetEnvironment();

  bool has_refused_read() const { return has_refused_read_; }

 private:
  mutable bool has_refused_read_ = false;
};

}  // namespace epochfs
