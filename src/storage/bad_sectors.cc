#include "storage/bad_sectors.h"

#include <algorithm>

#include "base/log.h"

namespace epochfs {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = 250ms;

}  // namespace

Task<Status> CheckDeviceIsReadable(Runtime& runtime, std::string directory) {
  const std::string path =
      fmt::format("{}/read-probe-{}", directory, runtime.GetRandom(UINT64_MAX));
  CO_ASSIGN_OR_RETURN(const auto file, co_await runtime.disk().OpenFile(
                                           path, {.should_create = true, .is_direct = true}));
  CO_RETURN_IF_ERROR(co_await runtime.disk().RemoveAll(path));
  const MutableBytes block(kDiskBlockSize, kDiskBlockSize);
  std::fill_n(block.data(), block.size(), 1);
  CO_RETURN_IF_ERROR(co_await file->WriteAndSync(0, {block.Share()}));
  CO_RETURN_IF_ERROR(co_await file->Read(0, kDiskBlockSize));
  co_return {};
}

Task<Result<std::optional<Bytes>>> ReadBlockUnlessBad(Runtime& runtime, std::string directory,
                                                      DiskFile& file, uint64_t offset) {
  Result<Bytes> data = co_await file.Read(offset, kDiskBlockSize);
  for (int attempt_count = 1; HasErrorCode(data, ErrorCode::kIo); ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) {
      LOG(kError, "skipping a bad sector: {}", data.error().message);
      co_return std::nullopt;
    }
    co_await runtime.Sleep(kRetryDelay);
    CO_RETURN_IF_ERROR(co_await CheckDeviceIsReadable(runtime, directory));
    data = co_await file.Read(offset, kDiskBlockSize);
  }
  CO_RETURN_IF_ERROR(data);
  co_return *std::move(data);
}

}  // namespace epochfs
