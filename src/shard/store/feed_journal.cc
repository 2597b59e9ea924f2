#include "shard/store/feed_journal.h"

#include "base/metrics.h"
#include "base/varint.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kChunkPartition{Table::kFeedChunk};  // Keyed by first and last record.
constexpr char kRecordTag = 0x0a;                        // Of FeedRecordBatch.records.
constexpr size_t kChunkSplitSize = 4 * kMiB;

const Counter kRecordCount("epochfs_feed_records_total", "Feed records committed.");

// A batch has no size limit, but a reply and an archive block do, and they consist of whole chunks.
void AppendInParts(FeedChunk chunk, FeedBuffer& buffer) {
  while (chunk.batch.size() > kChunkSplitSize) {
    std::string_view remainder = chunk.batch.view();
    std::string_view last_record;
    while (chunk.batch.size() - remainder.size() < kChunkSplitSize) {
      remainder.remove_prefix(sizeof(kRecordTag));
      const uint64_t size = ConsumeVarint(remainder).value_or(0);
      last_record = remainder.substr(0, size);
      remainder.remove_prefix(last_record.size());
    }
    if (remainder.empty()) break;
    pb::FeedRecord record;
    CHECK(record.ParseFromArray(last_record.data(), static_cast<int>(last_record.size())),
          "malformed chunk at first_record={}", chunk.first_record);
    const size_t part_size = chunk.batch.size() - remainder.size();
    buffer.Append({chunk.first_record, record.record(), chunk.batch.Slice(0, part_size)});
    chunk.first_record = record.record() + 1;
    chunk.batch = chunk.batch.Slice(part_size, remainder.size());
  }
  buffer.Append(std::move(chunk));
}

}  // namespace

Task<Status> FeedJournal::Load(KeyValueStore& database, const pb::ShardCounters& counters) {
  last_record_ = counters.last_feed_record();
  released_record_ = counters.released_feed_record();
  CO_ASSIGN_OR_RETURN(std::vector<KeyValue> pairs,
                      co_await database.Scan(EncodeStoredKey(kChunkPartition),
                                             EncodePartitionEnd(kChunkPartition), SIZE_MAX));
  buffer_.Reset(pairs.empty() ? last_record_ : DecodeKey(GetKeyInPartition(pairs[0].key)) - 1);
  for (auto& [stored_key, value] : pairs) {
    const std::string_view key = GetKeyInPartition(stored_key);
    const RecordRange& range = stored_chunks_.emplace_back(DecodeKey(key, 0), DecodeKey(key, 1));
    AppendInParts({range.first_record, range.last_record, Bytes::FromString(std::move(value))},
                  buffer_);
  }
  buffer_.Release(released_record_);
  for (const auto& gap : counters.feed_gaps())
    buffer_.AddGap(gap.previous_record(), gap.next_record());
  co_return {};
}

void FeedJournal::AddRecord(pb::FeedRecord& record) {
  record.set_record(++last_record_);
  const size_t size = record.ByteSizeLong();
  open_chunk_.push_back(kRecordTag);
  AppendVarint(size, open_chunk_);
  const size_t offset = open_chunk_.size();
  open_chunk_.resize(offset + size);
  record.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(open_chunk_.data() + offset));
}

void FeedJournal::AddRollbackRecord(uint64_t skipped_count, int64_t time_ns,
                                    pb::ShardCounters& counters) {
  pb::FeedRecord record;
  record.set_type(pb::FeedRecord::ROLLBACK);
  record.set_time_ns(time_ns);
  record.set_previous_record(last_record_);
  last_record_ += skipped_count;
  AddRecord(record);
  pb::ShardCounters::FeedGap& gap = *counters.add_feed_gaps();
  gap.set_previous_record(record.previous_record());
  gap.set_next_record(record.record());
  buffer_.AddGap(gap.previous_record(), gap.next_record());
}

void FeedJournal::ReleaseRecords(uint64_t last_record) {
  CHECK(last_record <= last_record_, "last_record={} exceeds {}", last_record, last_record_);
  released_record_ = std::max(released_record_, last_record);
}

void FeedJournal::Rollback(const Savepoint& savepoint) {
  last_record_ = savepoint.last_record;
  released_record_ = savepoint.released_record;
  open_chunk_.resize(savepoint.open_chunk_size);
}

void FeedJournal::CompleteBatch(BatchBuilder& batch, pb::ShardCounters& counters) {
  SentBatch& sent_batch = sent_batches_.emplace_back(std::nullopt, released_record_);
  if (!open_chunk_.empty()) {
    const uint64_t first_record = counters.last_feed_record() + 1;
    batch.AddUpdate(UpdateType::kInsert, kChunkPartition, EncodeKey(first_record, last_record_),
                    open_chunk_);
    stored_chunks_.emplace_back(first_record, last_record_);
    sent_batch.chunk = {first_record, last_record_, Bytes::Copy(open_chunk_)};
    sent_bytes_ += open_chunk_.size();
    open_chunk_.clear();
  }
  while (!stored_chunks_.empty() && stored_chunks_.front().last_record <= released_record_) {
    const auto [first_record, last_record] = stored_chunks_.front();
    batch.AddUpdate(UpdateType::kDelete, kChunkPartition, EncodeKey(first_record, last_record));
    stored_chunks_.pop_front();
  }
  counters.set_last_feed_record(last_record_);
  counters.set_released_feed_record(released_record_);
}

void FeedJournal::HandleAcknowledgement() {
  SentBatch& batch = sent_batches_.front();
  if (batch.chunk) {
    kRecordCount.Increment(
        static_cast<double>(buffer_.CountRecords(buffer_.last_record(), batch.chunk->last_record)));
    sent_bytes_ -= batch.chunk->batch.size();
    AppendInParts(*std::move(batch.chunk), buffer_);
  }
  if (batch.released_record > buffer_.released_record()) buffer_.Release(batch.released_record);
  sent_batches_.pop_front();
}

}  // namespace epochfs
