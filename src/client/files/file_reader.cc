#include "client/files/file_reader.h"

#include <unistd.h>

#include <algorithm>

#include "base/metrics.h"
#include "client/requests.h"
#include "protocol/limits.h"

namespace epochfs {
namespace {

const Counter kReadBytes("epochfs_client_read_bytes_total", "Bytes of successful reads.");

constexpr uint64_t kMinReadaheadBytes = 128 * kKiB;
constexpr uint64_t kMaxReadaheadBytes = 16 * kMiB;
constexpr uint64_t kMaxExportedReadaheadBytes = 2 * kMiB;
constexpr uint32_t kPageGrowthFactor = 4;

// Returns the first offset from `offset` on that `extents` do not cover.
uint64_t FindHole(const std::vector<pb::Extent>& extents, uint64_t offset) {
  for (const pb::Extent& extent : extents) {
    if (extent.offset() == offset) offset += extent.length();
  }
  return offset;
}

}  // namespace

Task<Result<BytesList>> FileReader::Read(std::shared_ptr<OpenFile> file, uint64_t offset,
                                         uint64_t length) {
  CO_RETURN_IF_ERROR(file->CheckAccessMode(R_OK));
  CachedInode& inode = file->inode();
  std::optional<uint64_t> failed_content_version;
  while (true) {
    CO_ASSIGN_OR_RETURN(const MappedRange range, co_await MapRange(*file, offset, length));
    const uint64_t content_version = inode.attributes.content_version();
    auto data = co_await ReadMappedRange(inode.layout, file->readahead(), offset, range);
    if (data) {
      RecordRead(file->opener().uid(), range.end_offset - offset);
      co_return data;
    }
    if (data.error().code != ErrorCode::kNotFound || failed_content_version == content_version) {
      co_return MakeError(ErrorCode::kIo, "cannot read inode={} at offset={}: {}", inode.id, offset,
                          data.error().message);
    }
    // An overwrite, a truncation or a compaction has deleted a segment during the read.
    failed_content_version = content_version;
    inode.layout.ClearCommittedExtents();
  }
}

Task<Result<BytesList>> FileReader::ReadMappedRange(const FileLayout& layout,
                                                    OpenFile::Readahead& readahead, uint64_t offset,
                                                    const MappedRange& range) {
  ReadAhead(layout, readahead, offset, range);
  return data_cache_.Read(range.extents, offset, range.end_offset, range.file_size);
}

void FileReader::RecordRead(uint32_t uid, uint64_t byte_count) {
  activity_.GetTotals(uid).read_bytes += byte_count;
  kReadBytes.Increment(static_cast<double>(byte_count));
}

Task<Result<uint64_t>> FileReader::Seek(std::shared_ptr<OpenFile> file, uint64_t offset,
                                        int whence) {
  return SeekInRanges(
      [this, file](uint64_t begin_offset, uint64_t length) {
        return MapRange(*file, begin_offset, length);
      },
      offset, whence);
}

Task<Result<uint64_t>> FileReader::SeekInRanges(RangeMapper map_range, uint64_t offset,
                                                int whence) {
  if (whence != SEEK_DATA && whence != SEEK_HOLE) {
    co_return MakeError(ErrorCode::kInvalidArgument, "whence={} is not SEEK_DATA or SEEK_HOLE",
                        whence);
  }
  // Doubling keeps the cost proportional to the distance to the result.
  for (uint64_t length = kMinReadaheadBytes;; length *= 2) {
    CO_ASSIGN_OR_RETURN(const MappedRange range, co_await map_range(offset, length));
    const bool is_at_end = range.end_offset >= range.file_size;
    if (whence == SEEK_DATA && !range.extents.empty()) co_return range.extents.front().offset();
    if (whence == SEEK_HOLE && offset < range.file_size) {
      const uint64_t hole_offset = FindHole(range.extents, offset);
      if (hole_offset < range.end_offset || is_at_end) co_return hole_offset;
    }
    if (is_at_end)
      co_return MakeError(ErrorCode::kNoSuchOffset, "no data at or after offset={}", offset);
  }
}

Task<Result<std::vector<pb::Extent>>> FileReader::ListExtents(std::shared_ptr<OpenFile> file) {
  CO_ASSIGN_OR_RETURN(MappedRange range, co_await MapRange(*file, 0, kMaxFileSize));
  co_return std::move(range.extents);
}

std::optional<ExportedAttributes> FileReader::ExportOpenFile(const OpenFile& file) {
  if (file.inode().writable_open_count > 0) return std::nullopt;
  return namespace_reader_.ExportInode(file.inode());
}

// Doubling keeps the cost proportional to the result.
std::vector<CachedRange> FileReader::ExportCachedRanges(const OpenFile& file, uint64_t offset,
                                                        uint64_t length) {
  const FileLayout& layout = file.inode().layout;
  const uint64_t max_end_offset =
      std::min(offset + kMaxReadaheadBytes, file.inode().GetVisibleAttributes().size());
  // The next read beyond the heap's part continues the readahead, which must not run out before.
  const uint64_t max_heap_bytes = length + kMaxExportedReadaheadBytes;
  std::vector<CachedRange> ranges;
  for (uint64_t heap_bytes = 0; offset < max_end_offset && heap_bytes < max_heap_bytes;) {
    length *= 2;
    const uint64_t end_offset = std::min(offset + length, max_end_offset);
    const uint64_t known_length = layout.FindUnknownOffset(offset, end_offset) - offset;
    if (known_length == 0) break;
    heap_bytes += data_cache_.ExportRanges(layout.FindExtents(offset, known_length),
                                           max_heap_bytes - heap_bytes, ranges);
    if (ranges.empty() || ranges.back().GetEndOffset() != end_offset) break;
    offset = end_offset;
  }
  CHECK(file.inode().is_exported, "the export of inode={} has ended", file.inode().id);
  return ranges;
}

void FileReader::RecordExportedReads(OpenFile& file, uint64_t byte_count, uint64_t end_offset) {
  file.readahead().next_offset = end_offset;
  RecordRead(file.opener().uid(), byte_count);
}

Task<Result<MappedRange>> FileReader::MapRange(const OpenFile& file, uint64_t offset,
                                               uint64_t length) {
  CachedInode& inode = file.inode();
  if (inode.layout.committed_extent_count() > kMaxOpenFileExtentCount)
    inode.layout.ClearCommittedExtents();
  bool should_fetch = !co_await namespace_reader_.TryUseCacheAfterRenewal(inode, Freshness::kExact);
  uint64_t unknown_offset = std::min(offset, kMaxFileSize);
  uint32_t page_size = kMinExtentPageSize;
  std::optional<PageQueryLimiter::Permit> permit;
  while (true) {
    if (should_fetch && !permit) {
      permit.emplace(co_await namespace_reader_.page_queries().AcquirePermit(inode.id));
      // Earlier holders of the permit may have fetched the range.
      should_fetch = !namespace_reader_.TryUseCache(inode, Freshness::kExact);
    }
    if (should_fetch) {
      auto request = MakeUserRequest<pb::GetInodeRequest>(file.opener().uid());
      request.set_extents_offset(unknown_offset);
      request.set_extent_page_size(page_size);
      CO_RETURN_IF_ERROR(co_await namespace_reader_.FetchInode(inode, std::move(request)));
    }
    const uint64_t file_size = inode.GetVisibleAttributes().size();
    if (offset >= file_size) co_return MappedRange{.end_offset = offset, .file_size = file_size};
    const uint64_t end_offset = offset + std::min(length, file_size - offset);
    const uint64_t fetched_offset =
        std::exchange(unknown_offset, inode.layout.FindUnknownOffset(offset, end_offset));
    if (unknown_offset == end_offset) {
      co_return MappedRange{.end_offset = end_offset,
                            .file_size = file_size,
                            .extents = inode.layout.FindExtents(offset, end_offset - offset)};
    }
    // An overwrite has outdated the earlier pages, so the range must fit into fewer of them.
    if (should_fetch && unknown_offset <= fetched_offset)
      page_size = std::min(kPageGrowthFactor * page_size, kMaxExtentPageSize);
    should_fetch = true;
  }
}

void FileReader::ReadAhead(const FileLayout& layout, OpenFile::Readahead& state, uint64_t offset,
                           const MappedRange& range) {
  if (std::exchange(state.next_offset, range.end_offset) != offset) {
    state = {.next_offset = range.end_offset};
    return;
  }
  if (range.end_offset >= range.file_size ||
      range.end_offset + state.window_bytes / 2 < state.end_offset)
    return;
  state.window_bytes = std::min(
      {std::max({4 * state.window_bytes, 4 * (range.end_offset - offset), kMinReadaheadBytes}),
       kMaxReadaheadBytes, data_cache_.readahead_capacity_bytes() / 2});
  // Includes the part of this read that is not loaded yet, so that both share a storage request.
  const uint64_t begin_offset = std::max(offset, state.end_offset);
  const uint64_t end_offset = std::min(range.end_offset + state.window_bytes, range.file_size);
  if (begin_offset >= end_offset) return;
  state.end_offset = layout.FindUnknownOffset(begin_offset, end_offset);
  data_cache_.Prefetch(layout.FindExtents(begin_offset, state.end_offset - begin_offset),
                       range.file_size);
  if (!range.extents.empty() && data_cache_.IsKnownToBeCoded(range.extents.front()))
    data_cache_.PrefetchLocations(layout.FindExtents(state.end_offset, kMaxReadaheadBytes));
}

}  // namespace epochfs
