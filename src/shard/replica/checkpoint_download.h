#pragma once

#include <map>

#include "proto/journal.pb.h"
#include "runtime/disk.h"
#include "stream/storage_client.h"

namespace epochfs {

// Copies a checkpoint into a local directory. The writer may replace the checkpoint meanwhile, so
// each call keeps the files of earlier calls that the newer checkpoint shares.
class CheckpointDownload {
 public:
  CheckpointDownload(StorageClient& storage, std::string directory)
      : storage_(storage), disk_(storage.runtime().disk()), directory_(std::move(directory)) {}

  // Fails with an error of the local disk, or with kUnavailable if a file cannot be read.
  Task<Status> Download(const pb::Checkpoint& checkpoint);
  // Renames the complete download to `path`.
  Task<Status> MoveTo(std::string path);
  // Call it if the directory is removed.
  void Reset();

  // The offset of the checkpoint that the directory holds completely, if any.
  std::optional<uint64_t> journal_offset() const { return journal_offset_; }
  // Counts the bytes of all calls.
  uint64_t downloaded_bytes() const { return downloaded_bytes_; }

 private:
  using FileDescriptions = std::map<std::string, std::string>;  // Serialized, by file name.

  Task<Status> RemoveObsoleteFiles(const pb::Checkpoint& checkpoint);
  Task<Status> DownloadFile(const pb::Checkpoint::File& file);

  StorageClient& storage_;
  Disk& disk_;
  std::string directory_;
  FileDescriptions complete_files_;
  std::optional<uint64_t> journal_offset_;
  uint64_t downloaded_bytes_ = 0;
};

}  // namespace epochfs
