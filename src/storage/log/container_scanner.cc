#include "storage/log/container_scanner.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr size_t kMinWindowSize = 2 * kDiskBlockSize;
constexpr size_t kMaxWindowSize = 512 * kKiB;
// Reading through a shorter payload costs less than another disk request.
constexpr size_t kMinSkipSize = 64 * kKiB;

}  // namespace

Task<Result<std::optional<ScannedEntry>>> ContainerScanner::ReadNextEntry() {
  const std::string_view nonce(reinterpret_cast<const char*>(&header_.nonce),
                               sizeof(header_.nonce));
  while (!has_seen_seal_) {
    if (!is_window_at_end_ && offset_ + kMaxEntryHeaderSize > window_offset_ + window_.size()) {
      CO_RETURN_IF_ERROR(co_await AdvanceWindow());
    }
    if (offset_ + sizeof(EntryFields) > window_offset_ + window_.size()) break;
    const std::string_view data = window_.view().substr(offset_ - window_offset_);
    if (const size_t distance = data.find(nonce); distance != 0) {
      offset_ += std::min(distance, data.size() - nonce.size());
      continue;
    }
    const std::optional<EntryHeader> header = DecodeEntryHeader(data, offset_);
    if (!header) {
      ++offset_;
      continue;
    }
    const ScannedEntry entry{header_.id, static_cast<uint32_t>(offset_), header->fields};
    offset_ += header->size() + header->fields.payload_size;
    has_seen_seal_ = header->fields.type == EntryType::kSeal;
    co_return entry;
  }
  co_return std::nullopt;
}

Task<Status> ContainerScanner::AdvanceWindow() {
  const bool is_sequential = offset_ < window_offset_ + window_.size() + kMinSkipSize;
  const size_t size =
      std::clamp(is_sequential ? 2 * window_.size() : 0, kMinWindowSize, kMaxWindowSize);
  window_offset_ = RoundDownToBlock(offset_);
  CO_ASSIGN_OR_RETURN(
      window_, co_await containers_.ReadBlocks(ContainerRange(header_.id, window_offset_, size)));
  is_window_at_end_ = window_.size() < size;
  co_return {};
}

}  // namespace epochfs
