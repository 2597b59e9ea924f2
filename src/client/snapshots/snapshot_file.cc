#include "client/snapshots/snapshot_file.h"

namespace epochfs {

SnapshotFile::SnapshotFile(Node node, const pb::InodeState& state, uint32_t uid)
    : node_(node),
      size_(state.attributes().size()),
      barrier_epoch_(Epoch{state.barrier_epoch()}),
      uid_(uid) {
  layout_.AddCommittedExtents(state);
}

Task<Result<MappedRange>> SnapshotFile::MapRange(SnapshotNamespace& snapshot, uint64_t offset,
                                                 uint64_t length) {
  if (offset >= size_) co_return MappedRange{.end_offset = offset, .file_size = size_};
  co_await snapshot.instance().context().map_follower.WaitForEpoch(barrier_epoch_);
  if (layout_.committed_extent_count() > FileReader::kMaxOpenFileExtentCount)
    layout_.ClearCommittedExtents();
  const uint64_t end_offset = offset + std::min(length, size_ - offset);
  std::optional<PageQueryLimiter::Permit> permit;
  while (true) {
    const uint64_t unknown_offset = layout_.FindUnknownOffset(offset, end_offset);
    if (unknown_offset == end_offset) break;
    if (!permit) {
      permit.emplace(
          co_await snapshot.instance().sessions().page_queries().AcquirePermit(node_.inode));
      continue;  // Earlier holders of the permit may have fetched the range.
    }
    CO_ASSIGN_OR_RETURN(const pb::InodeState page,
                        co_await snapshot.FetchExtents(node_.inode, unknown_offset));
    layout_.AddCommittedExtents(page);
  }
  co_return MappedRange{.end_offset = end_offset,
                        .file_size = size_,
                        .extents = layout_.FindExtents(offset, end_offset - offset)};
}

Task<Result<BytesList>> SnapshotFile::Read(SnapshotNamespace& snapshot, uint64_t offset,
                                           uint64_t length) {
  CO_ASSIGN_OR_RETURN(const auto range, co_await MapRange(snapshot, offset, length));
  FileReader& reader = snapshot.instance().file_reader();
  auto data = co_await reader.ReadMappedRange(layout_, readahead_, offset, range);
  if (!data) {
    co_return MakeError(
        data.error().code == ErrorCode::kNotFound ? ErrorCode::kStale : ErrorCode::kIo,
        "cannot read inode={} of snapshot_id={} at offset={}: {}", node_.inode, node_.snapshot_id,
        offset, data.error().message);
  }
  reader.RecordRead(uid_, range.end_offset - offset);
  co_return data;
}

}  // namespace epochfs
