#pragma once

#include <deque>

#include "proto/journal.pb.h"
#include "runtime/key_value_store.h"
#include "shard/feed_buffer.h"
#include "shard/journal/batch_format.h"

namespace epochfs {

// Numbers feed records and makes the FeedBuffer durable. The records of a batch are the value of
// one key until they are released, so checkpoints cover them and trimming never depends on the
// feed.
class FeedJournal {
 public:
  struct Savepoint {
    uint64_t last_record;
    uint64_t released_record;
    size_t open_chunk_size;
  };

  // Restores the buffer from a database that has the whole journal.
  Task<Status> Load(KeyValueStore& database, const pb::ShardCounters& counters);

  // Each changes the open batch.
  void AddRecord(pb::FeedRecord& record);
  void AddRollbackRecord(uint64_t skipped_count, int64_t time_ns, pb::ShardCounters& counters);
  void ReleaseRecords(uint64_t last_record);
  Savepoint GetSavepoint() const { return {last_record_, released_record_, open_chunk_.size()}; }
  void Rollback(const Savepoint& savepoint);

  // See JournalWriter::Listener. `counters` are those of the previous batch, and are updated.
  void CompleteBatch(BatchBuilder& batch, pb::ShardCounters& counters);
  void HandleAcknowledgement();

  // Returns the size of the records in the buffer and of those that are not acknowledged yet.
  uint64_t GetUnreleasedBytes() const {
    return buffer_.size_bytes() + sent_bytes_ + open_chunk_.size();
  }
  FeedBuffer& buffer() { return buffer_; }

 private:
  struct SentBatch {
    std::optional<FeedChunk> chunk;
    uint64_t released_record;
  };
  struct RecordRange {
    uint64_t first_record;
    uint64_t last_record;
  };

  FeedBuffer buffer_;
  uint64_t last_record_ = 0;
  uint64_t released_record_ = 0;
  std::string open_chunk_;
  std::deque<SentBatch> sent_batches_;
  uint64_t sent_bytes_ = 0;  // Of the chunks in sent_batches_.
  std::deque<RecordRange> stored_chunks_;
};

}  // namespace epochfs
