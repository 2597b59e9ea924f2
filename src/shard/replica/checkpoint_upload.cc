#include "shard/replica/checkpoint_upload.h"

#include "base/metrics.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

// A chunk that one node refuses still takes space on the two others, so it must be much smaller
// than a node's reserve.
constexpr uint64_t kChunkCapacityDivisor = 1024;
constexpr uint64_t kMinChunkSize = 64 * kKiB;
constexpr uint64_t kMaxChunkSize = 2 * kMiB;
// Spreads a checkpoint, because a node with too large a part of it cannot reserve a second copy.
constexpr uint64_t kSegmentCapacityDivisor = 128;
constexpr uint64_t kMaxSegmentSize = 128 * kMiB;

const Counter kUploadedBytes("epochfs_shard_checkpoint_bytes_total",
                             "Checkpoint bytes written to the metadata pool.");

Task<Result<StreamWrite>> UploadChunk(DiskFile& input, const std::string& path,
                                      StreamWriter& stream, uint64_t offset, uint64_t length) {
  CO_ASSIGN_OR_RETURN(Bytes chunk, co_await input.Read(offset, length));
  if (chunk.size() < length)
    co_return MakeError(ErrorCode::kCorrupt, "{} is shorter than {} bytes", path, offset + length);
  co_return co_await stream.Write(offset, /*mtime_ns=*/0, std::move(chunk),
                                  pb::SPACE_CLASS_CHECKPOINT);
}

Task<Status> UploadFile(Runtime& runtime, const std::string& path, StreamWriter& stream,
                        uint64_t chunk_size, pb::Checkpoint::File& file, UploadProgress& progress) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<DiskFile> input,
                      co_await runtime.disk().OpenFile(path, {}));
  ExtentMap extents;
  for (uint64_t offset = 0; offset < file.size(); offset += chunk_size) {
    const uint64_t length = std::min(file.size() - offset, chunk_size);
    CO_ASSIGN_OR_RETURN(const StreamWrite write,
                        co_await progress.steps.MeasureOperation(
                            runtime, UploadChunk(*input, path, stream, offset, length)));
    for (const pb::Extent& extent : write.extents) extents.Insert(extent);
    progress.uploaded_bytes += length;
    kUploadedBytes.Increment(static_cast<double>(length));
  }
  for (pb::Extent& extent : extents.GetExtents()) *file.add_extents() = std::move(extent);
  co_return {};
}

}  // namespace

Task<Result<pb::Checkpoint>> UploadCheckpoint(const ShardWriter& writer, LocalReplica& replica,
                                              const pb::Checkpoint& base, uint64_t capacity_bytes,
                                              UploadProgress& progress) {
  progress.uploaded_bytes = 0;
  CO_ASSIGN_OR_RETURN(
      LocalReplica::Snapshot snapshot,
      co_await progress.steps.MeasureOperation(writer.runtime(), replica.CreateSnapshot()));
  std::map<std::string_view, const pb::Checkpoint::File*> base_files;
  for (const pb::Checkpoint::File& file : base.files()) base_files[file.name()] = &file;

  // Each immutable file has its own segments, which are deleted with it. The others share one.
  std::ranges::partition(snapshot.files, &CheckpointFile::is_immutable);
  ShardSegmentAllocator allocator = writer.MakeAllocator(kCheckpointStreamId);
  StreamWriter stream(
      writer.storage, allocator, kCheckpointStreamId, {},
      {.segment_size = std::min(capacity_bytes / kSegmentCapacityDivisor, kMaxSegmentSize),
       .spare_count = 4});
  const uint64_t chunk_size =
      std::clamp(capacity_bytes / kChunkCapacityDivisor, kMinChunkSize, kMaxChunkSize);
  std::vector<std::string> new_file_names;
  pb::Checkpoint checkpoint;
  checkpoint.set_journal_offset(snapshot.journal_offset);
  for (const auto& [name, size, is_immutable] : snapshot.files) {
    pb::Checkpoint::File& file = *checkpoint.add_files();
    if (is_immutable && base_files.contains(name)) {
      file = *base_files[name];
      continue;
    }
    file.set_name(name);
    file.set_size(size);
    const std::string path = fmt::format("{}/{}", snapshot.directory, name);
    CO_RETURN_IF_ERROR(
        co_await UploadFile(writer.runtime(), path, stream, chunk_size, file, progress));
    if (is_immutable) {
      stream.SealSegment();
      new_file_names.push_back(name);
    }
    writer.runtime().ReachTracePoint("shard.checkpoint_file_uploaded");
  }
  // A damaged local disk must never replace the journal, which is the only other copy.
  CO_RETURN_IF_ERROR(
      co_await replica.database().VerifyCheckpoint(snapshot.directory, new_file_names));
  CO_RETURN_IF_ERROR(co_await replica.RemoveSnapshot());
  co_return checkpoint;
}

}  // namespace epochfs
