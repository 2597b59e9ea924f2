// An ordered local key-value store without a write-ahead log: RocksDB, or its simulation.
// After a crash it holds a prefix of the written batches that includes every flushed batch.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace epochfs {

struct KeyValueStoreOptions {
  uint64_t memory_budget_bytes = 32 * kMiB;  // Memtables and block cache, allocated lazily.
};

struct KeyValue {
  std::string key;
  std::string value;
};

struct KeyUpdate {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the key.
};

struct CheckpointFile {
  std::string name;
  uint64_t size = 0;
  // The same name has the same content in every checkpoint made since the store was opened.
  bool is_immutable = false;
};

// Tables are the immutable files.
inline bool IsTableFile(std::string_view name) { return name.ends_with(".sst"); }

// Whether ReclaimSpace compacts. It then rewrites at most two entries for each tombstone.
constexpr bool HasManyTombstones(uint64_t tombstone_count, uint64_t entry_count) {
  return tombstone_count > 0 && 3 * tombstone_count >= entry_count;
}

class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;
  // Answers from memory on the event loop, or fails with kWouldBlock.
  virtual Result<std::optional<std::string>> GetIfCached(std::string_view key) = 0;
  virtual Task<Result<std::optional<std::string>>> Get(std::string key) = 0;
  // Returns the first `max_count` pairs in [begin_key, end_key), from one snapshot.
  virtual Task<Result<std::vector<KeyValue>>> Scan(std::string begin_key, std::string end_key,
                                                   size_t max_count) = 0;
  // Applies `batch` atomically. The caller awaits each Write before it starts the next.
  virtual Task<Status> Write(std::vector<KeyUpdate> batch) = 0;
  // Makes completed writes durable.
  virtual Task<Status> Flush() = 0;
  // Flushes, and drops the deleted rows if a third of the stored entries are tombstones. Returns
  // the size of the immutable files that a checkpoint would have.
  virtual Task<Result<uint64_t>> ReclaimSpace() = 0;
  // Changes KeyValueStoreOptions::memory_budget_bytes. Must not overlap CreateCheckpoint.
  virtual Task<Status> SetMemoryBudget(uint64_t budget_bytes) = 0;
  // Creates `directory` with a copy of the store that includes every completed write.
  virtual Task<Result<std::vector<CheckpointFile>>> CreateCheckpoint(std::string directory) = 0;
  // Fails unless the checkpoint in `directory` can be opened and its immutable files `file_names`
  // match their checksums.
  virtual Task<Status> VerifyCheckpoint(std::string directory,
                                        std::vector<std::string> file_names) = 0;
};

}  // namespace epochfs
