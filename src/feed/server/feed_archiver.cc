#include "feed/server/feed_archiver.h"

#include "feed/feed_block.h"
#include "feed/server/feed_tables.h"
#include "map/segment_grant.h"
#include "runtime/backoff.h"
#include "runtime/compute_on_worker.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

constexpr uint64_t kBlockSize = 256 * kKiB;  // Uncompressed. The last chunk may exceed it.
constexpr uint64_t kMaxBlocksPerRun = 2 * FeedBuffer::kMaxReleaseThreshold / kBlockSize;
// Keeps the metrics current while no consumer acknowledges.
constexpr Duration kMaxPassInterval = 10s;

const Counter kArchivedRecordCount("epochfs_feed_archived_records_total",
                                   "Feed records written to the archive.");

struct CompressedBlock {
  pb::FeedBlock descriptor;
  Bytes data;
};

// Ignores progress marks: any write, even a refused checkpoint, causes a new epoch with those.
size_t HashMapContent(const ClusterMap& map) {
  pb::MapDelta content = map.ComputeDeltaFrom(ClusterMap());
  content.clear_epoch();
  for (pb::NodeInfo& node : *content.mutable_nodes()) node.clear_progress_mark();
  return std::hash<std::string>()(content.SerializeAsString());
}

// Compresses the oldest records of `buffer` on a worker thread.
Task<std::vector<CompressedBlock>> CompressRun(Runtime& runtime, const FeedBuffer& buffer) {
  std::vector<std::vector<FeedChunk>> chunks_by_block;
  for (uint64_t record = buffer.released_record() + 1;
       record <= buffer.last_record() && chunks_by_block.size() < kMaxBlocksPerRun;) {
    record =
        chunks_by_block.emplace_back(buffer.GetChunks(record, kBlockSize)).back().last_record + 1;
  }
  return ComputeOnWorker(runtime, [chunks_by_block = std::move(chunks_by_block)] {
    std::vector<CompressedBlock> blocks;
    for (const std::vector<FeedChunk>& chunks : chunks_by_block) {
      CompressedBlock& block = blocks.emplace_back();
      block.data = CompressFeedBlock(chunks, block.descriptor);
    }
    return blocks;
  });
}

}  // namespace

FeedArchiver::FeedArchiver(const ShardContext& shard)
    : shard_(shard),
      archive_bytes_gauge_("epochfs_feed_archive_bytes", "Compressed size of the feed archive.",
                           {"shard", fmt::format("{}", shard_.shard_id)}),
      lag_gauge_("epochfs_feed_lag_records",
                 "Records that the slowest consumer has not acknowledged.",
                 {"shard", fmt::format("{}", shard_.shard_id)}) {
  tasks_.Spawn(RunPasses());
}

// The shard's next active server reports the gauges from now on.
FeedArchiver::~FeedArchiver() {
  archive_bytes_gauge_.Set(0);
  lag_gauge_.Set(0);
}

void FeedArchiver::NotifyCursorChange() {
  has_cursor_changed_ = true;
  shard_.feed_buffer.release_needed().NotifyAll();
}

Task<> FeedArchiver::RunPasses() {
  Runtime& runtime = shard_.runtime;
  Backoff backoff(runtime, 100ms, 5s);
  while (true) {
    has_cursor_changed_ = false;
    const Status status = co_await RunPass();
    shard_.feed_buffer.SetArchiveRefused(HasErrorCode(status, ErrorCode::kNoSpace));
    if (!status) {
      LOG(kWarning, "shard={} cannot archive its feed: {}", shard_.shard_id,
          status.error().message);
      co_await backoff.Wait();
    } else if (!has_cursor_changed_ && !shard_.feed_buffer.is_release_needed()) {
      backoff.Reset();
      co_await runtime.WaitUntil(shard_.feed_buffer.release_needed(),
                                 runtime.GetTime() + kMaxPassInterval);
    }
  }
}

Task<Status> FeedArchiver::RunPass() {
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    return FeedCursorTable(transaction).DeleteAbandonedCursors(shard_.map());
  }));
  CO_RETURN_IF_ERROR(co_await DeleteObsoleteSegments());
  if (!shard_.feed_buffer.is_release_needed()) co_return Status{};
  CO_RETURN_IF_ERROR(co_await ReleaseAcknowledgedRecords());
  if (shard_.feed_buffer.is_release_needed() ||
      shard_.feed_buffer.size_bytes() > shard_.feed_buffer.release_threshold() / 2) {
    CO_RETURN_IF_ERROR(co_await ArchiveRecords());
  }
  co_return Status{};
}

Task<Status> FeedArchiver::DeleteObsoleteSegments() {
  while (true) {
    std::vector<SegmentLocation> segments;
    Retention retention;
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      FeedArchiveIndex index(transaction);
      ASSIGN_OR_RETURN(retention.lowest_cursor,
                       FeedCursorTable(transaction).FindLowest(shard_.feed_buffer.last_record()));
      ASSIGN_OR_RETURN(segments,
                       index.RemoveObsoleteSegments(retention.lowest_cursor.acknowledged_record()));
      ASSIGN_OR_RETURN(retention.archive_bytes, index.GetArchiveBytes());
      return {};
    }));
    retention_ = std::move(retention);
    archive_bytes_gauge_.Set(static_cast<double>(retention_.archive_bytes));
    lag_gauge_.Set(static_cast<double>(
        shard_.feed_buffer.CountRecordsAfter(retention_.lowest_cursor.acknowledged_record())));
    if (segments.empty()) co_return Status{};
    shard_.runtime.ReachTracePoint("feed.segments_deregistered");
    // A node that misses the request collects the deregistered segments by itself.
    std::ignore = co_await shard_.storage.DeleteSegments(std::move(segments));
  }
}

Task<Status> FeedArchiver::ReleaseAcknowledgedRecords() {
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const pb::FeedCursor lowest,
                     FeedCursorTable(transaction).FindLowest(shard_.feed_buffer.last_record()));
    if (lowest.acknowledged_record() > shard_.feed_buffer.released_record()) {
      transaction.ReleaseFeedRecords(lowest.acknowledged_record());
    }
    return {};
  });
}

Task<Status> FeedArchiver::ArchiveRecords() {
  // Each attempt journals its segments, so idle retries would fill a journal that is not trimmed.
  const FeedBuffer& buffer = shard_.feed_buffer;
  const std::pair attempt(HashMapContent(shard_.map()), buffer.size_bytes());
  if (std::exchange(last_attempt_, attempt) == attempt && buffer.is_archive_refused() &&
      !buffer.is_journal_trimmable()) {
    co_return MakeError(ErrorCode::kNoSpace, "storage refused the archive at epoch={}",
                        shard_.map().epoch());
  }
  CO_ASSIGN_OR_RETURN(const pb::FeedArchiveRun run, co_await WriteRun());
  shard_.runtime.ReachTracePoint("feed.run_written");
  const uint64_t last_record = run.blocks().rbegin()->last_record();
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    transaction.ReleaseFeedRecords(last_record);
    return FeedArchiveIndex(transaction).AddRun(run);
  }));
  shard_.runtime.ReachTracePoint("feed.run_indexed");
  kArchivedRecordCount.Increment(
      static_cast<double>(buffer.CountRecords(run.blocks(0).first_record() - 1, last_record)));
  co_return Status{};
}

Task<Result<pb::FeedArchiveRun>> FeedArchiver::WriteRun() {
  // The stream is never recovered, so its id need not be unique.
  StreamWriter writer(shard_.storage, *this, StreamId{0}, {}, {.spare_count = 0});
  pb::FeedArchiveRun run;
  const auto write_block = [&writer](pb::FeedBlock& block, Bytes compressed) -> Task<> {
    if (const auto write =
            co_await writer.Write(0, 0, std::move(compressed), pb::SPACE_CLASS_FEED_ARCHIVE)) {
      block.mutable_extents()->Add(write->extents.begin(), write->extents.end());
    }
  };
  TaskScope writes;
  for (CompressedBlock& block : co_await CompressRun(shard_.runtime, shard_.feed_buffer)) {
    writes.Spawn(
        write_block(*run.add_blocks() = std::move(block.descriptor), std::move(block.data)));
  }
  co_await writes.Join();
  CO_RETURN_IF_ERROR(writer.status());
  co_return run;
}

Task<Result<std::vector<pb::SegmentGrant>>> FeedArchiver::AllocateSegments(
    uint32_t count, std::vector<NodeId> avoided_nodes) {
  std::vector<pb::SegmentGrant> grants;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    grants.clear();
    for (const ReplicaGroup* group :
         shard_.map().ChooseWritableGroups(shard_.runtime, PoolId::kFeed, count, avoided_nodes)) {
      const SegmentId segment_id = MakeSegmentId(shard_.shard_id, transaction.AllocateId());
      FeedArchiveIndex(transaction).RegisterSegment({segment_id, group->group_id});
      grants.push_back(
          IssueSegmentGrant(shard_.keyring, segment_id, *group, shard_.rpc.instance_id()));
    }
    return {};
  }));
  co_return grants;
}

}  // namespace epochfs
