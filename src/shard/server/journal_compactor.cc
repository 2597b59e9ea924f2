#include "shard/server/journal_compactor.h"

#include "shard/journal/journal_reader.h"
#include "shard/replica/update_coalescing.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

constexpr uint64_t kMaxChunkSize = 4 * kMiB;
constexpr uint64_t kMaxInputSize = 256 * kMiB;  // Bounds the memory of a compaction.
constexpr size_t kMaxNewExtentCount = 256;  // Each checkpoint attempt can add one to the manifest.

}  // namespace

JournalCompactor::JournalCompactor(const ShardWriter& writer, JournalManifest& manifest,
                                   SpaceBudget& space, StandbyTracker& standby)
    : writer_(writer),
      manifest_(manifest),
      space_(space),
      standby_(standby),
      begin_offset_(manifest.checkpoint().journal_offset()),
      end_offset_(manifest.end_offset()),
      end_sequence_(manifest.last_sequence()),
      journal_bytes_(space.GetJournalBytes(end_offset_)),
      extent_count_(manifest.extent_count()) {}

bool JournalCompactor::IsDue() {
  // Waiting for the size of the last batch keeps the rewritten bytes proportional to the new ones.
  return space_.GetJournalBytes(manifest_.end_offset()) >=
             journal_bytes_ + std::max(GetChunkSize(), batch_size_) ||
         manifest_.extent_count() >= extent_count_ + kMaxNewExtentCount;
}

Task<> JournalCompactor::CompactJournal() {
  const uint64_t previous_end_offset = std::exchange(end_offset_, manifest_.end_offset());
  const uint64_t previous_sequence = std::exchange(end_sequence_, manifest_.last_sequence());
  Result<pb::CompactedRange> range = co_await WriteRange();
  batch_size_ = range ? range->batch_size() : 0;
  if (range) {
    writer_.runtime().ReachTracePoint("shard.compacted_range_written");
    co_await standby_.WaitForStandby(end_offset_);  // Inside the range, it must restore the shard.
    manifest_.AddCompactedRange(*std::move(range));
    space_.HandleCompaction(end_sequence_ - previous_sequence);
  } else {
    LOG(kWarning, "shard={} cannot compact its journal from offset={}: {}", writer_.shard_id,
        begin_offset_, range.error().message);
    begin_offset_ = previous_end_offset;  // A shorter range needs less space and memory.
  }
  journal_bytes_ = space_.GetJournalBytes(manifest_.end_offset());
  extent_count_ = manifest_.extent_count();
  co_await manifest_.Commit(manifest_.checkpoint(), manifest_.begin_offset());
  space_.HandleManifestCommit();
}

uint64_t JournalCompactor::GetChunkSize() {
  return std::min(space_.GetJournalQuota() / 2, kMaxChunkSize);
}

Task<Result<pb::CompactedRange>> JournalCompactor::WriteRange() {
  const uint64_t input_size =
      end_offset_ - begin_offset_ - manifest_.GetCompactionSavings(begin_offset_);
  if (input_size > kMaxInputSize) {
    co_return MakeError(ErrorCode::kTooLarge, "input_size={} exceeds {}", input_size,
                        kMaxInputSize);
  }
  pb::JournalPosition position;
  position.set_journal_id(manifest_.journal_id());
  position.set_offset(begin_offset_);
  const pb::ShardImage image = manifest_.BuildImage(position);
  std::vector<Bytes> batches;
  for (uint64_t offset = begin_offset_; offset < end_offset_;) {
    CO_ASSIGN_OR_RETURN(offset,
                        co_await ReadJournalBatches(writer_.storage, image, offset, batches));
  }
  CO_ASSIGN_OR_RETURN(const Bytes batch,
                      co_await CoalesceBatches(writer_.runtime(), std::move(batches)));

  ShardSegmentAllocator allocator = writer_.MakeAllocator(kCheckpointStreamId);
  StreamWriter stream(writer_.storage, allocator, kCheckpointStreamId, {});
  ExtentMap extents;
  const uint64_t chunk_size = GetChunkSize();
  for (uint64_t offset = 0; offset < batch.size(); offset += chunk_size) {
    Bytes chunk = batch.Slice(offset, std::min(batch.size() - offset, chunk_size));
    CO_ASSIGN_OR_RETURN(
        const StreamWrite write,
        co_await stream.Write(offset, /*mtime_ns=*/0, std::move(chunk), pb::SPACE_CLASS_JOURNAL));
    for (const pb::Extent& extent : write.extents) extents.Insert(extent);
  }
  pb::CompactedRange range;
  range.set_begin_offset(begin_offset_);
  range.set_end_offset(end_offset_);
  range.set_batch_size(batch.size());
  for (pb::Extent& extent : extents.GetExtents()) *range.add_extents() = std::move(extent);
  co_return range;
}

}  // namespace epochfs
