#include "runtime/system/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstdio>
#include <filesystem>
#include <shared_mutex>
#include <system_error>

#include "base/log.h"
#include "runtime/compute_on_worker.h"
#include "runtime/system/rocksdb_read_guard.h"

namespace epochfs {
namespace {

// A table is compacted early if this many of any kDeletionWindowSize consecutive entries are
// tombstones, so that scans of ranges with many deleted keys stay fast.
constexpr size_t kDeletionTriggerCount = 8192;
constexpr size_t kDeletionWindowSize = 16384;
// A larger database has enough tombstones for that trigger before much of it is garbage.
constexpr uint64_t kMaxManualCompactionBytes = 1 * kGiB;
// The block cache is emptied once it exceeds this multiple of the compressed tables.
constexpr uint64_t kMaxCacheToTableRatio = 8;
constexpr uint64_t kMinFreeBytes = 256 * kKiB;
constexpr double kBloomBitsPerKey = 10;
constexpr uint64_t kVerificationMemoryBudget = 4 * kMiB;
constexpr int kVerificationOpenFileCount = 20;

// Replaces RocksDB's file logger, which fails an assertion once a write to its file has failed.
class ProcessLogger final : public rocksdb::Logger {
 public:
  ProcessLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  [[gnu::format(printf, 2, 0)]] void Logv(const char* format, va_list arguments) override {
    std::array<char, kKiB> message{};
    std::ignore = std::vsnprintf(message.data(), message.size(), format, arguments);
    LOG(kWarning, "RocksDB: {}", message.data());
  }
};

// RocksDB has the failed operation and its errno only in the message.
bool IsMediaReadError(const rocksdb::Status& status) {
  const std::string message = status.ToString();
  return (message.contains("While pread") || message.contains("While reading")) &&
         message.contains(std::make_error_code(std::errc::io_error).message());
}

Status ConvertStatus(const rocksdb::Status& status) {
  if (status.ok()) return {};
  ErrorCode code = ErrorCode::kIo;
  if (status.IsNoSpace()) code = ErrorCode::kNoSpace;
  if (status.IsCorruption() || status.IsPathNotFound() || IsMediaReadError(status)) {
    code = ErrorCode::kCorrupt;
  }
  return MakeError(code, "RocksDB: {}", status.ToString());
}

// Half of the budget is the block cache, with the index and filter blocks; half is two memtables.
rocksdb::Options MakeOptions(uint64_t memory_budget_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(memory_budget_bytes / 2);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;

  rocksdb::Options options;
  options.env = RocksDbReadGuard::GetEnvironment();
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindowSize, kDeletionTriggerCount));
  options.write_buffer_size = memory_budget_bytes / 4;
  options.max_write_buffer_number = 2;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base =
      options.write_buffer_size * options.level0_file_num_compaction_trigger;
  // Writes stall while one compaction runs, so its input must be in proportion to the memtables.
  options.target_file_size_base = options.write_buffer_size;
  options.max_file_opening_threads = 1;
  options.bytes_per_sync = 1 * kMiB;  // Spreads writeback, which competes with commits.
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.info_log = std::make_shared<ProcessLogger>();
  options.max_manifest_file_size = 1 * kMiB;  // Each checkpoint has a copy.
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

Result<std::optional<std::string>> GetValue(rocksdb::DB& database, std::string_view key,
                                            rocksdb::ReadTier read_tier) {
  rocksdb::ReadOptions options;
  options.read_tier = read_tier;
  std::string value;
  const rocksdb::Status status = database.Get(options, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  if (status.IsIncomplete()) return MakeError(ErrorCode::kWouldBlock, "not cached");
  RETURN_IF_ERROR(ConvertStatus(status));
  return value;
}

Result<std::vector<KeyValue>> ScanRange(rocksdb::DB& database, rocksdb::Slice begin_key,
                                        rocksdb::Slice end_key, size_t max_count) {
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end_key;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  std::vector<KeyValue> pairs;
  for (iterator->Seek(begin_key); iterator->Valid() && pairs.size() < max_count;) {
    pairs.push_back({.key = iterator->key().ToString(), .value = iterator->value().ToString()});
    if (pairs.size() < max_count) iterator->Next();  // Next may have to skip many tombstones.
  }
  RETURN_IF_ERROR(ConvertStatus(iterator->status()));
  return pairs;
}

Status WriteUpdates(rocksdb::DB& database, const std::vector<KeyUpdate>& updates) {
  rocksdb::WriteBatch batch;
  for (const auto& [key, value] : updates) {
    RETURN_IF_ERROR(ConvertStatus(value ? batch.Put(key, *value) : batch.Delete(key)));
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return ConvertStatus(database.Write(options, &batch));
}

rocksdb::Cache* GetBlockCache(const rocksdb::Options& options) {
  return options.table_factory->GetOptions<rocksdb::Cache>(
      rocksdb::TableFactory::kBlockCacheOpts());
}

Status ApplyMemoryBudget(rocksdb::DB& database, uint64_t budget_bytes) {
  const rocksdb::Options options = MakeOptions(budget_bytes);
  if (options.write_buffer_size == database.GetOptions().write_buffer_size) return {};
  GetBlockCache(database.GetOptions())->SetCapacity(GetBlockCache(options)->GetCapacity());
  return ConvertStatus(database.SetOptions(
      {{"write_buffer_size", std::to_string(options.write_buffer_size)},
       {"arena_block_size", std::to_string(std::min<size_t>(options.write_buffer_size / 8, kMiB))},
       {"max_bytes_for_level_base", std::to_string(options.max_bytes_for_level_base)},
       {"target_file_size_base", std::to_string(options.target_file_size_base)}}));
}

uint64_t GetTableBytes(rocksdb::DB& database) {
  uint64_t table_bytes = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
  return table_bytes;
}

// Returns the maximum after an error, which the next write then reports.
uint64_t GetFreeBytes(const rocksdb::DB& database) {
  std::error_code error;
  return std::filesystem::space(database.GetName(), error).available;
}

// The blocks of compacted tables stay cached until the cache is full, so the memory of a small
// database would grow for hours.
void EvictObsoleteBlocks(rocksdb::DB& database) {
  const uint64_t table_bytes = GetTableBytes(database);
  rocksdb::Cache* cache = GetBlockCache(database.GetOptions());
  if (cache->GetUsage() > kMaxCacheToTableRatio * table_bytes) cache->EraseUnRefEntries();
}

// A flush that runs out of space makes the database refuse writes.
Status PrepareFlush(rocksdb::DB& database) {
  EvictObsoleteBlocks(database);
  uint64_t memtable_bytes = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &memtable_bytes);
  const uint64_t free_bytes = GetFreeBytes(database);
  if (free_bytes >= memtable_bytes + kMinFreeBytes) return {};
  return MakeError(ErrorCode::kNoSpace, "the disk of {} has free_bytes={}", database.GetName(),
                   free_bytes);
}

Status FlushMemtables(rocksdb::DB& database) {
  RETURN_IF_ERROR(PrepareFlush(database));
  return ConvertStatus(database.Flush(rocksdb::FlushOptions()));
}

Result<uint64_t> CompactTombstones(rocksdb::DB& database) {
  RETURN_IF_ERROR(FlushMemtables(database));
  const uint64_t table_bytes = GetTableBytes(database);
  if (table_bytes > kMaxManualCompactionBytes ||
      table_bytes + kMinFreeBytes > GetFreeBytes(database)) {
    return table_bytes;
  }
  rocksdb::TablePropertiesCollection tables;
  RETURN_IF_ERROR(ConvertStatus(database.GetPropertiesOfAllTables(&tables)));
  rocksdb::TableProperties total;
  for (const auto& [name, properties] : tables) total.Add(*properties);
  if (!HasManyTombstones(total.num_deletions, total.num_entries)) return table_bytes;
  rocksdb::CompactRangeOptions options;
  // Otherwise a table that only moves to the last level keeps its tombstones.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  RETURN_IF_ERROR(ConvertStatus(database.CompactRange(options, nullptr, nullptr)));
  return GetTableBytes(database);
}

Result<std::vector<CheckpointFile>> WriteCheckpoint(rocksdb::DB& database,
                                                    const std::string& directory) {
  RETURN_IF_ERROR(PrepareFlush(database));
  rocksdb::Checkpoint* created_checkpoint = nullptr;
  RETURN_IF_ERROR(ConvertStatus(rocksdb::Checkpoint::Create(&database, &created_checkpoint)));
  const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created_checkpoint);
  RETURN_IF_ERROR(ConvertStatus(checkpoint->CreateCheckpoint(directory)));
  std::vector<rocksdb::Env::FileAttributes> entries;
  RETURN_IF_ERROR(ConvertStatus(database.GetEnv()->GetChildrenFileAttributes(directory, &entries)));
  std::vector<CheckpointFile> files;
  files.reserve(entries.size());
  for (const auto& [name, size] : entries) {
    files.push_back({.name = name, .size = size, .is_immutable = IsTableFile(name)});
  }
  return files;
}

Status VerifyCheckpointFiles(rocksdb::DB& database, const std::string& directory,
                             const std::vector<std::string>& file_names) {
  rocksdb::Options options = MakeOptions(kVerificationMemoryBudget);
  options.max_open_files = kVerificationOpenFileCount;
  options.skip_stats_update_on_db_open = true;
  for (const std::string& name : file_names) {
    rocksdb::SstFileReader reader(options);
    RETURN_IF_ERROR(ConvertStatus(reader.Open(fmt::format("{}/{}", directory, name))));
    RETURN_IF_ERROR(ConvertStatus(reader.VerifyChecksum()));
  }
  rocksdb::DB* opened_checkpoint = nullptr;
  RETURN_IF_ERROR(
      ConvertStatus(rocksdb::DB::OpenForReadOnly(options, directory, &opened_checkpoint)));
  const std::unique_ptr<rocksdb::DB> checkpoint(opened_checkpoint);

  // RocksDB takes damage near the end of its manifest for a torn write, and ignores the rest.
  std::vector<rocksdb::LiveFileMetaData> tables;
  checkpoint->GetLiveFilesMetaData(&tables);
  std::vector<std::string> names;
  RETURN_IF_ERROR(ConvertStatus(database.GetEnv()->GetChildren(directory, &names)));
  const size_t table_count = std::ranges::count_if(names, IsTableFile);
  if (tables.size() == table_count) return {};
  return MakeError(ErrorCode::kCorrupt, "the manifest in {} lists {} of {} tables", directory,
                   tables.size(), table_count);
}

class RocksDbStore final : public KeyValueStore {
  // Calls function(database, arguments...) on a worker.
  template <typename T, typename... Parameters, typename... Arguments>
  Task<T> RunOnWorker(T (*function)(rocksdb::DB&, Parameters...), Arguments... arguments) {
    return ComputeOnWorker(workers_,
                           [state = state_, function, ... arguments = std::move(arguments)]() -> T {
                             const std::shared_lock lock(state->mutex);
                             if (!state->database)
                               return MakeError(ErrorCode::kIo, "the store is closed");
                             return function(*state->database, arguments...);
                           });
  }

 public:
  RocksDbStore(WorkerPool& workers, std::unique_ptr<rocksdb::DB> database) : workers_(workers) {
    state_->database = std::move(database);
  }

  ~RocksDbStore() override {
    state_->database->DisableManualCompaction();  // Ends the one that holds the mutex.
    const std::unique_lock lock(state_->mutex);
    state_->database.reset();
  }

  Result<std::optional<std::string>> GetIfCached(std::string_view key) override {
    const RocksDbReadGuard guard;
    auto value = GetValue(*state_->database, key, rocksdb::kBlockCacheTier);
    if (guard.has_refused_read()) return MakeError(ErrorCode::kWouldBlock, "not cached");
    return value;
  }
  Task<Result<std::optional<std::string>>> Get(std::string key) override {
    return RunOnWorker(GetValue, std::move(key), rocksdb::kReadAllTier);
  }
  Task<Result<std::vector<KeyValue>>> Scan(std::string begin_key, std::string end_key,
                                           size_t max_count) override {
    return RunOnWorker(ScanRange, std::move(begin_key), std::move(end_key), max_count);
  }
  Task<Status> Write(std::vector<KeyUpdate> batch) override {
    return RunOnWorker(WriteUpdates, std::move(batch));
  }
  Task<Status> Flush() override { return RunOnWorker(FlushMemtables); }
  Task<Result<uint64_t>> ReclaimSpace() override { return RunOnWorker(CompactTombstones); }
  Task<Status> SetMemoryBudget(uint64_t budget_bytes) override {
    return RunOnWorker(ApplyMemoryBudget, budget_bytes);
  }
  Task<Result<std::vector<CheckpointFile>>> CreateCheckpoint(std::string directory) override {
    return RunOnWorker(WriteCheckpoint, std::move(directory));
  }
  Task<Status> VerifyCheckpoint(std::string directory,
                                std::vector<std::string> file_names) override {
    return RunOnWorker(VerifyCheckpointFiles, std::move(directory), std::move(file_names));
  }

 private:
  // Shared with the worker functions, which outlive the store if their tasks were cancelled.
  struct State {
    std::shared_mutex mutex;  // Exclusive only for closing.
    std::unique_ptr<rocksdb::DB> database;
  };

  WorkerPool& workers_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> OpenRocksDbStore(WorkerPool& workers,
                                                              std::string directory,
                                                              KeyValueStoreOptions options,
                                                              size_t max_open_file_count) {
  return ComputeOnWorker(
      workers,
      [&workers, directory, options,
       max_open_file_count]() -> Result<std::unique_ptr<KeyValueStore>> {
        rocksdb::Options database_options = MakeOptions(options.memory_budget_bytes);
        database_options.max_open_files = static_cast<int>(max_open_file_count);
        rocksdb::DB* database = nullptr;
        RETURN_IF_ERROR(ConvertStatus(rocksdb::DB::Open(database_options, directory, &database)));
        return std::make_unique<RocksDbStore>(workers, std::unique_ptr<rocksdb::DB>(database));
      });
}

}  // namespace epochfs

#if __has_feature(thread_sanitizer)
// The RocksDB library is not instrumented, so ThreadSanitizer misses its atomic operations and
// reports false races on the memory that they protect.
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_suppressions() {
  return "race:librocksdb.so\n";
}
#endif
