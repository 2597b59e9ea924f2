#include "storage/log/commit_copies.h"

#include <algorithm>

#include "storage/bad_sectors.h"

namespace epochfs {
namespace {

static_assert(ToInteger(LogKind::kJournal) == 0 && ToInteger(LogKind::kData) == 1);

constexpr size_t GetCopyHeaderSize(size_t size) {
  return GetEntryHeaderSize(/*metadata_size=*/0, size);
}

}  // namespace

Task<Result<std::vector<CommitCopy>>> CommitCopies::Load(SyncedEntryCounts& synced_counts) {
  std::vector<CommitCopy> copies;
  const auto file = co_await runtime_.disk().OpenFile(GetPath(), {.is_direct = true});
  if (HasErrorCode(file, ErrorCode::kNotFound)) co_return copies;
  if (!file) co_return std::unexpected(file.error());
  for (uint32_t offset = 0; offset < kFileSize; offset += kSlotSize) {
    CO_ASSIGN_OR_RETURN(const Bytes slot, co_await ReadSlot(**file, offset));
    const std::optional<EntryHeader> header = DecodeEntryHeader(slot.view(), offset);
    if (!header) continue;
    const ContainerId id{header->fields.object_id};
    synced_counts[id] = std::max(synced_counts[id], header->fields.synced_entry_count);
    const Bytes data = slot.Slice(header->size(), header->fields.payload_size);
    if (data.size() == header->fields.payload_size &&
        ComputeBlockChecksums(data.view()) == header->checksums) {
      copies.emplace_back(id, header->fields.segment_offset, data);
    }
  }
  co_return copies;
}

Task<Result<Bytes>> CommitCopies::ReadSlot(DiskFile& file, uint32_t offset) {
  BytesList blocks;
  size_t entry_size = kDiskBlockSize;
  for (size_t position = 0; position < entry_size; position += kDiskBlockSize) {
    CO_ASSIGN_OR_RETURN(const std::optional<Bytes> block,
                        co_await ReadBlockUnlessBad(runtime_, directory_, file, offset + position));
    if (!block) break;
    blocks.push_back(*block);
    if (position > 0) continue;
    if (const auto header = DecodeEntryHeader(block->view(), offset))
      entry_size = std::min(header->size() + header->fields.payload_size, kSlotSize);
  }
  co_return Concatenate(blocks);
}

Task<Status> CommitCopies::Enable() {
  if (file_) co_return {};
  CO_ASSIGN_OR_RETURN(auto file, co_await runtime_.disk().OpenFile(
                                     GetPath(), {.should_create = true, .is_direct = true}));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->GetSize());
  // A copy is then an overwrite, which needs no space and no commit of the file system's journal.
  if (const uint64_t offset = RoundDownToBlock(size); offset < kFileSize) {
    CO_RETURN_IF_ERROR(co_await file->WriteAndSync(
        offset, BytesList(1, AllocateZeroedBlocks(kFileSize - offset).Share())));
  }
  file_ = std::move(file);
  co_return {};
}

bool CommitCopies::Accepts(LogKind log, size_t size) const {
  return file_ && IsLatencyCritical(log) && GetCopyHeaderSize(size) + size <= kSlotSize;
}

Task<Status> CommitCopies::WriteCopy(const ContainerHeader& container, uint32_t offset,
                                     uint32_t synced_entry_count, const BytesList& pages,
                                     size_t size) {
  const size_t log_index = ToInteger(container.log);
  const uint32_t slot_offset =
      ((log_index * kSlotsPerLog) + (copy_counts_[log_index]++ % kSlotsPerLog)) * kSlotSize;
  const size_t header_size = GetCopyHeaderSize(size);
  const MutableBytes blocks = AllocateZeroedBlocks(RoundUpToBlock(header_size + size));
  char* const data = blocks.data() + header_size;
  size_t copied_size = 0;
  for (const Bytes& page : pages)
    copied_size += page.view().copy(data + copied_size, size - copied_size);
  const EntryFields fields{.synced_entry_count = synced_entry_count,
                           .type = EntryType::kCommitCopy,
                           .object_id = ToInteger(container.id),
                           .segment_offset = offset,
                           .payload_size = static_cast<uint32_t>(size)};
  EncodeEntryHeader({.fields = fields, .checksums = ComputeBlockChecksums({data, size})},
                    slot_offset,
                    std::span(blocks.data(), blocks.size()).first<kMaxEntryHeaderSize>());
  return file_->WriteAndSync(slot_offset, BytesList(1, blocks.Share()));
}

Task<Result<bool>> RestoreCommit(ContainerSet& containers, const CommitCopy& copy) {
  const ContainerRange range(copy.container_id, copy.offset, copy.data.size());
  CO_ASSIGN_OR_RETURN(const Bytes stored, co_await containers.ReadBlocks(range));
  if (stored.view().starts_with(copy.data.view())) co_return false;
  const MutableBytes blocks = AllocateZeroedBlocks(RoundUpToBlock(copy.data.size()));
  copy.data.view().copy(blocks.data(), blocks.size());
  CO_RETURN_IF_ERROR(co_await containers.RestoreBlocks(range, blocks.Share()));
  co_return true;
}

}  // namespace epochfs
