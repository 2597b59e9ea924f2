// Follows the feeds during the faults, and compares them with the mutations of the workloads.
#pragma once

#include <map>
#include <string>

#include "support/namespace_fixture.h"

namespace epochfs {

// Runs two consumers in their own process: one follows each shard, and one lags by up to a minute.
// Both acknowledge, so the archive is trimmed. After each crash of the process they resume from the
// record numbers that they stored. Each must receive every record once, in order and unchanged.
class FeedVerifier {
 public:
  // Advances virtual time. The fixture's own consumer must not have acknowledged a record.
  explicit FeedVerifier(NamespaceFixture& fixture);
  ~FeedVerifier() { process_.Crash(); }

  SimulatedProcess& process() const { return process_; }

  // Awaits `mutation`, which must yield one record of `type` if it succeeds, at most one if it
  // returns kIo or is cancelled, and otherwise none. `subject` must identify that record: it is the
  // value for XATTR, "<inode>:<size>" for SETATTR, and the entry's name for any other type.
  template <typename T>
  Task<Result<T>> ExpectRecord(pb::FeedRecord::Type type, std::string subject,
                               Task<Result<T>> mutation) {
    CountRange& expected = expected_counts_[{type, std::move(subject)}];
    ++expected.max;
    Result<T> result = co_await mutation;
    if (result) ++expected.min;
    if (!result && result.error().code != ErrorCode::kIo) --expected.max;
    co_return result;
  }

  // Waits until both consumers have the last record, checks the counts, and returns the feeds.
  // Advances virtual time. No mutation may be in progress.
  const ShardFeeds& VerifyFeeds();

 private:
  struct CountRange {
    int min = 0;
    int max = 0;
  };
  struct Cursor {
    std::string consumer_name;
    ShardId shard_id{};
    Duration max_delay{};  // Between two reads.
    uint64_t next_record = 1;
  };

  void AddCursors(size_t shard_count);
  Task<> RunConsumers(Runtime& runtime);
  Task<> FollowShard(FeedClient& client, Cursor& cursor);
  void ApplyRecord(Cursor& cursor, const pb::FeedRecord& record);

  NamespaceFixture& fixture_;
  SimulatedProcess& process_;
  ShardFeeds feeds_;
  std::deque<Cursor> cursors_;  // Two for each shard.
  std::map<std::pair<pb::FeedRecord::Type, std::string>, CountRange> expected_counts_;
};

}  // namespace epochfs
