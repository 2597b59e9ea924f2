// The journal is a sequence of batches, each of which is one stream write and is applied
// atomically.
//   batch  = little-endian uint32 size of the updates, updates
//   update = UpdateType byte, varint key size, key, varint value size, value
//   key    = Table byte, big-endian uint64 owner, key within the partition
// Storage records provide the checksums.
#pragma once

#include "base/bytes.h"
#include "base/feature_level.h"
#include "shard/shard_store.h"

namespace epochfs {

inline constexpr FormatVersions kJournalFormats{.at_level_1 = 4};
inline constexpr uint32_t kJournalFormatVersion = kJournalFormats.GetHighestVersion();

enum class UpdateType : uint8_t {
  kPut = 1,
  kInsert,  // A put of a key that is known to be absent.
  kDelete,
};

struct JournalUpdate {
  UpdateType type;
  std::string_view key;
  std::string_view value;
};

// Returns the key that the journal and the key-value store use.
std::string EncodeStoredKey(Partition partition, std::string_view key = {});
// Returns the lowest stored key above those of `partition`.
std::string EncodePartitionEnd(Partition partition);
uint64_t GetOwner(std::string_view stored_key);
std::string_view GetKeyInPartition(std::string_view stored_key);

class BatchBuilder {
 public:
  BatchBuilder();

  void AddUpdate(UpdateType type, Partition partition, std::string_view key,
                 std::string_view value = {});
  // `update_offset` is what size() returned before the update was added.
  void SetUpdateType(size_t update_offset, UpdateType type) {
    buffer_[update_offset] = static_cast<char>(type);
  }
  // Removes the updates added since size() returned `size`.
  void Truncate(size_t size) { buffer_.resize(size); }
  // Returns the batch and starts an empty one.
  Bytes TakeBatch();

  size_t size() const { return buffer_.size(); }  // Includes the header, so it is never 0.

 private:
  std::string buffer_;
};

// Removes the first batch from `journal`. Returns nullopt if it is incomplete.
std::optional<Bytes> ConsumeBatch(Bytes& journal);

// `batch` comes from TakeBatch or ConsumeBatch. Fails with kCorrupt at a malformed update.
Status VisitUpdates(const Bytes& batch, absl::FunctionRef<void(const JournalUpdate&)> visitor);

}  // namespace epochfs
