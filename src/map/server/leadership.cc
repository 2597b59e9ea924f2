#include "map/server/leadership.h"

#include "base/log.h"
#include "map/server/probe.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr const char* kLeaderKey = "epochfs/leader";
constexpr Duration kCandidatePollInterval = 500ms;

// Returns an entry with revision 0 if there has never been a leader.
Task<Result<ConsensusStore::Entry>> ReadLeaderEntry(ConsensusStore& store) {
  CO_ASSIGN_OR_RETURN(
      auto entries,
      co_await store.ReadRange({.begin = kLeaderKey, .end = std::string(kLeaderKey) + '\0'},
                               ConsensusStore::kRequestTimeout));
  co_return entries.empty() ? ConsensusStore::Entry{} : std::move(entries.front());
}

Task<bool> HasLeaderExited(RpcClient rpc, const ConsensusStore::Entry& entry,
                           const Address& own_address) {
  pb::MapLeaderRecord record;
  co_return entry.revision == 0 || !record.ParseFromString(entry.value) ||
      record.address() == own_address ||
      HasErrorCode(co_await PingServer(rpc, record.address()), ErrorCode::kConnectionRefused);
}

// Returns whether both records are acquisitions by one server. A server that cannot load the state,
// such as one of an earlier release, repeats its acquisition and never renews it.
bool IsRepeatedAcquisition(const ConsensusStore::Entry& previous_entry,
                           const ConsensusStore::Entry& entry) {
  pb::MapLeaderRecord previous_record;
  pb::MapLeaderRecord record;
  return previous_record.ParseFromString(previous_entry.value) &&
         record.ParseFromString(entry.value) && previous_record.address() == record.address() &&
         previous_record.transaction_count() == 1 && record.transaction_count() == 1;
}

}  // namespace

Leadership::Leadership(Runtime& runtime, ConsensusStore& store, const Address& address,
                       int64_t revision)
    : runtime_(runtime), store_(store), revision_(revision) {
  record_.set_address(address);
  record_.set_term_id(runtime.GetRandom(std::numeric_limits<uint64_t>::max()));
}

Task<Leadership> Leadership::Acquire(RpcClient rpc, ConsensusStore& store, Address address,
                                     TimePoint& last_read_time, Address& leader_address) {
  Runtime& runtime = rpc.runtime();
  Backoff backoff(runtime, 10ms, kCandidatePollInterval);
  ConsensusStore::Entry observed_entry{.revision = -1};
  TimePoint expiry_time;
  for (bool was_reachable = true;; co_await backoff.Wait()) {
    const Result<ConsensusStore::Entry> entry = co_await ReadLeaderEntry(store);
    if (!entry && was_reachable) LOG(kWarning, "cannot read etcd: {}", entry.error().message);
    was_reachable = entry.has_value();
    if (!entry) continue;
    last_read_time = runtime.GetTime();
    if (pb::MapLeaderRecord record; record.ParseFromString(entry->value))
      leader_address = record.address();
    const bool has_changed = observed_entry.revision != entry->revision;
    if (has_changed && !IsRepeatedAcquisition(observed_entry, *entry)) {
      expiry_time = runtime.GetTime() + kLeaderTimeout;
    } else if (has_changed && runtime.GetTime() >= expiry_time) {
      backoff.Reset();  // Most attempts lose against a server that acquires without a delay.
    }
    observed_entry = *entry;
    if (runtime.GetTime() >= expiry_time || co_await HasLeaderExited(rpc, *entry, address)) {
      Leadership leadership(runtime, store, address, entry->revision);
      if (co_await leadership.Commit({})) co_return leadership;
    }
  }
}

Task<Status> Leadership::Commit(ConsensusStore::Transaction transaction) {
  record_.set_transaction_count(record_.transaction_count() + 1);
  const std::string record = record_.SerializeAsString();
  transaction.guard_key = kLeaderKey;
  transaction.guard_revision = revision_;
  transaction.puts.emplace_back(kLeaderKey, record);

  const TimePoint deadline = runtime_.GetTime() + kLeaderTimeout;
  for (Backoff backoff(runtime_, 10ms, 200ms);; co_await backoff.Wait()) {
    Result<int64_t> revision = co_await store_.Commit(transaction);
    if (HasErrorCode(revision, ErrorCode::kVersionMismatch)) {
      const Result<ConsensusStore::Entry> entry = co_await ReadLeaderEntry(store_);
      if (entry && entry->value != record) {
        co_return MakeError(ErrorCode::kWrongServer, "another map server has become the leader");
      }
      if (entry) runtime_.ReachTracePoint("map.ambiguous_commit_resolved");
      revision = entry ? Result<int64_t>(entry->revision) : std::unexpected(entry.error());
    }
    if (revision) {
      revision_ = *revision;
      co_return {};
    }
    if (runtime_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot commit to etcd: {}",
                          revision.error().message);
    }
  }
}

}  // namespace epochfs
