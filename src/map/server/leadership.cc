#include "map/server/leadership.h"

#include "base/log.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

constexpr const char* kLeaderKey = "epochfs/leader";
constexpr Duration kCandidatePollInterval = 500ms;
// Bounds the elections if every leader stalls, for example under its load.
constexpr Duration kMinEarlyTakeoverInterval = 1min;

// Returns an entry with revision 0 if there has never been a leader.
Task<Result<ConsensusStore::Entry>> ReadLeaderEntry(ConsensusStore& store) {
  CO_ASSIGN_OR_RETURN(
      auto entries,
      co_await store.ReadRange({.begin = kLeaderKey, .end = std::string(kLeaderKey) + '\0'},
                               ConsensusStore::kRequestTimeout));
  co_return entries.empty() ? ConsensusStore::Entry{} : std::move(entries.front());
}

// Derives from successive reads of the leader record how long its leader has not committed.
class LeaderRecordHistory {
 public:
  // Returns whether `entry`, which was read between the two times, differs from the previous one.
  bool AddEntry(const ConsensusStore::Entry& entry, TimePoint start_time, TimePoint end_time) {
    const TimePoint previous_start_time = std::exchange(read_start_time_, start_time);
    if (std::exchange(revision_, entry.revision) == entry.revision) return false;
    const pb::MapLeaderRecord previous = record_;
    if (!record_.ParseFromString(entry.value)) record_.Clear();
    // A server that cannot load the state, such as one of an earlier release, repeats its
    // acquisition and never renews it.
    const bool is_repeated_acquisition = previous.address() == record_.address() &&
                                         previous.transaction_count() == 1 &&
                                         record_.transaction_count() == 1;
    if (!is_repeated_acquisition) expiry_time_ = end_time + kLeaderTimeout;
    // The read may have been delayed by an election in etcd. The leader's own clock then dates the
    // commit, within the bounds that the two reads set.
    if (record_.has_term_age_ms() && previous.term_id() == record_.term_id()) {
      const auto age_increase_ms =
          static_cast<int64_t>(record_.term_age_ms() - previous.term_age_ms());
      commit_time_ = std::clamp<TimePoint>(commit_time_ + age_increase_ms * 1ms,
                                           previous_start_time, end_time);
    } else {
      commit_time_ = end_time;
    }
    return true;
  }

  // Empty if there has never been a leader.
  const Address& leader_address() const { return record_.address(); }
  TimePoint expiry_time() const { return expiry_time_; }
  // The time from the leader's last commit to the start of the last read.
  Duration GetCommitAge() const { return read_start_time_ - commit_time_; }

 private:
  int64_t revision_ = -1;
  pb::MapLeaderRecord record_;
  TimePoint read_start_time_;
  TimePoint commit_time_;
  TimePoint expiry_time_;
};

}  // namespace

Leadership::Leadership(Runtime& runtime, ConsensusStore& store, const Address& address,
                       int64_t revision)
    : runtime_(runtime), store_(store), revision_(revision), start_time_(runtime.GetTime()) {
  record_.set_address(address);
  record_.set_term_id(runtime.GetRandom(std::numeric_limits<uint64_t>::max()));
}

Task<Status> Leadership::Commit(ConsensusStore::Transaction transaction) {
  record_.set_transaction_count(record_.transaction_count() + 1);
  record_.set_term_age_ms((runtime_.GetTime() - start_time_) / 1ms);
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

Task<Leadership> Candidate::AcquireLeadership() {
  Backoff backoff(runtime_, 10ms, kCandidatePollInterval);
  LeaderRecordHistory history;
  last_read_time_ = runtime_.GetTime();
  for (bool was_reachable = true;; co_await runtime_.WaitUntil(
           watcher_.poll_missed(), runtime_.GetDeadline(backoff.TakeNextDelay()))) {
    const TimePoint start_time = runtime_.GetTime();
    const Result<ConsensusStore::Entry> entry = co_await ReadLeaderEntry(store_);
    if (!entry && was_reachable) LOG(kWarning, "cannot read etcd: {}", entry.error().message);
    was_reachable = entry.has_value();
    if (!entry) continue;
    const TimePoint now = runtime_.GetTime();
    last_read_time_ = now;
    const bool has_changed = history.AddEntry(*entry, start_time, now);
    const Address& leader_address = history.leader_address();
    if (has_changed && !leader_address.empty()) watcher_.RecordLeaderCommit(leader_address);
    const bool has_expired = now >= history.expiry_time();
    // Most attempts lose against a server that acquires without a delay.
    if (has_changed && has_expired) backoff.Reset();
    const bool is_vacant = has_expired || leader_address.empty() || leader_address == address_ ||
                           watcher_.has_leader_exited();
    const bool is_silent =
        std::min(watcher_.leader_silence(), history.GetCommitAge()) >= kSilentLeaderTimeout;
    if (!is_vacant && !(is_silent && now >= next_early_takeover_time_)) continue;
    Leadership leadership(runtime_, store_, address_, entry->revision);
    if (!co_await leadership.Commit({})) continue;
    if (!is_vacant) {
      runtime_.ReachTracePoint("map.silent_leader_replaced");
      next_early_takeover_time_ = runtime_.GetDeadline(kMinEarlyTakeoverInterval);
    }
    watcher_.RecordLeaderCommit(address_);
    last_read_time_.reset();
    co_return leadership;
  }
}

Duration Candidate::GetTimeWithoutEtcd() const {
  return last_read_time_ ? runtime_.GetTime() - *last_read_time_ : 0s;
}

}  // namespace epochfs
