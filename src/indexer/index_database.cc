#include "indexer/index_database.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <SQLiteCpp/VariadicBind.h>
#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>

#include "base/utf8.h"
#include "protocol/directory_partition.h"

namespace epochfs {
namespace {

constexpr int kApplicationId = 0x45504958;  // "EPIX"
constexpr int kFormatVersion = 2;
constexpr int kBusyTimeoutMs = 60'000;

// `paths` joins on inodes.parent, which excludes a cycle while one shard's records lag.
constexpr const char* kSchema = R"(
  CREATE TABLE consumer(name TEXT NOT NULL, index_id INTEGER NOT NULL,
    commit_count INTEGER NOT NULL);
  CREATE TABLE cursors(shard INTEGER PRIMARY KEY, record INTEGER NOT NULL,
    scan_begin_inode INTEGER NOT NULL, scan_end_inode INTEGER NOT NULL);
  CREATE TABLE inodes(inode INTEGER PRIMARY KEY, mode INTEGER, uid INTEGER, gid INTEGER,
    link_count INTEGER, size INTEGER, atime INTEGER, mtime INTEGER, ctime INTEGER, parent INTEGER,
    symlink_target TEXT);
  CREATE TABLE entries(parent INTEGER, name TEXT, inode INTEGER NOT NULL,
    PRIMARY KEY (parent, name)) WITHOUT ROWID;
  CREATE VIEW paths AS
    WITH RECURSIVE tree(path, inode) AS (
      SELECT '', 1
      UNION ALL
      SELECT iif('blob' IN (typeof(path), typeof(name)), CAST(path || '/' || name AS BLOB),
                 path || '/' || name), entries.inode
      FROM tree JOIN entries ON entries.parent = tree.inode
        JOIN inodes ON inodes.inode = entries.inode
      WHERE coalesce(inodes.parent, tree.inode) = tree.inode)
    SELECT iif(path = '', '/', path) AS path, inodes.* FROM tree JOIN inodes USING (inode);
)";

// Turns version 1, which kSchema creates, into version 2.
constexpr const char* kPartitionSchema = R"(
  CREATE TABLE partitions(directory INTEGER, inode INTEGER, link_delta INTEGER, mtime INTEGER,
    mtime_change INTEGER, ctime INTEGER, PRIMARY KEY (directory, inode)) WITHOUT ROWID;
  PRAGMA user_version = 2;
)";

// Bytes that are not UTF-8 become a BLOB, which SQLite's language bindings can read.
void BindText(SQLite::Statement& statement, int index, const std::string& text) {
  if (IsValidUtf8(text)) {
    statement.bindNoCopy(index, text);
  } else {
    statement.bindNoCopy(index, text.data(), static_cast<int>(text.size()));
  }
}

// Binds the first parameters to `integers`.
template <typename... Integers>
void ExecuteStatement(SQLite::Statement& statement, Integers... integers) {
  SQLite::bind(statement, static_cast<int64_t>(integers)...);
  statement.exec();
  statement.reset();
}

std::unexpected<Error> MakeDatabaseError(const std::string& path, const SQLite::Exception& error) {
  return MakeError(ErrorCode::kIo, "database={:?}: {}", path, error.what());
}

}  // namespace

IndexDatabase::IndexDatabase(const std::string& path)
    : database_(std::make_unique<SQLite::Database>(
          path, SQLite::OPEN_READWRITE | SQLite::OPEN_CREATE | SQLite::OPEN_NOMUTEX,
          kBusyTimeoutMs)) {}

IndexDatabase::~IndexDatabase() = default;

Result<std::shared_ptr<IndexDatabase>> IndexDatabase::Open(const std::string& path,
                                                           const std::string& consumer_name) try {
  std::shared_ptr<IndexDatabase> index(new IndexDatabase(path));
  RETURN_IF_ERROR(index->LockFile());
  RETURN_IF_ERROR(index->Load(consumer_name));
  index->database_->exec(
      "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -262144;"
      "PRAGMA wal_autocheckpoint = 16384");
  return index;
} catch (const SQLite::Exception& error) {
  return MakeDatabaseError(path, error);
}

Status IndexDatabase::LockFile() {
  const std::string& path = database_->getFilename();
  lock_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (lock_.get() >= 0 && flock(lock_.get(), LOCK_EX | LOCK_NB) == 0) return {};
  const int error = errno;
  if (error != EWOULDBLOCK)
    return MakeSystemError(error, fmt::format("cannot lock database={:?}", path));
  return MakeError(ErrorCode::kBusy,
                   "another indexer has database={:?} open; the index is current when `epochfs "
                   "feed list` shows no lag",
                   path);
}

Status IndexDatabase::Load(const std::string& consumer_name) {
  const auto query_integer = [&](const char* sql) { return database_->execAndGet(sql).getInt64(); };
  SQLite::Transaction transaction(*database_, SQLite::TransactionBehavior::IMMEDIATE);
  if (query_integer("SELECT count(*) FROM sqlite_schema") == 0) {
    database_->exec(fmt::format("{} PRAGMA application_id = {}; PRAGMA user_version = 1", kSchema,
                                kApplicationId));
    SQLite::Statement insert(*database_,
                             "INSERT INTO consumer VALUES (?, abs(random() / 2) + 1, 0)");
    insert.bind(1, consumer_name);
    insert.exec();
  }
  const bool is_index = query_integer("PRAGMA application_id") == kApplicationId;
  if (is_index && query_integer("PRAGMA user_version") == 1) database_->exec(kPartitionSchema);
  if (!is_index || query_integer("PRAGMA user_version") != kFormatVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "database={:?} is not an EpochFS index of format version {}",
                     database_->getFilename(), kFormatVersion);
  }
  // A database belongs to its consumer from the first commit, which a refused run never makes.
  SQLite::Statement rename(*database_, "UPDATE consumer SET name = ? WHERE commit_count = 0");
  rename.bind(1, consumer_name);
  rename.exec();
  if (const std::string name = database_->execAndGet("SELECT name FROM consumer").getString();
      name != consumer_name) {
    return MakeError(ErrorCode::kInvalidArgument, "database={:?} belongs to consumer={:?}",
                     database_->getFilename(), name);
  }
  index_id_ = query_integer("SELECT index_id FROM consumer");
  commit_count_ = query_integer("SELECT commit_count FROM consumer");
  SQLite::Statement cursors(
      *database_, "SELECT record, scan_begin_inode, scan_end_inode FROM cursors ORDER BY shard");
  while (cursors.executeStep()) {
    const auto get_column = [&](int index) -> uint64_t {
      return cursors.getColumn(index).getInt64();
    };
    progress_.push_back({get_column(0), get_column(1), get_column(2)});
  }
  transaction.commit();
  return {};
}

Status IndexDatabase::Commit(const IndexChanges& changes,
                             const std::vector<ShardProgress>& progress) try {
  SQLite::Transaction transaction(*database_, SQLite::TransactionBehavior::IMMEDIATE);
  SQLite::Statement count_commit(
      *database_, "UPDATE consumer SET commit_count = ?1 + 1 WHERE commit_count = ?1");
  ExecuteStatement(count_commit, commit_count_);
  if (database_->getChanges() == 0) {
    return MakeError(ErrorCode::kBusy, "another indexer writes to database={:?}",
                     database_->getFilename());
  }
  WriteInodes(changes);
  WritePartitions(changes);
  WriteEntries(changes);
  SQLite::Statement put_cursor(*database_, "REPLACE INTO cursors VALUES (?, ?, ?, ?)");
  for (size_t shard_index = 0; shard_index < progress.size(); ++shard_index) {
    const ShardProgress& shard = progress[shard_index];
    ExecuteStatement(put_cursor, shard_index, shard.record, shard.scan_begin_inode,
                     shard.scan_end_inode);
  }
  transaction.commit();
  ++commit_count_;
  progress_ = progress;
  return {};
} catch (const SQLite::Exception& error) {
  return MakeDatabaseError(database_->getFilename(), error);
}

void IndexDatabase::WriteInodes(const IndexChanges& changes) {
  SQLite::Statement erase(*database_, "DELETE FROM inodes WHERE inode = ?");
  SQLite::Statement put(*database_, R"(
    INSERT INTO inodes VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, nullif(?, 0), nullif(?, ''))
    ON CONFLICT DO UPDATE SET mode = ?2, uid = ?3, gid = ?4, link_count = ?5, size = ?6, atime = ?7,
      mtime = ?8, ctime = ?9, parent = excluded.parent,
      symlink_target = coalesce(excluded.symlink_target, symlink_target))");
  for (const auto& [inode, row] : changes.inodes) {
    const pb::Attributes& attributes = row.attributes;
    if (attributes.link_count() == 0) {
      ExecuteStatement(erase, inode);
      continue;
    }
    BindText(put, put.getBindParameterCount(), row.symlink_target);
    ExecuteStatement(put, inode, attributes.mode(), attributes.uid(), attributes.gid(),
                     attributes.link_count(), attributes.size(), attributes.atime_ns(),
                     attributes.mtime_ns(), attributes.ctime_ns(), attributes.parent());
  }
}

void IndexDatabase::WritePartitions(const IndexChanges& changes) {
  SQLite::Statement erase(*database_, "DELETE FROM partitions WHERE directory = ? AND inode = ?");
  SQLite::Statement put(*database_, "REPLACE INTO partitions VALUES (?, ?, ?, ?, ?, ?)");
  SQLite::Statement combine(*database_, R"(
    UPDATE inodes SET
      (link_count, ctime) = (SELECT max(sum(link_delta), 2), max(ctime) FROM partitions
                             WHERE directory = ?1),
      mtime = (SELECT mtime FROM partitions WHERE directory = ?1 ORDER BY mtime_change DESC)
    WHERE inode = ?1 AND EXISTS (SELECT * FROM partitions WHERE directory = ?1 AND inode = ?1))");
  for (const auto& [inode, attributes] : changes.partitions) {
    const InodeId directory = GetDirectoryId(attributes);
    if (attributes.link_count() == 0) {
      ExecuteStatement(erase, directory, inode);
      continue;
    }
    ExecuteStatement(
        put, directory, inode,
        attributes.is_partition() ? attributes.subdirectory_delta() : attributes.link_count(),
        attributes.mtime_ns(), attributes.mtime_change_ns(), attributes.ctime_ns());
    ExecuteStatement(combine, directory);
  }
}

void IndexDatabase::WriteEntries(const IndexChanges& changes) {
  SQLite::Statement erase(*database_, "DELETE FROM entries WHERE parent = ?1 AND name = ?2");
  SQLite::Statement put(*database_, "REPLACE INTO entries VALUES (?1, ?3, ?2)");
  for (const auto& [key, inode] : changes.entries) {
    const auto& [parent, name] = key;
    if (inode == 0) {
      BindText(erase, 2, name);
      ExecuteStatement(erase, parent);
    } else {
      BindText(put, 3, name);
      ExecuteStatement(put, parent, inode);
    }
  }
}

}  // namespace epochfs
