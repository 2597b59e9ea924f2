#include "map/server/state_store.h"

#include <absl/strings/numbers.h>

#include "base/checksum.h"
#include "base/log.h"

namespace epochfs {
namespace {

// Covers every key below. Versions 1 and 2 are those of the map. Version 3 adds the lineage and
// fields of the map, which a leader of version 2 would erase.
constexpr FormatVersions kStateFormats{.at_level_1 = 3};

constexpr const char* kStateBegin = "epochfs/state/";
constexpr const char* kStateEnd = "epochfs/state0";
constexpr const char* kDigestKey = "epochfs/state/digest";
constexpr const char* kHeadKey = "epochfs/state/head";
constexpr std::string_view kManifestPrefix = "epochfs/state/manifest/";
constexpr std::string_view kMapPrefix = "epochfs/state/map/";
constexpr std::string_view kChecksumFieldPrefix = "\xfa\xff\xff\xff\x0f\x08";  // Tag and length.
constexpr size_t kChecksumFieldSize = kChecksumFieldPrefix.size() + 8;

// A transaction is closed at these sizes, which leave room for one more value of any kind.
constexpr size_t kTransactionBytes = ConsensusStore::kMaxTransactionBytes / 4;
constexpr size_t kTransactionPutCount = ConsensusStore::kMaxOperationCount / 2;
constexpr size_t kChunkSize = 512 * kKiB;

constexpr size_t kDeltaCountPerSnapshot = 1000;
constexpr size_t kDeltaBytesPerSnapshot = kMiB;
constexpr size_t kBytesPerCompaction = 4 * kMiB;
constexpr size_t kTransactionOverheadBytes = kKiB;

std::string GetMapKeyPrefix(uint64_t epoch) { return fmt::format("{}{:020}/", kMapPrefix, epoch); }

std::unexpected<Error> MakeCorruptionError(std::string_view key) {
  return MakeError(ErrorCode::kCorrupt, "etcd key {} is malformed", key);
}

std::unexpected<Error> MakeChecksumError(std::string_view key) {
  return MakeError(ErrorCode::kCorrupt,
                   "etcd key {} fails its checksum; stop all etcd members, empty their data "
                   "directories, start all nodes and run `epochfs map restore`",
                   key);
}

uint32_t ComputeEntryChecksum(std::string_view key, std::string_view value) {
  return ComputeCrc32c(value, ComputeCrc32c(key));
}

// A protobuf field with the largest number, so that an earlier release still parses the head.
std::string FormatChecksumField(std::string_view key, std::string_view value) {
  return fmt::format("{}{:08x}", kChecksumFieldPrefix, ComputeEntryChecksum(key, value));
}

// A value of a release before 0.2.0 has no checksum.
Status RemoveChecksumField(ConsensusStore::Entry& entry) {
  if (entry.value.size() < kChecksumFieldSize) return {};
  const std::string field = entry.value.substr(entry.value.size() - kChecksumFieldSize);
  if (!field.starts_with(kChecksumFieldPrefix)) return {};
  entry.value.resize(entry.value.size() - kChecksumFieldSize);
  if (field == FormatChecksumField(entry.key, entry.value)) return {};
  return MakeChecksumError(entry.key);
}

// Joins the chunks of the map records up to `epoch`.
pb::MapUpdate AssembleMapRecords(const std::vector<ConsensusStore::Entry>& entries,
                                 uint64_t epoch) {
  pb::MapUpdate update;
  const std::string end_key = GetMapKeyPrefix(epoch + 1);
  std::string* record = nullptr;
  std::string_view record_prefix;
  for (const ConsensusStore::Entry& entry : entries) {
    if (!entry.key.starts_with(kMapPrefix) || entry.key >= end_key) continue;
    if (record == nullptr || !entry.key.starts_with(record_prefix)) {
      record = record == nullptr ? update.mutable_snapshot() : update.add_deltas();
      record_prefix = std::string_view(entry.key).substr(0, end_key.size());
    }
    record->append(entry.value);
  }
  update.set_first_delta_epoch(epoch + 1 - update.deltas_size());
  return update;
}

}  // namespace

void RaiseSegmentCounter(MapServiceState& state) {
  for (const auto& [shard_id, manifest] : state.manifests) {
    state.counters.set_segment_counter(
        std::max(state.counters.segment_counter(), manifest.last_segment_counter()));
  }
}

Task<Result<MapServiceState>> StateStore::Load(MapHistory& history) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await leadership_.store().ReadRange(
                                        {.begin = kStateBegin, .end = kStateEnd}, kLeaderTimeout));
  for (ConsensusStore::Entry& entry : entries) CO_RETURN_IF_ERROR(RemoveChecksumField(entry));
  MapServiceState state;
  pb::MapHeadRecord head;
  std::optional<std::string> digest;
  for (const auto& [key, value, revision] : entries) {
    if (key == kDigestKey) {
      digest = value;
      continue;
    }
    checksums_[key] = ComputeEntryChecksum(key, value);
    uint32_t shard_id = 0;
    if (key == kHeadKey) {
      if (!head.ParseFromString(value)) co_return MakeCorruptionError(key);
      if (!kStateFormats.IsKnown(head.format_version())) {
        co_return MakeError(ErrorCode::kUnsupported, "etcd has format_version={}; expected 1 to {}",
                            head.format_version(), kStateFormats.GetHighestVersion());
      }
    } else if (key.starts_with(kManifestPrefix)) {
      if (!absl::SimpleAtoi(key.substr(kManifestPrefix.size()), &shard_id) ||
          !state.manifests[ShardId{shard_id}].ParseFromString(value)) {
        co_return MakeCorruptionError(key);
      }
    }
  }
  is_digest_stored_ = head.is_digest_stored() || (digest && !checksums_.contains(kHeadKey));
  if (is_digest_stored_ && digest != ComputeDigest()) co_return MakeChecksumError(kDigestKey);

  const pb::MapUpdate update = AssembleMapRecords(entries, head.epoch());
  MapChange change;
  CO_RETURN_IF_ERROR(history.Apply(update, change));
  if (history.epoch() != Epoch{head.epoch()}) co_return MakeCorruptionError(kMapPrefix);
  delta_count_ = update.deltas_size();
  delta_bytes_ = update.ByteSizeLong() - update.snapshot().size();
  state.map = history.map();
  state.counters = head.counters();
  state.lineage = head.lineage();
  state.halt_reason = head.halt_reason();
  state.applied_request_ids.assign(head.applied_request_ids().begin(),
                                   head.applied_request_ids().end());
  for (const uint32_t id : head.mirror_node_ids()) state.mirror_node_ids.push_back(NodeId{id});
  RaiseSegmentCounter(state);

  // Deletes the chunks of a batch that the previous leader did not complete, and compacts.
  uncompacted_bytes_ = kBytesPerCompaction;
  CO_RETURN_IF_ERROR(co_await CommitTransaction(
      {.deletions = {{.begin = GetMapKeyPrefix(head.epoch() + 1), .end = kStateEnd}}}));
  co_return state;
}

bool StateStore::IsSnapshotDue() const {
  return delta_count_ >= kDeltaCountPerSnapshot || delta_bytes_ >= kDeltaBytesPerSnapshot;
}

Task<Status> StateStore::Write(Batch batch) {
  std::vector<std::pair<std::string, std::string>> puts;
  puts.reserve(batch.manifests.size());
  for (auto& [shard_id, manifest] : batch.manifests) {
    puts.emplace_back(fmt::format("{}{}", kManifestPrefix, shard_id), std::move(manifest));
  }
  const std::string map_prefix = GetMapKeyPrefix(batch.head.epoch());
  for (size_t offset = 0; offset < batch.map_record.size(); offset += kChunkSize) {
    puts.emplace_back(fmt::format("{}{:04}", map_prefix, offset / kChunkSize),
                      batch.map_record.substr(offset, kChunkSize));
  }

  ConsensusStore::Transaction transaction;
  size_t transaction_bytes = 0;
  for (auto& put : puts) {
    if (transaction_bytes >= kTransactionBytes || transaction.puts.size() >= kTransactionPutCount) {
      CO_RETURN_IF_ERROR(co_await CommitTransaction(std::exchange(transaction, {})));
      transaction_bytes = 0;
    }
    transaction_bytes += put.second.size();
    transaction.puts.push_back(std::move(put));
  }
  batch.head.set_format_version(kStateFormats.GetVersion(batch.feature_level));
  batch.head.set_is_digest_stored(true);
  is_digest_stored_ = true;
  transaction.puts.emplace_back(kHeadKey, batch.head.SerializeAsString());
  if (batch.is_snapshot) {
    transaction.deletions.push_back({.begin = std::string(kMapPrefix), .end = map_prefix});
    delta_count_ = delta_bytes_ = 0;
  } else if (!batch.map_record.empty()) {
    ++delta_count_;
    delta_bytes_ += batch.map_record.size();
  }
  co_return co_await CommitTransaction(std::move(transaction));
}

std::string StateStore::ComputeDigest() const {
  uint64_t sum = 0;
  for (const auto& [key, checksum] : checksums_) sum += checksum;
  return fmt::format("{:016x}", sum);
}

Task<Status> StateStore::CommitTransaction(ConsensusStore::Transaction transaction) {
  for (const auto& [begin, end] : transaction.deletions) {
    checksums_.erase(checksums_.lower_bound(begin), checksums_.lower_bound(end));
  }
  for (const auto& [key, value] : transaction.puts)
    checksums_[key] = ComputeEntryChecksum(key, value);
  if (is_digest_stored_) transaction.puts.emplace_back(kDigestKey, ComputeDigest());
  uncompacted_bytes_ += kTransactionOverheadBytes;
  for (auto& [key, value] : transaction.puts) {
    value += FormatChecksumField(key, value);
    uncompacted_bytes_ += value.size();
  }
  CO_RETURN_IF_ERROR(co_await leadership_.Commit(std::move(transaction)));
  if (uncompacted_bytes_ >= kBytesPerCompaction) {
    uncompacted_bytes_ = 0;
    if (const Status status = co_await leadership_.store().Compact(leadership_.revision());
        !status) {
      LOG(kWarning, "cannot compact etcd: {}", status.error().message);
    }
  }
  co_return {};
}

}  // namespace epochfs
