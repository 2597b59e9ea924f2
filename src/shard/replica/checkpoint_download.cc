#include "shard/replica/checkpoint_download.h"

#include "runtime/for_each.h"
#include "shard/journal/journal_reader.h"

namespace epochfs {
namespace {

constexpr size_t kConcurrentFileCount = 8;

}  // namespace

Task<Status> CheckpointDownload::Download(const pb::Checkpoint& checkpoint) {
  journal_offset_.reset();
  CO_RETURN_IF_ERROR(co_await disk_.CreateDirectories(directory_));
  CO_RETURN_IF_ERROR(co_await RemoveObsoleteFiles(checkpoint));
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      checkpoint.files(), kConcurrentFileCount,
      [this](const pb::Checkpoint::File& file) { return DownloadFile(file); }));
  journal_offset_ = checkpoint.journal_offset();
  co_return {};
}

Task<Status> CheckpointDownload::MoveTo(std::string path) {
  Reset();
  return disk_.Rename(directory_, std::move(path));
}

void CheckpointDownload::Reset() {
  journal_offset_.reset();
  complete_files_.clear();
}

Task<Status> CheckpointDownload::RemoveObsoleteFiles(const pb::Checkpoint& checkpoint) {
  FileDescriptions previous_files = std::exchange(complete_files_, {});
  for (const pb::Checkpoint::File& file : checkpoint.files()) {
    auto entry = previous_files.extract(file.name());
    if (entry && entry.mapped() == file.SerializeAsString()) {
      complete_files_.insert(std::move(entry));
    }
  }
  CO_ASSIGN_OR_RETURN(const auto names, co_await disk_.ListDirectory(directory_));
  for (const std::string& name : names) {
    if (complete_files_.contains(name)) continue;
    CO_RETURN_IF_ERROR(co_await disk_.RemoveAll(fmt::format("{}/{}", directory_, name)));
  }
  co_return {};
}

Task<Status> CheckpointDownload::DownloadFile(const pb::Checkpoint::File& file) {
  if (complete_files_.contains(file.name())) co_return {};
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<DiskFile> output,
                      co_await disk_.OpenFile(fmt::format("{}/{}", directory_, file.name()),
                                              {.should_create = true}));
  for (uint64_t offset = 0; offset < file.size();) {
    CO_ASSIGN_OR_RETURN(const Bytes chunk,
                        co_await ReadImageChunk(storage_, file.extents(), offset, file.size()));
    CO_RETURN_IF_ERROR(co_await output->WriteAndSync(offset, BytesList(1, chunk)));
    offset += chunk.size();
    downloaded_bytes_ += chunk.size();
  }
  complete_files_[file.name()] = file.SerializeAsString();
  storage_.runtime().ReachTracePoint("shard.checkpoint_file_downloaded");
  co_return {};
}

}  // namespace epochfs
