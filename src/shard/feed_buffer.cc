#include "shard/feed_buffer.h"

#include <algorithm>

namespace epochfs {

void FeedBuffer::Reset(uint64_t last_record) {
  chunks_.clear();
  size_bytes_ = 0;
  released_record_ = last_record_ = requested_record_ = last_record;
}

void FeedBuffer::Append(FeedChunk chunk) {
  CHECK(chunk.first_record == last_record_ + 1 && chunk.last_record >= chunk.first_record,
        "records {} to {} follow last_record={}", chunk.first_record, chunk.last_record,
        last_record_);
  last_record_ = chunk.last_record;
  size_bytes_ += chunk.batch.size();
  chunks_.push_back(std::move(chunk));
  appended_.NotifyAll();
  if (is_release_needed()) release_needed_.NotifyAll();
}

void FeedBuffer::Release(uint64_t through_record) {
  CHECK(through_record <= last_record_, "through_record={} last_record={}", through_record,
        last_record_);
  released_record_ = std::max(released_record_, through_record);
  while (!chunks_.empty() && chunks_.front().last_record <= released_record_) {
    size_bytes_ -= chunks_.front().batch.size();
    chunks_.pop_front();
  }
  release_ended_.NotifyAll();
}

Task<> FeedBuffer::WaitUntilReleased(uint64_t record) {
  requested_record_ = std::max(requested_record_, record);
  release_needed_.NotifyAll();
  while (released_record_ < record && !is_archive_refused_) co_await release_ended_.Wait();
}

void FeedBuffer::SetSizeLimit(uint64_t limit_bytes) {
  release_threshold_ = std::min(limit_bytes / 2, kMaxReleaseThreshold);
  if (is_release_needed()) release_needed_.NotifyAll();
}

void FeedBuffer::SetArchiveRefused(bool is_refused) {
  is_archive_refused_ = is_refused;
  if (is_refused) release_ended_.NotifyAll();
}

uint64_t FeedBuffer::CountRecords(uint64_t after_record, uint64_t through_record) const {
  uint64_t record_count = through_record - after_record;
  for (const auto& [previous_record, next_record] : gaps_) {
    record_count -= std::clamp(through_record, previous_record, next_record - 1) -
                    std::clamp(after_record, previous_record, next_record - 1);
  }
  return record_count;
}

std::vector<FeedChunk> FeedBuffer::GetChunks(uint64_t start_record, uint64_t max_bytes) const {
  std::vector<FeedChunk> chunks;
  uint64_t total_bytes = 0;
  for (auto position = std::ranges::lower_bound(chunks_, start_record, {}, &FeedChunk::last_record);
       position != chunks_.end() && total_bytes < max_bytes; ++position) {
    total_bytes += position->batch.size();
    chunks.push_back(*position);
  }
  return chunks;
}

}  // namespace epochfs
