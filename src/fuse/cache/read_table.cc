#include "fuse/cache/read_table.h"

#include <algorithm>

namespace epochfs::fuse {

std::optional<BytesList> ReadTable::FindData(const Read& read, TimePoint time,
                                             absl::FunctionRef<bool(uint64_t size)> may_read) {
  std::optional<RangeList> ranges;
  {
    const std::shared_lock lock(mutex_);
    const auto entry = handles_.find(read.handle);
    if (entry == handles_.end()) return std::nullopt;
    const Handle& handle = entry->second;
    if (handle.open_flags != read.open_flags || time >= handle.expiry ||
        time >= handle.file->state.expiry) {
      return std::nullopt;
    }
    ranges = FindRanges(*handle.file, read);
  }
  if (!ranges || !may_read(ranges->empty() ? 0 : ranges->back().GetEndOffset() - read.offset))
    return std::nullopt;
  BytesList data;
  for (const CachedRange& range : *ranges) {
    std::optional<Bytes> part = range.Read();
    if (!part) return std::nullopt;
    data.push_back(*std::move(part));
  }
  return data;
}

void ReadTable::RecordHit(FileHandle handle, uint64_t offset, uint64_t size) {
  const std::shared_lock lock(mutex_);
  if (const auto entry = handles_.find(handle); entry != handles_.end()) {
    entry->second.byte_count.fetch_add(size, std::memory_order_relaxed);
    entry->second.end_offset.store(offset + size, std::memory_order_relaxed);
  }
}

std::optional<ReadTable::RangeList> ReadTable::FindRanges(const File& file, const Read& read) {
  RangeList ranges;
  const uint64_t end_offset = std::min(read.offset + read.size, file.state.size);
  auto next = file.ranges.upper_bound(read.offset);
  for (uint64_t offset = read.offset; offset < end_offset; offset = next++->first) {
    if (next == file.ranges.end() || next->second.offset > offset || next->second.owner.expired() ||
        ranges.size() == kMaxPartCount) {
      return std::nullopt;
    }
    ranges.push_back(next->second.Clip(offset, end_offset));
  }
  return ranges;
}

bool ReadTable::RecordRead(FileHandle handle, InodeId inode) {
  if (handles_.contains(handle)) return true;
  const std::scoped_lock lock(mutex_);
  File& file = files_[inode];
  file.state.inode = inode;
  ++file.handle_count;
  handles_[handle].file = &file;
  return false;
}

void ReadTable::Publish(const Read& read, const FileState& state, TimePoint time_limit,
                        absl::FunctionRef<std::vector<CachedRange>()> list_ranges) {
  Handle& handle = handles_.at(read.handle);
  File& file = *handle.file;
  const bool is_outdated = file.state.version != state.version || file.state.size != state.size;
  std::vector<CachedRange> ranges;
  if (is_outdated || !FindRanges(file, read)) ranges = list_ranges();
  const std::scoped_lock lock(mutex_);
  if (is_outdated) ClearRanges(file);
  if (range_count_ + ranges.size() > kMaxRangeCount) {
    for (auto& [inode, other_file] : files_) ClearRanges(other_file);
  }
  for (CachedRange& range : ranges) AddRange(file, std::move(range));
  file.state = state;
  handle.open_flags = read.open_flags;
  handle.expiry = time_limit;
  may_have_enabled_handle_ = true;
}

void ReadTable::AddRange(File& file, CachedRange range) {
  const uint64_t end_offset = range.GetEndOffset();
  range_count_ -= file.ranges.size();
  while (true) {
    const auto next = file.ranges.upper_bound(range.offset);
    if (next == file.ranges.end() || next->second.offset >= end_offset) break;
    const CachedRange old_range = std::move(file.ranges.extract(next).mapped());
    if (old_range.offset < range.offset)
      file.ranges.emplace(range.offset, old_range.Clip(0, range.offset));
    if (const uint64_t old_end_offset = old_range.GetEndOffset(); old_end_offset > end_offset)
      file.ranges.emplace(old_end_offset, old_range.Clip(end_offset, old_end_offset));
  }
  file.ranges.emplace(end_offset, std::move(range));
  range_count_ += file.ranges.size();
}

void ReadTable::ClearRanges(File& file) {
  range_count_ -= file.ranges.size();
  file.ranges.clear();
}

void ReadTable::Suspend(InodeId inode) {
  const auto file = files_.find(inode);
  if (file == files_.end() || file->second.state.expiry == TimePoint()) return;
  const std::scoped_lock lock(mutex_);
  file->second.state.expiry = {};
}

void ReadTable::SuspendAll() {
  if (!std::exchange(may_have_enabled_handle_, false)) return;
  const std::scoped_lock lock(mutex_);
  for (auto& [id, handle] : handles_) handle.expiry = {};
}

ReadTable::Usage ReadTable::DisableHandle(FileHandle handle) {
  const auto entry = handles_.find(handle);
  if (entry == handles_.end()) return {};
  const std::scoped_lock lock(mutex_);
  entry->second.expiry = {};
  return {.byte_count = entry->second.byte_count.exchange(0),
          .end_offset = entry->second.end_offset};
}

void ReadTable::RemoveHandle(FileHandle handle) {
  const auto entry = handles_.find(handle);
  if (entry == handles_.end()) return;
  File& file = *entry->second.file;
  const std::scoped_lock lock(mutex_);
  handles_.erase(entry);
  if (--file.handle_count > 0) return;
  ClearRanges(file);
  files_.erase(InodeId{file.state.inode});
}

}  // namespace epochfs::fuse
