#include "support/simulated_etcd.h"

#include "base/log.h"

namespace epochfs {

class SimulatedEtcd::Store final : public ConsensusStore {
 public:
  Store(SimulatedEtcd& etcd, Runtime& runtime) : etcd_(etcd), runtime_(runtime) {}

  Task<Result<std::vector<Entry>>> ReadRange(KeyRange range, Duration /*timeout*/) override {
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    std::vector<Entry> entries;
    const auto& stored = etcd_.contents_.entries;
    for (auto entry = stored.lower_bound(range.begin); entry != stored.lower_bound(range.end);
         ++entry) {
      entries.push_back(entry->second);
    }
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    co_return entries;
  }

  Task<Result<int64_t>> Commit(const Transaction& transaction) override {
    CO_RETURN_IF_ERROR(co_await TransmitMessage(etcd_.loss_percent_ / 2));
    Result<int64_t> revision = etcd_.ApplyTransaction(transaction);
    CO_RETURN_IF_ERROR(co_await TransmitMessage(etcd_.loss_percent_ / 2));
    co_return revision;
  }

  Task<Status> Compact(int64_t revision) override {
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    auto& obsolete_bytes = etcd_.obsolete_bytes_by_revision_;
    obsolete_bytes.erase(obsolete_bytes.begin(), obsolete_bytes.upper_bound(revision));
    co_return {};
  }

 private:
  Task<Status> TransmitMessage(uint64_t loss_percent = 0) {
    co_await runtime_.Sleep(200us + runtime_.GetRandom(1000) * 1us);
    if (etcd_.is_available_ && runtime_.GetRandom(100) >= loss_percent) co_return {};
    co_await runtime_.Sleep(kRequestTimeout);
    co_return MakeError(ErrorCode::kUnavailable, "simulated etcd timeout");
  }

  SimulatedEtcd& etcd_;
  Runtime& runtime_;
};

std::unique_ptr<ConsensusStore> SimulatedEtcd::CreateStore(Runtime& runtime) {
  return std::make_unique<Store>(*this, runtime);
}

uint64_t SimulatedEtcd::GetStoredBytes() const {
  uint64_t stored_bytes = 0;
  for (const auto& [key, entry] : contents_.entries)
    stored_bytes += key.size() + entry.value.size();
  for (const auto& [revision, byte_count] : obsolete_bytes_by_revision_) stored_bytes += byte_count;
  return stored_bytes;
}

Result<int64_t> SimulatedEtcd::ApplyTransaction(const ConsensusStore::Transaction& transaction) {
  size_t byte_count = 0;
  for (const auto& [key, value] : transaction.puts) byte_count += key.size() + value.size();
  CHECK(byte_count <= ConsensusStore::kMaxTransactionBytes, "byte_count={}", byte_count);
  CHECK(transaction.puts.size() + transaction.deletions.size() <=
        ConsensusStore::kMaxOperationCount);

  const auto guard = contents_.entries.find(transaction.guard_key);
  const int64_t guard_revision = guard == contents_.entries.end() ? 0 : guard->second.revision;
  if (guard_revision != transaction.guard_revision) {
    return MakeError(ErrorCode::kVersionMismatch, "the guard key has revision={}", guard_revision);
  }
  ++contents_.revision;
  for (const ConsensusStore::KeyRange& range : transaction.deletions) DeleteRange(range);
  for (const auto& [key, value] : transaction.puts) {
    DeleteRange({.begin = key, .end = key + '\0'});
    contents_.entries[key] = {.key = key, .value = value, .revision = contents_.revision};
  }
  return contents_.revision;
}

void SimulatedEtcd::DeleteRange(const ConsensusStore::KeyRange& range) {
  auto entry = contents_.entries.lower_bound(range.begin);
  while (entry != contents_.entries.end() && entry->first < range.end) {
    obsolete_bytes_by_revision_[contents_.revision] +=
        entry->first.size() + entry->second.value.size();
    entry = contents_.entries.erase(entry);
  }
}

}  // namespace epochfs
