#pragma once

#include <vector>

#include "storage/index/usage_table.h"

namespace epochfs {

// The index's copies of container headers, so that a start does not read every container file.
// The file of a cataloged container is never recycled, so a row is right while its file exists.
class ContainerCatalog {
 public:
  // The newest containers get no row, which keeps their files recyclable.
  static constexpr size_t kUncatalogedCount = 256;

  // Unless `is_valid`, the stored rows are ignored, and deleted by the next updates.
  Task<Status> Load(KeyValueStore& store, bool is_valid);
  // Returns the loaded rows, once.
  CatalogedFiles TakeLoadedFiles() { return std::exchange(loaded_files_, {}); }

  // Adds rows for old containers with live records, and deletes those of released containers.
  void UpdateRows(ContainerSet& containers, const UsageTable& usage);
  // Adds the rows that changed since the last call to `batch`.
  void TakeUpdates(std::vector<KeyUpdate>& batch);

 private:
  CatalogedFiles loaded_files_;
  absl::btree_set<ContainerId> stored_ids_;
  std::vector<KeyUpdate> updates_;
};

}  // namespace epochfs
