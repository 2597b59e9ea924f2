#pragma once

#include <memory>
#include <vector>

#include "client/cache/data_cache.h"
#include "client/files/open_file.h"
#include "client/namespace/namespace_reader.h"

namespace epochfs {

// The read path of one instance. Client has the contracts.
class FileReader {
 public:
  using RangeMapper = std::function<Task<Result<MappedRange>>(uint64_t offset, uint64_t length)>;

  static constexpr size_t kMaxOpenFileExtentCount = 256 * kKiB;

  FileReader(StorageClient& storage, NamespaceReader& namespace_reader, ActivityCounters& activity,
             uint64_t cache_bytes)
      : namespace_reader_(namespace_reader),
        activity_(activity),
        data_cache_(storage, cache_bytes) {}

  Task<Result<BytesList>> Read(std::shared_ptr<OpenFile> file, uint64_t offset, uint64_t length);
  Task<Result<uint64_t>> Seek(std::shared_ptr<OpenFile> file, uint64_t offset, int whence);
  Task<Result<std::vector<pb::Extent>>> ListExtents(std::shared_ptr<OpenFile> file);
  std::optional<ExportedAttributes> ExportOpenFile(const OpenFile& file);
  std::vector<CachedRange> ExportCachedRanges(const OpenFile& file, uint64_t offset,
                                              uint64_t length);
  void RecordExportedReads(OpenFile& file, uint64_t byte_count, uint64_t end_offset);
  Task<Result<MappedRange>> MapRange(const OpenFile& file, uint64_t offset, uint64_t length);

  // The steps that the files of snapshots share. ReadMappedRange fails like DataCache::Read.
  Task<Result<BytesList>> ReadMappedRange(const FileLayout& layout, OpenFile::Readahead& readahead,
                                          uint64_t offset, const MappedRange& range);
  void RecordRead(uint32_t uid, uint64_t byte_count);
  static Task<Result<uint64_t>> SeekInRanges(RangeMapper map_range, uint64_t offset, int whence);

 private:
  void ReadAhead(const FileLayout& layout, OpenFile::Readahead& state, uint64_t offset,
                 const MappedRange& range);

  NamespaceReader& namespace_reader_;
  ActivityCounters& activity_;
  DataCache data_cache_;
};

}  // namespace epochfs
