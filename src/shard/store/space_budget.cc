#include "shard/store/space_budget.h"

#include <algorithm>

#include "base/metrics.h"

namespace epochfs {
namespace {

// All journals together may take this fraction of the cluster's capacity before their checkpoints
// are due. Once a node is full, they must fit well into the reserve of one space class.
constexpr uint64_t kCapacityDivisor = 16;
constexpr uint64_t kFullCapacityDivisor = 256;
// The journal may grow to this multiple of its quota while the checkpoint is written.
constexpr uint64_t kJournalLimitFactor = 2;
// A storage node charges about this much for the header and the index entry of a batch.
constexpr uint64_t kBatchOverheadBytes = 192;
// The unarchived records of all shards may exceed the feed pool's quota by this fraction.
constexpr uint64_t kFeedCapacityDivisor = 20;
constexpr uint64_t kMinFeedLimit = 128 * kKiB;
constexpr uint64_t kMaxFeedLimit = 256 * kMiB;  // Bounds the memory of a FeedBuffer.
// A new map may raise a limit or set a full flag.
constexpr Duration kMapCheckInterval = 1s;
// A job proceeds slowly while no checkpoint can end, as in an outage of the map service.
constexpr Duration kMaxHeadroomWait = 5s;

const Counter kWaitCount("epochfs_shard_space_waits_total",
                         "Waits of changes for a checkpoint or for the feed archive.");

bool HasFullNode(const ClusterMap& map) {
  return map.pool(PoolId::kMetadata).is_full() ||
         std::ranges::any_of(map.nodes(), [](const auto& entry) { return entry.second.is_full(); });
}

uint64_t ComputeJournalQuota(const ClusterMap& map, bool is_full) {
  const uint64_t divisor = is_full ? kFullCapacityDivisor : kCapacityDivisor;
  const uint64_t capacity = map.ComputePoolCapacity(PoolId::kMetadata);
  return std::max(capacity / divisor / map.shard_count(), SpaceBudget::kMinJournalQuota);
}

}  // namespace

SpaceState SpaceBudget::GetState(ChangeKind kind, uint64_t journal_offset, FeedJournal& feed,
                                 const pb::ShardCounters& counters) {
  UpdateLimits();
  feed.buffer().SetSizeLimit(feed_limit_bytes_);
  const uint64_t raised_limit = kind == ChangeKind::kNameRemoval ? removal_limit_bytes_ : 0;
  const uint64_t journal_limit = std::max(kJournalLimitFactor * journal_quota_bytes_, raised_limit);
  const uint64_t journal_bytes = GetJournalBytes(journal_offset);
  return {
      .is_metadata_pool_full = map_.pool(PoolId::kMetadata).is_full(),
      .is_feed_pool_full = map_.pool(PoolId::kFeed).is_full(),
      .is_journal_at_limit = journal_bytes >= journal_limit,
      .is_feed_at_limit = feed.GetUnreleasedBytes() >= feed_limit_bytes_,
      .is_checkpoint_refused = is_checkpoint_refused_ && raised_limit == 0,
      .is_archive_refused = feed.buffer().is_archive_refused(),
      .is_compaction_overdue =
          has_full_node_ && journal_bytes >= committed_journal_bytes_ + journal_quota_bytes_,
      .is_small_removal_budget_spent = counters.small_removal_feed_bytes() >= feed_limit_bytes_};
}

Task<> SpaceBudget::WaitForSpace(Admission admission, FeedBuffer& feed_buffer) {
  kWaitCount.Increment();
  co_await runtime_.WaitUntil(
      admission == Admission::kWaitForCheckpoint ? checkpoint_ended_ : feed_buffer.release_ended(),
      runtime_.GetDeadline(kMapCheckInterval));
}

Task<> SpaceBudget::WaitForHeadroom() {
  // Midway between the journal's quota and its limit.
  const uint64_t max_bytes = GetJournalQuota() * (1 + kJournalLimitFactor) / 2;
  if (is_checkpoint_refused_ || GetJournalBytes(manifest_.end_offset()) < max_bytes) co_return;
  runtime_.ReachTracePoint("shard.waiting_for_headroom");
  co_await runtime_.WaitUntil(checkpoint_ended_, runtime_.GetDeadline(kMaxHeadroomWait));
}

bool SpaceBudget::IsCheckpointDue() {
  return GetJournalBytes(manifest_.end_offset()) >= GetJournalQuota();
}

uint64_t SpaceBudget::GetJournalQuota() {
  UpdateLimits();
  return journal_quota_bytes_;
}

void SpaceBudget::HandleCheckpoint(const Status& status, uint64_t sequence,
                                   uint64_t uploaded_bytes) {
  is_checkpoint_refused_ = HasErrorCode(status, ErrorCode::kNoSpace);
  const uint64_t free_share_bytes =
      is_checkpoint_refused_ ? uploaded_bytes / map_.shard_count() : 0;
  removal_limit_bytes_ =
      free_share_bytes == 0 ? 0 : GetJournalBytes(manifest_.end_offset()) + free_share_bytes;
  if (status) {
    checkpoint_offset_ = manifest_.checkpoint().journal_offset();
    freed_batch_count_ = sequence;
  }
  HandleManifestCommit();
}

void SpaceBudget::HandleManifestCommit() {
  committed_journal_bytes_ = GetJournalBytes(manifest_.end_offset());
  committed_response_count_ = storage_.full_node_response_count();
  checkpoint_ended_.NotifyAll();
}

void SpaceBudget::UpdateLimits() {
  const bool has_full_node_response =
      storage_.full_node_response_count() > committed_response_count_;
  if (limits_epoch_ == map_.epoch() && has_full_node_response_ == has_full_node_response) return;
  limits_epoch_ = map_.epoch();
  has_full_node_response_ = has_full_node_response;
  has_full_node_ = has_full_node_response || HasFullNode(map_);
  journal_quota_bytes_ = ComputeJournalQuota(map_, has_full_node_);
  const uint64_t feed_share_bytes =
      map_.ComputePoolCapacity(PoolId::kFeed) / kFeedCapacityDivisor / map_.shard_count();
  feed_limit_bytes_ =
      std::clamp(std::min(feed_share_bytes, journal_quota_bytes_), kMinFeedLimit, kMaxFeedLimit);
}

uint64_t SpaceBudget::GetJournalBytes(uint64_t journal_offset) const {
  return journal_offset - checkpoint_offset_ - manifest_.GetCompactionSavings(checkpoint_offset_) +
         ((manifest_.last_sequence() - freed_batch_count_) * kBatchOverheadBytes);
}

}  // namespace epochfs
