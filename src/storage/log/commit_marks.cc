#include "storage/log/commit_marks.h"

#include <algorithm>

#include "storage/bad_sectors.h"
#include "storage/log/container_set.h"

namespace epochfs {
namespace {

constexpr size_t kFileSize = kLogCount * CommitMarks::kSlotsPerLog * kDiskBlockSize;

}  // namespace

Task<Result<SyncedEntryCounts>> CommitMarks::Load() {
  CO_ASSIGN_OR_RETURN(
      file_, co_await runtime_.disk().OpenFile(directory_ + "/commit-marks",
                                               {.should_create = true, .is_direct = true}));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file_->GetSize());
  SyncedEntryCounts counts;
  uint32_t offset = 0;
  for (; offset + kDiskBlockSize <= std::min(size, kFileSize); offset += kDiskBlockSize) {
    CO_ASSIGN_OR_RETURN(const std::optional<Bytes> block,
                        co_await ReadBlockUnlessBad(runtime_, directory_, *file_, offset));
    const auto mark = block ? DecodeEntryHeader(block->view(), offset) : std::nullopt;
    if (!mark) continue;
    uint32_t& count = counts[ContainerId{mark->fields.object_id}];
    count = std::max(count, mark->fields.synced_entry_count);
  }
  // A mark is then an overwrite, which needs no space and no commit of the file system's journal.
  if (offset < kFileSize) {
    CO_RETURN_IF_ERROR(co_await file_->WriteAndSync(
        offset, BytesList(1, AllocateZeroedBlocks(kFileSize - offset).Share())));
  }
  co_return counts;
}

Task<Status> CommitMarks::WriteMark(const ContainerHeader& container, uint32_t entry_count,
                                    uint64_t commit_index) {
  return WriteSlot(container.log, commit_index, container.id, entry_count);
}

// The deletion log has no records, so it does not use its slots.
Task<Status> CommitMarks::WriteFinalMark(ContainerId container_id, uint32_t entry_count) {
  return WriteSlot(LogKind::kDeletion, final_mark_count_++, container_id, entry_count);
}

Task<Status> CommitMarks::WriteSlot(LogKind log, uint64_t sequence_number, ContainerId container_id,
                                    uint32_t entry_count) {
  const uint32_t offset =
      ((ToInteger(log) * kSlotsPerLog) + (sequence_number % kSlotsPerLog)) * kDiskBlockSize;
  const MutableBytes block = AllocateZeroedBlocks(kDiskBlockSize);
  const EntryFields fields{.synced_entry_count = entry_count,
                           .type = EntryType::kMarker,
                           .object_id = ToInteger(container_id)};
  EncodeEntryHeader({.fields = fields}, offset,
                    std::span(block.data(), block.size()).first<kMaxEntryHeaderSize>());
  return file_->WriteAndSync(offset, BytesList(1, block.Share()));
}

}  // namespace epochfs
