#include "support/simulation/simulated_file.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr size_t kSectorSize = 512;
constexpr std::array<char, kDiskBlockSize> kZeroBlock{};

}  // namespace

SimulatedFile::SimulatedFile(std::string_view durable_content) {
  Write(0, durable_content);
  FinishSync(BeginSync());
}

std::string SimulatedFile::Read(uint64_t offset, uint64_t length) const {
  if (offset >= size_) return {};
  std::string content(std::min(length, size_ - offset), '\0');
  const uint64_t end_offset = offset + content.size();
  for (auto entry = blocks_.lower_bound(offset / kDiskBlockSize); entry != blocks_.end(); ++entry) {
    const uint64_t block_start = entry->first * kDiskBlockSize;
    if (block_start >= end_offset) break;
    if (!entry->second.data) continue;
    const uint64_t begin = std::max(offset, block_start);
    const uint64_t end = std::min(end_offset, block_start + kDiskBlockSize);
    std::copy_n(&(*entry->second.data)[begin - block_start], end - begin, &content[begin - offset]);
  }
  return content;
}

void SimulatedFile::Write(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const size_t block_offset = offset % kDiskBlockSize;
    const std::string_view part = data.substr(0, kDiskBlockSize - block_offset);
    WriteBlock(offset / kDiskBlockSize, block_offset, part);
    data.remove_prefix(part.size());
    offset += part.size();
    size_ = std::max(size_, offset);
  }
}

SimulatedFile::Block SimulatedFile::GetBlock(uint64_t index) const {
  const auto entry = blocks_.find(index);
  return entry != blocks_.end() ? entry->second : Block{};
}

void SimulatedFile::WriteBlock(uint64_t index, size_t block_offset, std::string_view data) {
  const Block old_block = GetBlock(index);
  const auto& old_data = old_block.data ? *old_block.data : kZeroBlock;
  if (data == std::string_view(&old_data[block_offset], data.size())) return;
  auto new_data = std::make_shared<std::array<char, kDiskBlockSize>>(old_data);
  std::ranges::copy(data, &(*new_data)[block_offset]);
  if (*new_data == kZeroBlock) new_data = nullptr;
  blocks_[index] = {.data = std::move(new_data), .version = old_block.version + 1};
  undo_blocks_.try_emplace(index, old_block);
}

SimulatedFile::SyncPoint SimulatedFile::BeginSync(uint64_t begin_offset,
                                                  uint64_t end_offset) const {
  SyncPoint sync_point{.size = std::min(size_, end_offset)};
  for (auto entry = undo_blocks_.lower_bound(begin_offset / kDiskBlockSize);
       entry != undo_blocks_.end() && entry->first * kDiskBlockSize < end_offset; ++entry) {
    sync_point.blocks.emplace_back(entry->first, GetBlock(entry->first));
  }
  return sync_point;
}

void SimulatedFile::FinishSync(const SyncPoint& sync_point) {
  durable_size_ = std::max(durable_size_, sync_point.size);
  for (const auto& [index, block] : sync_point.blocks) {
    const auto undo = undo_blocks_.find(index);
    if (undo == undo_blocks_.end()) continue;
    if (block.version == GetBlock(index).version) {
      undo_blocks_.erase(undo);
    } else if (block.version > undo->second.version) {
      undo->second = block;
    }
  }
}

void SimulatedFile::LoseUnsyncedWrites(RandomSource& random) {
  if (undo_blocks_.empty() && size_ == durable_size_) return;
  // Varies from losing everything to tearing a single sector.
  const double loss_probability = std::array{1.0, 0.5, 0.1, 0.0}[random.DrawInteger(4)];
  const size_t unit_size = random.DrawBoolean(0.25) ? kSectorSize : kDiskBlockSize;
  for (const auto& [index, block] : std::exchange(undo_blocks_, {})) {
    const auto& durable_data = block.data ? *block.data : kZeroBlock;
    for (size_t offset = 0; offset < kDiskBlockSize; offset += unit_size) {
      if (random.DrawBoolean(loss_probability)) {
        WriteBlock(index, offset, {&durable_data[offset], unit_size});
      }
    }
  }
  if (random.DrawBoolean(loss_probability)) {
    Write(durable_size_, std::string(size_ - durable_size_, '\0'));
    size_ = durable_size_;
  }
  FinishSync(BeginSync());
}

void SimulatedFile::CorruptByte(uint64_t offset) {
  CHECK(offset < size_, "offset={} size={}", offset, size_);
  Write(offset, std::string(1, static_cast<char>(~Read(offset, 1).front())));
  FinishSync(BeginSync(offset, offset + 1));
}

bool SimulatedFile::IsReadable(uint64_t offset, uint64_t length) const {
  const auto unreadable_offset = unreadable_offsets_.lower_bound(offset);
  return unreadable_offset == unreadable_offsets_.end() || *unreadable_offset - offset >= length;
}

std::vector<uint64_t> SimulatedFile::ListDataBlocks() const {
  std::vector<uint64_t> offsets;
  for (const auto& [index, block] : blocks_) {
    if (block.data) offsets.push_back(index * kDiskBlockSize);
  }
  return offsets;
}

}  // namespace epochfs
