#include "fuse/pages/loss_reporter.h"

#include "fuse/caller/credential_cache.h"

namespace epochfs::fuse {
namespace {

// The page grant ends 8 s after the first failure, so the reads get only a part of that time.
constexpr Duration kReadDuration = 3s;
constexpr Duration kMinReadPause = 5s;
// Any data equals the old content in some bytes.
constexpr size_t kMinUnchangedLength = 64;

void AddChangedRanges(uint64_t offset, std::string_view data, std::string_view stored_data,
                      std::vector<LostRange>& ranges) {
  std::optional<LostRange> range;
  const auto add_bytes = [&](uint64_t begin_offset, uint64_t end_offset) {
    if (range && begin_offset < range->end_offset + kMinUnchangedLength) {
      range->end_offset = end_offset;
      return;
    }
    if (range) ranges.push_back(*range);
    range = {begin_offset, end_offset};
  };
  for (size_t index = 0; index < stored_data.size(); ++index) {
    if (data[index] != stored_data[index]) add_bytes(offset + index, offset + index + 1);
  }
  if (stored_data.size() < data.size())
    add_bytes(offset + stored_data.size(), offset + data.size());
  if (range) ranges.push_back(*range);
}

}  // namespace

Task<> LossReporter::ReportLostStores(FileHandle handle, uint64_t offset, Bytes data) {
  {
    const Semaphore::Permit permit = co_await read_permits_.Acquire();
    const Bytes stored_data = co_await ReadStoredBytes(handle, offset, data.size());
    AddChangedRanges(offset, data.view(), stored_data.view(), unsent_ranges_);
    if (unsent_ranges_.size() > size_t{4} * kMaxLostRangeCount) JoinLostRanges(unsent_ranges_);
  }
  const uint64_t earlier_request_count = request_count_;
  const Semaphore::Permit permit = co_await request_mutex_.Acquire();
  if (request_count_ != earlier_request_count || unsent_ranges_.empty()) co_return;
  ++request_count_;
  JoinLostRanges(unsent_ranges_);
  const pb::AttributeChanges changes = EncodeLostRanges(std::exchange(unsent_ranges_, {}));
  std::ignore = co_await client_.SetAttributes(GetRootCredentials(), inode_, changes, handle);
}

Task<Bytes> LossReporter::ReadStoredBytes(FileHandle handle, uint64_t offset, uint64_t length) {
  const TimePoint now = runtime_.GetTime();
  if (now > read_deadline_ + kMinReadPause) read_deadline_ = now + kReadDuration;
  if (now >= read_deadline_) co_return Bytes();
  const std::optional<Result<BytesList>> data =
      co_await runtime_.RunWithTimeout(client_.Read(handle, offset, length), read_deadline_ - now);
  co_return data && *data ? Concatenate(**data) : Bytes();
}

}  // namespace epochfs::fuse
