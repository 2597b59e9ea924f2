// The keys with which a shard preserves rows for snapshots. See docs/snapshot-protocol.md.
//
// An undo row holds the value that a key had before its first change after a cut. Each undo row has
// one list row, under the newest snapshot that reads it.
#pragma once

#include "shard/keys.h"

namespace epochfs {

// Returns nullopt for a table that snapshots do not preserve.
constexpr std::optional<Table> GetUndoTable(Table table) {
  switch (table) {
    case Table::kInode:
      return Table::kUndoInode;
    case Table::kDirectoryEntry:
      return Table::kUndoDirectoryEntry;
    case Table::kExtent:
      return Table::kUndoExtent;
    case Table::kXattr:
      return Table::kUndoXattr;
    default:
      return std::nullopt;
  }
}

// Returns the result of Transaction::AllocateId that names the owner of a preserved partition.
constexpr uint64_t GetOwnerCounter(Partition partition) {
  return partition.table == Table::kExtent ? partition.owner : GetCounter(InodeId{partition.owner});
}

// The keys of a preserved table have a fixed size, or end in a name without NUL. So undo keys sort
// by key, and then by snapshot.
inline std::string EncodeUndoKey(std::string_view key, uint64_t snapshot_id) {
  return std::string(key) + '\0' + EncodeKey(snapshot_id);
}
inline std::pair<std::string_view, uint64_t> DecodeUndoKey(std::string_view undo_key) {
  const size_t id_offset = undo_key.size() - kKeyFieldSize;
  return {undo_key.substr(0, id_offset - 1), DecodeKey(undo_key.substr(id_offset))};
}
// Returns a bound above `key` and its undo keys that no greater key is below.
inline std::string GetKeyAfterVersions(std::string_view key) { return std::string(key) + '\1'; }

// An empty value marks an absent key.
inline std::string EncodeUndoValue(std::optional<std::string_view> value) {
  return value ? std::string(1, '\1').append(*value) : std::string();
}
inline std::optional<std::string> DecodeUndoValue(std::string_view undo_value) {
  if (undo_value.empty()) return std::nullopt;
  return std::string(undo_value.substr(1));
}

// A row of Table::kSnapshotKey, whose owner is a snapshot.
struct ListedKey {
  static std::string Encode(Partition partition, std::string_view key) {
    return static_cast<char>(partition.table) + EncodeKey(partition.owner).append(key);
  }
  static std::string EncodeValue(uint64_t row_snapshot_id, bool is_absence_marker) {
    return EncodeKey(row_snapshot_id) + static_cast<char>(is_absence_marker);
  }
  static ListedKey Decode(std::string_view list_key, std::string_view value) {
    return {.partition = {static_cast<Table>(list_key.front()), DecodeKey(list_key.substr(1))},
            .key = list_key.substr(1 + kKeyFieldSize),
            .row_snapshot_id = DecodeKey(value),
            .is_absence_marker = value.back() != 0};
  }

  Partition GetUndoPartition() const {
    return {GetUndoTable(partition.table).value_or(Table::kUndoInode), partition.owner};
  }
  void DeleteUndoRow(Transaction& transaction) const {
    transaction.Delete(GetUndoPartition(), EncodeUndoKey(key, row_snapshot_id));
  }

  Partition partition;  // Of the live row.
  std::string_view key;
  uint64_t row_snapshot_id = 0;  // In the undo key. It may be that of a later, deleted snapshot.
  bool is_absence_marker = false;
};

constexpr Partition GetKeyListPartition(uint64_t snapshot_id) {
  return {Table::kSnapshotKey, snapshot_id};
}

}  // namespace epochfs
