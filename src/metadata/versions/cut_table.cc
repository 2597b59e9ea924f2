#include "metadata/versions/cut_table.h"

#include "base/metrics.h"
#include "metadata/versions/preserving_transaction.h"
#include "metadata/versions/undo_keys.h"

namespace epochfs {
namespace {

// The keys of both are snapshot ids.
constexpr Partition kCutPartition{Table::kSnapshotCut, 0};
constexpr Partition kRetainedBytesPartition{Table::kSnapshotCut, 1};

const LatencyHistogram kFreezeLatency("epochfs_snapshot_freeze_seconds",
                                      "Time for which a shard delayed changes for a snapshot.");

void StoreCut(Transaction& transaction, pb::SnapshotCut cut) {
  cut.clear_retained_bytes();
  PutMessage(transaction, kCutPartition, EncodeKey(cut.snapshot_id()), cut);
}

}  // namespace

CutTable::CutTable(Runtime& runtime, ShardStore& store) : runtime_(runtime), store_(store) {
  store_.SetBodyRunner(this);
}

CutTable::~CutTable() { store_.SetBodyRunner(nullptr); }

Task<Status> CutTable::LoadCuts() {
  CO_ASSIGN_OR_RETURN(auto rows, co_await LoadPartition<pb::SnapshotCut>(store_, kCutPartition));
  for (auto& [key, cut] : rows) {
    finished_snapshot_id_ = last_cut_id_ = cut.snapshot_id();
    if (cut.may_have_exclusions()) RequestExclusionCheck(last_cut_id_);
    (cut.is_deleted() ? deleted_cuts_ : live_cuts_)[last_cut_id_] = std::move(cut);
  }
  co_return co_await ScanPartition(store_, kRetainedBytesPartition,
                                   [this](std::string_view key, std::string_view value) {
                                     GetCut(DecodeKey(key)).set_retained_bytes(DecodeKey(value));
                                     return Status{};
                                   });
}

Status CutTable::RunBody(Transaction& transaction, absl::FunctionRef<Status(Transaction&)> body) {
  if (live_cuts_.empty() && deleted_cuts_.empty() && pending_snapshot_id_ == 0)
    return body(transaction);
  return PreservingTransaction::Run(*this, transaction, body);
}

const pb::SnapshotCut* CutTable::FindLiveCut(uint64_t snapshot_id) const {
  const auto position = live_cuts_.find(snapshot_id);
  return position == live_cuts_.end() ? nullptr : &position->second;
}

const pb::SnapshotCut* CutTable::FindLiveCutBefore(uint64_t snapshot_id) const {
  const auto position = live_cuts_.lower_bound(snapshot_id);
  return position == live_cuts_.begin() ? nullptr : &std::prev(position)->second;
}

pb::SnapshotCut& CutTable::GetCut(uint64_t snapshot_id) {
  return (live_cuts_.contains(snapshot_id) ? live_cuts_ : deleted_cuts_).at(snapshot_id);
}

void CutTable::AddCut(Transaction& transaction, pb::SnapshotCut cut) {
  cut.set_first_unissued_id(transaction.AllocateId());
  StoreCut(transaction, cut);
  transaction.DeclareNew(GetKeyListPartition(cut.snapshot_id()));
  transaction.OnCommit([this, cut = std::move(cut)] {
    last_cut_id_ = cut.snapshot_id();
    live_cuts_[last_cut_id_] = cut;
    FinishRounds(last_cut_id_);
  });
}

void CutTable::MarkDeleted(Transaction& transaction, pb::SnapshotCut cut) {
  cut.set_is_deleted(true);
  StoreCut(transaction, cut);
  transaction.OnCommit([this, cut = std::move(cut)] {
    live_cuts_.erase(cut.snapshot_id());
    deleted_cuts_[cut.snapshot_id()] = cut;
    ++deletion_count_;
    cut_deleted_.NotifyAll();
  });
}

void CutTable::RemoveCut(Transaction& transaction, uint64_t snapshot_id) {
  transaction.Delete(kCutPartition, EncodeKey(snapshot_id));
  transaction.Delete(kRetainedBytesPartition, EncodeKey(snapshot_id));
  transaction.OnCommit([this, snapshot_id] { deleted_cuts_.erase(snapshot_id); });
}

void CutTable::ChangeRetention(Transaction& transaction, uint64_t snapshot_id, int64_t byte_count,
                               bool has_unchecked_segment) {
  const uint64_t retained_bytes = GetCut(snapshot_id).retained_bytes() + byte_count;
  transaction.Put(kRetainedBytesPartition, EncodeKey(snapshot_id), EncodeKey(retained_bytes));
  transaction.OnCommit([this, snapshot_id, retained_bytes, has_unchecked_segment] {
    GetCut(snapshot_id).set_retained_bytes(retained_bytes);
    if (has_unchecked_segment) RequestExclusionCheck(snapshot_id);
  });
}

Task<> CutTable::WaitForDeletedCut() {
  while (deleted_cuts_.empty()) co_await cut_deleted_.Wait();
}

void CutTable::RequestExclusionCheck(uint64_t snapshot_id) {
  unchecked_snapshot_ids_.insert(snapshot_id);
  check_requested_.NotifyAll();
}

Task<std::vector<uint64_t>> CutTable::WaitForUncheckedSegments() {
  while (unchecked_snapshot_ids_.empty()) co_await check_requested_.Wait();
  const std::set<uint64_t> snapshot_ids = std::exchange(unchecked_snapshot_ids_, {});
  co_return std::vector(snapshot_ids.begin(), snapshot_ids.end());
}

Status CutTable::BeginRounds(uint64_t snapshot_id, Duration timeout) {
  if (snapshot_id <= finished_snapshot_id_) {
    return MakeError(ErrorCode::kVersionMismatch, "the rounds of snapshot_id={} are finished",
                     snapshot_id);
  }
  if (snapshot_id == pending_snapshot_id_) return {};
  FinishRounds(snapshot_id - 1);
  pending_snapshot_id_ = snapshot_id;
  StartRoundTimer(timeout);
  return {};
}

void CutTable::Freeze(Duration timeout) {
  if (std::exchange(is_frozen_, true)) return;
  freeze_time_ = runtime_.GetTime();
  StartRoundTimer(timeout);
}

void CutTable::StartRoundTimer(Duration timeout) {
  runtime_.StartTimer(round_timer_, runtime_.GetDeadline(timeout), [this] {
    runtime_.ReachTracePoint("snapshot.round_expired");
    FinishRounds(pending_snapshot_id_);
  });
}

void CutTable::FinishRounds(uint64_t snapshot_id) {
  finished_snapshot_id_ = std::max(finished_snapshot_id_, snapshot_id);
  if (pending_snapshot_id_ > snapshot_id) return;
  pending_snapshot_id_ = 0;
  if (std::exchange(is_frozen_, false)) kFreezeLatency.Observe(runtime_.GetTime() - freeze_time_);
  round_timer_.Cancel();
  rounds_finished_.NotifyAll();
}

Task<> CutTable::WaitUntilFinished(uint64_t snapshot_id) {
  while (finished_snapshot_id_ < snapshot_id) co_await rounds_finished_.Wait();
}

}  // namespace epochfs
