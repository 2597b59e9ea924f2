#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <limits>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/disk.h"
#include "support/simulation/random_source.h"

namespace epochfs {

// A sparse file with its current and its durable content. Blocks of zeros take no memory, and
// copies share their blocks.
class SimulatedFile {
  struct Block {
    std::shared_ptr<const std::array<char, kDiskBlockSize>> data;  // Null for zeros.
    uint64_t version = 0;
  };

 public:
  // What a sync covers: the content at its start.
  struct SyncPoint {
    uint64_t size;
    std::vector<std::pair<uint64_t, Block>> blocks;
  };

  SimulatedFile() = default;
  explicit SimulatedFile(std::string_view durable_content);

  uint64_t size() const { return size_; }
  std::string Read(uint64_t offset, uint64_t length) const;
  void Write(uint64_t offset, std::string_view data);
  SyncPoint BeginSync(uint64_t begin_offset = 0,
                      uint64_t end_offset = std::numeric_limits<uint64_t>::max()) const;
  void FinishSync(const SyncPoint& sync_point);
  // Keeps a random subset of the unsynced sectors.
  void LoseUnsyncedWrites(RandomSource& random);
  // Inverts one byte, durably. Requires offset < size().
  void CorruptByte(uint64_t offset);
  // Models a bad sector: each DiskFile::Read that includes `offset` fails with kIo.
  void MakeUnreadable(uint64_t offset) { unreadable_offsets_.insert(offset); }
  bool IsReadable(uint64_t offset, uint64_t length) const;
  // Returns the offsets of the blocks that are not all zeros.
  std::vector<uint64_t> ListDataBlocks() const;

 private:
  Block GetBlock(uint64_t index) const;
  void WriteBlock(uint64_t index, size_t block_offset, std::string_view data);

  uint64_t size_ = 0;
  uint64_t durable_size_ = 0;
  std::set<uint64_t> unreadable_offsets_;
  absl::btree_map<uint64_t, Block> blocks_;
  absl::btree_map<uint64_t, Block> undo_blocks_;  // The durable content of the unsynced blocks.
};

}  // namespace epochfs
