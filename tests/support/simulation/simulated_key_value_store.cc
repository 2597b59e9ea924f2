#include "support/simulation/simulated_key_value_store.h"

#include <absl/container/btree_map.h>
#include <google/protobuf/unknown_field_set.h>

#include "base/checksum.h"
#include "runtime/sync.h"

namespace epochfs {
namespace {

constexpr double kAutomaticFlushProbability = 1.0 / 32;
constexpr double kCacheMissProbability = 1.0 / 8;
constexpr size_t kMaxTableCount = 8;
constexpr std::string_view kManifestName = "MANIFEST";

// A file is a hexadecimal checksum and a sequence of tagged strings.
using Fields = google::protobuf::UnknownFieldSet;
enum FieldNumber : uint8_t { kTableName = 1, kDeletedKey, kKey, kValue };
constexpr size_t kChecksumSize = 8;

std::string FormatChecksum(std::string_view body) {
  return fmt::format("{:08x}", ComputeCrc32c(body));
}

std::string EncodeFile(const Fields& fields) {
  std::string body;
  fields.SerializeToString(&body);
  return FormatChecksum(body) + body;
}

class SimulatedKeyValueStore final : public KeyValueStore {
 public:
  SimulatedKeyValueStore(SimulatedDisk& disk, RandomSource& random, std::string directory)
      : disk_(disk), random_(random), directory_(std::move(directory)) {}

  Task<Status> Load() {
    CO_RETURN_IF_ERROR(co_await disk_.CreateDirectories(directory_));
    if (disk_.FindFile(GetPath(kManifestName)) == nullptr) co_return co_await WriteManifest({});
    Fields manifest;
    CO_RETURN_IF_ERROR(co_await ReadFields(kManifestName, manifest));
    for (int index = 0; index < manifest.field_count(); ++index) {
      table_names_.push_back(manifest.field(index).length_delimited());
      last_table_number_ = std::stoull(table_names_.back());
      Fields table;
      CO_RETURN_IF_ERROR(co_await ReadFields(table_names_.back(), table));
      ApplyTable(table);
      CountEntries(table);
    }
    co_return {};
  }

  Result<std::optional<std::string>> GetIfCached(std::string_view key) override {
    if (random_.DrawBoolean(kCacheMissProbability)) {
      return MakeError(ErrorCode::kWouldBlock, "not cached");
    }
    return FindValue(key);
  }

  Task<Result<std::optional<std::string>>> Get(std::string key) override {
    CO_RETURN_IF_ERROR(co_await disk_.SimulateRead());
    std::optional<std::string> value = FindValue(key);
    co_await disk_.SimulateLatency();  // The result may be stale when it arrives.
    co_return value;
  }

  Task<Result<std::vector<KeyValue>>> Scan(std::string begin_key, std::string end_key,
                                           size_t max_count) override {
    CO_RETURN_IF_ERROR(co_await disk_.SimulateRead());
    std::vector<KeyValue> pairs;
    for (auto entry = values_.lower_bound(begin_key);
         entry != values_.end() && entry->first < end_key && pairs.size() < max_count; ++entry) {
      pairs.push_back({.key = entry->first, .value = entry->second});
    }
    co_await disk_.SimulateLatency();
    co_return pairs;
  }

  Task<Status> Write(std::vector<KeyUpdate> batch) override {
    CO_RETURN_IF_ERROR(co_await disk_.SimulateWrite(/*needs_space=*/false));
    for (KeyUpdate& update : batch) {
      unflushed_updates_.AddLengthDelimited(update.value ? kKey : kDeletedKey, update.key);
      if (update.value) {
        unflushed_updates_.AddLengthDelimited(kValue, *update.value);
        values_.insert_or_assign(std::move(update.key), *std::move(update.value));
      } else {
        values_.erase(update.key);
      }
    }
    if (random_.DrawBoolean(kAutomaticFlushProbability)) co_return co_await Flush();
    co_await disk_.SimulateLatency();
    co_return {};
  }

  Task<Status> SetMemoryBudget(uint64_t /*budget_bytes*/) override { co_return {}; }

  Task<Status> Flush() override {
    const Semaphore::Permit permit = co_await file_mutex_.Acquire();
    co_return co_await WriteTable();
  }

  Task<Result<uint64_t>> ReclaimSpace() override {
    const Semaphore::Permit permit = co_await file_mutex_.Acquire();
    CO_RETURN_IF_ERROR(co_await WriteTable());
    if (HasManyTombstones(tombstone_count_, entry_count_))
      CO_RETURN_IF_ERROR(co_await WriteTable(/*must_compact=*/true));
    uint64_t table_bytes = 0;
    for (const std::string& name : table_names_) {
      if (const SimulatedFile* file = disk_.FindFile(GetPath(name))) table_bytes += file->size();
    }
    co_return table_bytes;
  }

  Task<Result<std::vector<CheckpointFile>>> CreateCheckpoint(std::string directory) override {
    const Semaphore::Permit permit = co_await file_mutex_.Acquire();
    if (co_await disk_.ListDirectory(directory)) co_return MakeSystemError(EEXIST, directory);
    CO_RETURN_IF_ERROR(co_await WriteTable());
    CO_RETURN_IF_ERROR(co_await disk_.CreateDirectories(directory));
    std::vector<std::string> names = table_names_;
    names.emplace_back(kManifestName);
    std::vector<CheckpointFile> files;
    for (const std::string& name : names) {
      CO_ASSIGN_OR_RETURN(std::string content, co_await disk_.ReadFile(GetPath(name)));
      files.push_back(
          {.name = name, .size = content.size(), .is_immutable = name != kManifestName});
      CO_RETURN_IF_ERROR(
          co_await disk_.ReplaceFile(fmt::format("{}/{}", directory, name), std::move(content)));
    }
    if (const uint64_t size = disk_.faults().checkpoint_padding_bytes; size > 0) {
      const std::string path = directory + "/PADDING";
      CO_RETURN_IF_ERROR(co_await disk_.ReplaceFile(path, ""));
      disk_.FindFile(path)->Write(size - 1, "x");
      files.push_back({.name = "PADDING", .size = size});
    }
    co_return files;
  }

  Task<Status> VerifyCheckpoint(std::string directory,
                                std::vector<std::string> file_names) override {
    SimulatedKeyValueStore checkpoint(disk_, random_, std::move(directory));
    file_names.emplace_back(kManifestName);
    for (const std::string& name : file_names) {
      Fields fields;
      CO_RETURN_IF_ERROR(co_await checkpoint.ReadFields(name, fields));
    }
    co_return {};
  }

 private:
  std::string GetPath(std::string_view name) const {
    return fmt::format("{}/{}", directory_, name);
  }

  std::optional<std::string> FindValue(std::string_view key) const {
    const auto entry = values_.find(key);
    return entry != values_.end() ? std::optional(entry->second) : std::nullopt;
  }

  void ApplyTable(const Fields& table) {
    for (int index = 0; index < table.field_count(); ++index) {
      const auto& field = table.field(index);
      if (field.number() == kDeletedKey) values_.erase(field.length_delimited());
      if (field.number() == kKey) {
        values_[field.length_delimited()] = table.field(index + 1).length_delimited();
      }
    }
  }

  void CountEntries(const Fields& table) {
    for (int index = 0; index < table.field_count(); ++index) {
      tombstone_count_ += table.field(index).number() == kDeletedKey ? 1 : 0;
      entry_count_ += table.field(index).number() != kValue ? 1 : 0;
    }
  }

  Task<Status> ReadFields(std::string_view name, Fields& fields) {
    const Result<std::string> content = co_await disk_.ReadFile(GetPath(name));
    if (HasErrorCode(content, ErrorCode::kIo)) co_return std::unexpected(content.error());
    if (content && content->size() >= kChecksumSize) {
      const std::string body = content->substr(kChecksumSize);
      if (content->starts_with(FormatChecksum(body)) && fields.ParseFromString(body)) co_return {};
    }
    co_return MakeError(ErrorCode::kCorrupt, "{} is missing or damaged", GetPath(name));
  }

  Task<Status> WriteManifest(const std::vector<std::string>& table_names) {
    Fields manifest;
    for (const std::string& name : table_names) manifest.AddLengthDelimited(kTableName, name);
    return disk_.ReplaceFile(GetPath(kManifestName), EncodeFile(manifest));
  }

  std::string EncodeAllValues() const {
    Fields table;
    for (const auto& [key, value] : values_) {
      table.AddLengthDelimited(kKey, key);
      table.AddLengthDelimited(kValue, value);
    }
    return EncodeFile(table);
  }

  // Adds a table with the unflushed updates, or replaces all tables. Requires file_mutex_.
  Task<Status> WriteTable(bool must_compact = false) {
    const int flushed_field_count = unflushed_updates_.field_count();
    if (flushed_field_count == 0 && !must_compact) co_return {};
    const bool should_compact = must_compact || table_names_.size() == kMaxTableCount;
    std::vector<std::string> live_names;
    std::vector<std::string> obsolete_names;
    (should_compact ? obsolete_names : live_names) = table_names_;
    live_names.push_back(fmt::format("{:06}.sst", ++last_table_number_));
    std::string table = should_compact ? EncodeAllValues() : EncodeFile(unflushed_updates_);
    CountEntries(unflushed_updates_);
    if (should_compact) {
      tombstone_count_ = 0;
      entry_count_ = values_.size();
    }
    CO_RETURN_IF_ERROR(co_await disk_.ReplaceFile(GetPath(live_names.back()), std::move(table)));
    CO_RETURN_IF_ERROR(co_await WriteManifest(live_names));
    table_names_ = std::move(live_names);
    unflushed_updates_.DeleteSubrange(0, flushed_field_count);
    for (const std::string& name : obsolete_names) {
      CO_RETURN_IF_ERROR(co_await disk_.RemoveAll(GetPath(name)));
    }
    co_return {};
  }

  SimulatedDisk& disk_;
  RandomSource& random_;
  std::string directory_;
  absl::btree_map<std::string, std::string, std::less<>> values_;
  Fields unflushed_updates_;
  std::vector<std::string> table_names_;
  uint64_t last_table_number_ = 0;
  uint64_t entry_count_ = 0;  // Of all tables, with their tombstones.
  uint64_t tombstone_count_ = 0;
  Semaphore file_mutex_{1};
};

}  // namespace

Task<Result<std::unique_ptr<KeyValueStore>>> OpenSimulatedKeyValueStore(SimulatedDisk& disk,
                                                                        RandomSource& random,
                                                                        std::string directory) {
  auto store = std::make_unique<SimulatedKeyValueStore>(disk, random, std::move(directory));
  CO_RETURN_IF_ERROR(co_await store->Load());
  co_return store;
}

}  // namespace epochfs
