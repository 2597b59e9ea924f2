#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "indexer/index_changes.h"

namespace SQLite {  // NOLINT(readability-identifier-naming)
class Database;
}

namespace epochfs {

// The SQLite file of `epochfs feed index`; docs/feed.md has its schema. Calls block.
class IndexDatabase {
 public:
  // Creates the tables in a new or empty file. Refuses any other database, the index of another
  // consumer, and one that another indexer has open.
  static Result<std::shared_ptr<IndexDatabase>> Open(const std::string& path,
                                                     const std::string& consumer_name);
  ~IndexDatabase();

  // A random number that the file received at its creation. Never 0.
  uint64_t index_id() const { return index_id_; }
  // Indexed by shard. Empty before the first commit.
  const std::vector<ShardProgress>& progress() const { return progress_; }

  // Stores both arguments atomically and durably. Fails with kBusy if another process has committed
  // since this one opened the file.
  Status Commit(const IndexChanges& changes, const std::vector<ShardProgress>& progress);

 private:
  explicit IndexDatabase(const std::string& path);

  Status LockFile();
  Status Load(const std::string& consumer_name);
  void WriteInodes(const IndexChanges& changes);
  // Also combines them in the rows of their directories, so it follows WriteInodes.
  void WritePartitions(const IndexChanges& changes);
  void WriteEntries(const IndexChanges& changes);

  FileDescriptor lock_;  // Outlives database_, because its close releases SQLite's own locks.
  std::unique_ptr<SQLite::Database> database_;
  uint64_t index_id_ = 0;
  int64_t commit_count_ = 0;
  std::vector<ShardProgress> progress_;
};

}  // namespace epochfs
