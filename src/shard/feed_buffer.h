#pragma once

#include <deque>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "runtime/sync.h"

namespace epochfs {

// The feed records of one journal entry. The range includes the numbers that they skip.
struct FeedChunk {
  uint64_t first_record = 0;
  uint64_t last_record = 0;
  Bytes batch;  // A serialized pb::FeedRecordBatch that does not pin a much larger buffer.
};

// The acknowledged feed records that are not yet released: (released_record, last_record].
// The shard store fills it on the active server, on a standby and during replay. The feed service
// reads it, and releases records through Transaction::ReleaseFeedRecords once they are archived or
// every consumer has acknowledged them.
class FeedBuffer {
 public:
  // Empties the buffer, for a checkpoint whose last record is `last_record`.
  void Reset(uint64_t last_record);
  // Call when the entry is acknowledged, before any of its replies. Requires
  // chunk.first_record == last_record() + 1.
  void Append(FeedChunk chunk);
  // Declares that no record has a number between `previous_record` and `next_record`.
  void AddGap(uint64_t previous_record, uint64_t next_record) {
    gaps_.emplace_back(previous_record, next_record);
  }
  // Call when an entry with a release is acknowledged.
  void Release(uint64_t through_record);
  // Asks the feed service to release the records through `record`. Waits until it has, or until
  // the archive is refused.
  Task<> WaitUntilReleased(uint64_t record);
  // Makes a release due well before the buffer reaches `limit_bytes`, where admission stops.
  void SetSizeLimit(uint64_t limit_bytes);
  // Call after each attempt to release records. `is_refused` means that storage had no space.
  void SetArchiveRefused(bool is_refused);

  // Returns the chunks from the one that holds `start_record` on, until they exceed `max_bytes`.
  std::vector<FeedChunk> GetChunks(uint64_t start_record, uint64_t max_bytes) const;
  // Returns the number of records in (after_record, through_record], buffered or not.
  uint64_t CountRecords(uint64_t after_record, uint64_t through_record) const;
  uint64_t CountRecordsAfter(uint64_t record) const { return CountRecords(record, last_record_); }
  bool is_release_needed() const {
    return size_bytes_ >= release_threshold_ || requested_record_ > released_record_;
  }

  uint64_t released_record() const { return released_record_; }
  uint64_t last_record() const { return last_record_; }
  uint64_t size_bytes() const { return size_bytes_; }
  uint64_t release_threshold() const { return release_threshold_; }
  bool is_archive_refused() const { return is_archive_refused_; }
  // False while checkpoints fail.
  bool is_journal_trimmable() const { return is_journal_trimmable_; }
  void set_is_journal_trimmable(bool is_trimmable) { is_journal_trimmable_ = is_trimmable; }
  Condition& appended() { return appended_; }
  Condition& release_needed() { return release_needed_; }
  Condition& release_ended() { return release_ended_; }

  static constexpr uint64_t kMaxReleaseThreshold = 8 * kMiB;

 private:
  std::deque<FeedChunk> chunks_;
  std::vector<std::pair<uint64_t, uint64_t>> gaps_;
  uint64_t released_record_ = 0;
  uint64_t last_record_ = 0;
  uint64_t requested_record_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t release_threshold_ = kMaxReleaseThreshold;
  bool is_journal_trimmable_ = true;
  bool is_archive_refused_ = false;
  Condition appended_;
  Condition release_needed_;
  Condition release_ended_;
};

}  // namespace epochfs
