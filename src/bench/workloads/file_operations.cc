#include "bench/workloads/file_operations.h"

#include <algorithm>

namespace epochfs::bench {
namespace {

constexpr uint64_t kMaxReadSize = kMiB;

}  // namespace

Task<Status> WriteFile(FileSystem& file_system, const std::string& path, FilePlan plan,
                       size_t call_size, bool should_fsync) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, co_await file_system.CreateFile(path));
  for (uint64_t offset = 0; offset < plan.size; offset += call_size) {
    const size_t length = std::min(call_size, plan.size - offset);
    CO_RETURN_IF_ERROR(
        co_await file->Write(offset, GenerateContent(plan.content_seed, offset, length)));
  }
  if (should_fsync) CO_RETURN_IF_ERROR(co_await file->Sync());
  co_return co_await file->Close();
}

Task<Status> VerifyFile(FileSystem& file_system, const std::string& path, FilePlan plan) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                      RequireExistence(co_await file_system.OpenFileForReading(path)));
  uint64_t offset = 0;
  while (offset <= plan.size) {
    // The last read asks for one byte more than is expected, which detects a longer file.
    const size_t length = std::min(kMaxReadSize, plan.size + 1 - offset);
    CO_ASSIGN_OR_RETURN(const BytesList buffers, co_await file->Read(offset, length));
    for (const Bytes& data : buffers) {
      if (const auto wrong_offset = FindContentMismatch(plan.content_seed, offset, data.view())) {
        co_return MakeError(ErrorCode::kCorrupt, "{}: wrong byte at offset={}, expected size={}",
                            path, *wrong_offset, plan.size);
      }
      offset += data.size();
    }
    const size_t read_size = GetTotalSize(buffers);
    if (read_size == 0 || (read_size < length && offset == plan.size)) break;
  }
  if (offset != plan.size) {
    co_return MakeError(ErrorCode::kCorrupt, "{}: read {} bytes, expected {}", path, offset,
                        plan.size);
  }
  co_return co_await file->Close();
}

Status IgnoreErrorCode(Status status, ErrorCode code) {
  return HasErrorCode(status, code) ? Status() : std::move(status);
}

}  // namespace epochfs::bench
