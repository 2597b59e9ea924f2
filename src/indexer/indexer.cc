#include "indexer/indexer.h"

#include <algorithm>

#include "base/log.h"
#include "feed/feed_reader.h"
#include "indexer/index_database.h"
#include "inspection/whole_inode_source.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kMaxTransactionRowCount = 50'000;
constexpr Duration kCommitInterval = 200ms;
constexpr Duration kProgressInterval = 5s;
constexpr size_t kInodeConcurrency = 128;

class Indexer {
 public:
  Indexer(SystemRuntime& runtime, FeedClient& client, IndexerOptions options,
          std::shared_ptr<IndexDatabase> database)
      : runtime_(runtime),
        client_(client),
        options_(std::move(options)),
        database_(std::move(database)),
        stored_inodes_(client.rpc(), client.map_follower()),
        progress_(database_->progress()) {}

  Task<Status> Run();

 private:
  Task<Status> RegisterConsumer();
  Task<Status> CheckConsumerIsBound();
  Task<Status> SkipToEndOfFeed();
  FeedReader OpenReader(bool should_stop_at_end);
  Task<Status> ScanShard(ShardId shard_id);
  Task<Status> ScanInode(InodeId inode_id);
  Task<Status> FollowFeed();
  Status AddBatch(const ShardBatch& batch);
  Task<Status> CommitChanges();
  Task<Status> AcknowledgeCursors(std::vector<uint64_t>& acknowledged_records);
  Task<Status> AcknowledgeRecord(ShardId shard_id, uint64_t record);

  SystemRuntime& runtime_;
  FeedClient& client_;
  IndexerOptions options_;
  std::shared_ptr<IndexDatabase> database_;
  ClusterInodeSource stored_inodes_;
  WholeInodeSource source_{stored_inodes_};
  IndexChanges changes_;
  std::vector<ShardProgress> progress_;  // Includes changes_.
  Semaphore commit_semaphore_{1};
  uint64_t scanned_inode_count_ = 0;
  TimePoint next_progress_time_;
};

Task<Status> Indexer::Run() {
  CO_RETURN_IF_ERROR(co_await (progress_.empty() ? RegisterConsumer() : CheckConsumerIsBound()));
  if (progress_.size() > client_.shard_count()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "database={:?} has {} shards; expected at most {}", options_.database_path,
                        progress_.size(), client_.shard_count());
  }
  for (uint32_t index = 0; index < progress_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await ScanShard(ShardId{index}));
  }
  CO_RETURN_IF_ERROR(co_await CommitChanges());
  co_return co_await FollowFeed();
}

Task<Status> Indexer::RegisterConsumer() {
  CO_RETURN_IF_ERROR(co_await client_.RegisterConsumer(options_.consumer_name));
  // Binds the consumer to the database, in shard order so that only one of two indexers fails.
  for (uint32_t index = 0; index < client_.shard_count(); ++index) {
    CO_RETURN_IF_ERROR(co_await AcknowledgeRecord(ShardId{index}, 0));
  }
  CO_RETURN_IF_ERROR(co_await SkipToEndOfFeed());
  for (uint32_t index = 0; index < progress_.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const auto listing, co_await source_.ListInodes(ShardId{index}, 0));
    progress_[index].scan_end_inode = listing.end_inode();
  }
  co_return co_await CommitChanges();
}

// The database's cursors are valid only for the registration that RegisterConsumer has bound.
Task<Status> Indexer::CheckConsumerIsBound() {
  const std::string& name = options_.consumer_name;
  CO_ASSIGN_OR_RETURN(const pb::FeedStatus shard, co_await client_.GetShardStatus(ShardId{0}));
  const auto cursor = std::ranges::find(shard.cursors(), name, &pb::FeedCursor::consumer_name);
  if (cursor == shard.cursors().end()) co_return MakeUnknownConsumerError(name);
  if (cursor->index_id() == database_->index_id()) co_return {};
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "consumer {:?} is not bound to database={:?}, which belongs to another "
                      "cluster or an earlier registration; check --config, or use a new database",
                      name, options_.database_path);
}

// The shards report their ends at different instants, so those may include a record without its
// dependencies. Reading on from there gives cursors that include them.
Task<Status> Indexer::SkipToEndOfFeed() {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client_.GetStatus());
  for (const pb::FeedStatus& shard : shards) progress_.push_back({.record = shard.last_record()});
  FeedReader reader = OpenReader(/*should_stop_at_end=*/true);
  while (!reader.IsAtEnd()) {
    CO_ASSIGN_OR_RETURN(const ShardBatch batch, co_await reader.ReadBatch());
    progress_.resize(client_.shard_count());
    if (batch.cursor != 0) progress_[ToInteger(batch.shard_id)].record = batch.cursor;
  }
  co_return {};
}

FeedReader Indexer::OpenReader(bool should_stop_at_end) {
  std::vector<uint64_t> cursors;
  std::ranges::transform(progress_, std::back_inserter(cursors), &ShardProgress::record);
  return {client_,
          options_.consumer_name,
          {.start_records = MakeStartRecords(cursors), .should_stop_at_end = should_stop_at_end}};
}

Task<Status> Indexer::ScanShard(ShardId shard_id) {
  ShardProgress& shard = progress_[ToInteger(shard_id)];
  while (shard.scan_begin_inode < shard.scan_end_inode) {
    CO_ASSIGN_OR_RETURN(const auto listing,
                        co_await source_.ListInodes(shard_id, shard.scan_begin_inode));
    const auto& inodes = listing.inodes();
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        inodes, kInodeConcurrency, [&](uint64_t inode) { return ScanInode(InodeId{inode}); }));
    shard.scan_begin_inode = inodes.empty() ? shard.scan_end_inode : *inodes.rbegin() + 1;
    scanned_inode_count_ += inodes.size();
    if (runtime_.GetTime() >= next_progress_time_) {
      LOG(kInfo, "scanning shard={}; scanned_inode_count={}", shard_id, scanned_inode_count_);
      next_progress_time_ = runtime_.GetDeadline(kProgressInterval);
      CO_RETURN_IF_ERROR(co_await CommitChanges());
    }
  }
  co_return {};
}

Task<Status> Indexer::ScanInode(InodeId inode_id) {
  uint64_t cursor = 0;
  do {
    const Result<pb::InodeDump> page = co_await source_.DumpInode(inode_id, cursor);
    if (HasErrorCode(page, ErrorCode::kStale)) break;  // The feed reports its removal.
    if (!page) co_return std::unexpected(page.error());
    changes_.AddScannedPage(*page);
    if (changes_.GetRowCount() >= kMaxTransactionRowCount) {
      CO_RETURN_IF_ERROR(co_await CommitChanges());
    }
    cursor = page->next_cursor();
  } while (cursor != 0);
  co_return {};
}

Task<Status> Indexer::FollowFeed() {
  FeedReader reader = OpenReader(options_.should_exit_when_current);
  std::vector<uint64_t> acknowledged_records;
  CO_RETURN_IF_ERROR(co_await AcknowledgeCursors(acknowledged_records));

  while (!reader.IsAtEnd()) {
    const TimePoint commit_time = runtime_.GetDeadline(kCommitInterval);
    while (runtime_.GetTime() < commit_time && changes_.GetRowCount() < kMaxTransactionRowCount &&
           !reader.IsAtEnd()) {
      CO_ASSIGN_OR_RETURN(const ShardBatch batch,
                          co_await reader.ReadBatch(commit_time - runtime_.GetTime()));
      CO_RETURN_IF_ERROR(AddBatch(batch));
    }
    if (std::ranges::equal(progress_, acknowledged_records, {}, &ShardProgress::record)) continue;
    CO_RETURN_IF_ERROR(co_await CommitChanges());
    CO_RETURN_IF_ERROR(co_await AcknowledgeCursors(acknowledged_records));
  }
  co_return {};
}

Status Indexer::AddBatch(const ShardBatch& batch) {
  // An added shard needs no scan, because the consumer gets all its records.
  progress_.resize(client_.shard_count());
  uint64_t& cursor = progress_[ToInteger(batch.shard_id)].record;
  for (const pb::FeedRecord* record : batch.records) {
    if (record->type() == pb::FeedRecord::ROLLBACK) {
      return MakeError(ErrorCode::kOutOfRange,
                       "shard={} was rolled back to record={}, so database={:?} may contain "
                       "lost changes; delete it and run `epochfs feed deregister {}`",
                       batch.shard_id, record->previous_record(), options_.database_path,
                       options_.consumer_name);
    }
    if (record->record() != cursor + 1) {
      return MakeError(ErrorCode::kOutOfRange,
                       "record={} of shard={} was acknowledged but is not in database={:?}",
                       cursor + 1, batch.shard_id, options_.database_path);
    }
    changes_.AddRecord(batch.shard_id, *record);
    ++cursor;
  }
  return {};
}

Task<Status> Indexer::CommitChanges() {
  const auto permit = co_await commit_semaphore_.Acquire();
  const auto status = std::make_shared<Status>();
  co_await runtime_.RunOnWorker(
      [status, database = database_, changes = std::exchange(changes_, {}), progress = progress_] {
        *status = database->Commit(changes, progress);
      });
  co_return *status;
}

// Requires that progress_ is committed.
Task<Status> Indexer::AcknowledgeCursors(std::vector<uint64_t>& acknowledged_records) {
  acknowledged_records.resize(progress_.size());
  const auto acknowledge_shard = [&](uint32_t index) -> Task<Status> {
    const uint64_t record = progress_[index].record;
    if (std::exchange(acknowledged_records[index], record) == record) co_return {};
    co_return co_await AcknowledgeRecord(ShardId{index}, record);
  };
  std::vector<Task<Status>> calls;
  calls.reserve(progress_.size());
  for (uint32_t index = 0; index < progress_.size(); ++index) {
    calls.push_back(acknowledge_shard(index));
  }
  co_return co_await WaitForAllToSucceed(std::move(calls));
}

Task<Status> Indexer::AcknowledgeRecord(ShardId shard_id, uint64_t record) {
  return client_.Acknowledge(options_.consumer_name, shard_id, record,
                             {.index_id = database_->index_id()});
}

}  // namespace

Task<Status> RunIndexer(SystemRuntime& runtime, FeedClient& client, IndexerOptions options) {
  while (true) {
    CO_ASSIGN_OR_RETURN(auto database,
                        IndexDatabase::Open(options.database_path, options.consumer_name));
    const Status status = co_await Indexer(runtime, client, options, std::move(database)).Run();
    if (status || options.should_exit_when_current || !IsTransientError(status.error().code)) {
      co_return status;
    }
    LOG(kWarning, "{}; resuming from the last commit", status.error().message);
  }
}

}  // namespace epochfs
