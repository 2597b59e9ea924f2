#include "storage/log/container_set.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "runtime/descriptor_budget.h"
#include "runtime/for_each.h"
#include "storage/bad_sectors.h"

namespace epochfs {
namespace {

constexpr size_t kMaxOpenFileCount = 512;
constexpr size_t kZeroBufferSize = 256 * kKiB;
constexpr size_t kZeroBuffersPerWrite = 8;
constexpr size_t kLoadConcurrency = 8;
constexpr size_t kMaxUnreadableBlockCount = 16;
// A file that exceeds container_size by more than this fraction would waste the excess.
constexpr uint64_t kMaxExcessDivisor = 32;

}  // namespace

MutableBytes AllocateZeroedBlocks(size_t size) {
  MutableBytes blocks(size, kDiskBlockSize);
  std::fill_n(blocks.data(), size, 0);
  return blocks;
}

Task<Result<size_t>> ContainerSet::Load(CatalogedFiles catalog) {
  // A row outlives its file until the next checkpoint, so no new file may get its number.
  if (!catalog.empty()) next_file_number_ = catalog.rbegin()->first + 1;
  CO_RETURN_IF_ERROR(co_await runtime_.disk().CreateDirectories(options_.directory));
  CO_ASSIGN_OR_RETURN(const auto names, co_await runtime_.disk().ListDirectory(options_.directory));
  size_t damaged_count = 0;
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      names, kLoadConcurrency, [&](const std::string& name) -> Task<Status> {
        uint64_t file_number = 0;
        if (!absl::SimpleAtoi(name, &file_number)) co_return {};
        next_file_number_ = std::max(next_file_number_, file_number + 1);
        if (const auto file = catalog.find(file_number);
            file != catalog.end() && !containers_.contains(file->second.header.id)) {
          AddSealedContainer(file->second.header, file_number, file->second.size);
          MarkCataloged(file->second.header.id);
          co_return {};
        }
        CO_ASSIGN_OR_RETURN(const bool is_intact, co_await LoadFile(file_number));
        if (!is_intact) ++damaged_count;
        co_return {};
      }));
  co_return damaged_count;
}

size_t ContainerSet::FinishRecovery() {
  is_recovering_ = false;
  return std::exchange(unreadable_blocks_, {}).size();
}

Task<Result<bool>> ContainerSet::LoadFile(uint64_t file_number) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await OpenFile(file_number, /*should_create=*/false));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->GetSize());
  CO_ASSIGN_OR_RETURN(const Bytes block, co_await ReadFile(file_number, 0, kDiskBlockSize));
  runtime_.ReachTracePoint("storage.container_header_read");
  const std::optional<ContainerHeader> header = DecodeContainerHeader(block.view());
  if (!header || containers_.contains(header->id)) {
    AddFreeFile(file_number, size, size, /*is_recyclable=*/false);
    // A crash before a new file's first sync leaves zeros.
    co_return block.view().find_first_not_of('\0') >= kContainerHeaderSize;
  }
  AddSealedContainer(*header, file_number, size);
  co_return true;
}

void ContainerSet::AddSealedContainer(const ContainerHeader& header, uint64_t file_number,
                                      uint64_t size) {
  Container& container = containers_[header.id];
  container = {.header = header,
               .file_number = file_number,
               .allocated_size = size,
               .is_sealed = true,
               .last_write_time = runtime_.GetTime()};
  Extend(container, size);
}

Container& ContainerSet::Create(const ContainerHeader& header, bool should_recycle) {
  Container& container = containers_[header.id];
  container.header = header;
  const auto file = should_recycle ? FindRecyclableFile(header.log) : free_files_.end();
  if (file != free_files_.end()) {
    container.file_number = file->file_number;
    container.allocated_size = file->allocated_size;
    Extend(container, file->size);
    free_bytes_ -= file->size;
    free_files_.erase(file);
    runtime_.ReachTracePoint("storage.container_recycled");
  } else {
    container.file_number = next_file_number_++;
  }
  return container;
}

std::deque<ContainerSet::FreeFile>::iterator ContainerSet::FindRecyclableFile(LogKind log) {
  auto file = std::ranges::find(free_files_, std::optional(log), &FreeFile::reserving_log);
  if (file == free_files_.end()) {
    const auto newest = std::find_if(
        free_files_.rbegin(), free_files_.rend(),
        [&](const FreeFile& candidate) { return !candidate.reserving_log || !RecyclesFiles(log); });
    if (newest == free_files_.rend()) return free_files_.end();
    file = std::prev(newest.base());
  }
  const bool is_recyclable =
      file->release_time != TimePoint::min() &&
      occupied_bytes_ + reserved_bytes_ + file->size <= options_.recycling_limit_bytes;
  return is_recyclable ? file : free_files_.end();
}

bool ContainerSet::ReserveFreeFile(LogKind log, uint64_t size) {
  if (const auto file = FindRecyclableFile(log); file != free_files_.end()) {
    file->reserving_log = log;
    return true;
  }
  if (preparation_.empty())
    preparation_.Spawn(RunFilePreparation(log, std::min(size, container_size())));
  return false;
}

Task<> ContainerSet::RunFilePreparation(LogKind log, uint64_t size) {
  // A write that needs the file's space waits for the mutex, and then removes the file.
  const Semaphore::Permit permit = co_await removal_mutex_.Acquire();
  if (occupied_bytes_ + reserved_bytes_ + free_bytes_ + size > options_.recycling_limit_bytes) {
    co_return;
  }
  const uint64_t file_number = next_file_number_++;
  free_bytes_ += size;
  const Status status = co_await FillWithZeros(file_number, size);
  free_bytes_ -= size;
  AddFreeFile(file_number, size, size,
              /*is_recyclable=*/status.has_value());
  if (status) free_files_.back().reserving_log = log;
  runtime_.ReachTracePoint("storage.file_prepared");
}

Task<Status> ContainerSet::FillWithZeros(uint64_t file_number, uint64_t size) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await OpenFile(file_number, /*should_create=*/true));
  CO_RETURN_IF_ERROR(CheckDiskReserve(*file, size, LogKind::kData));
  const MutableBytes zeros = AllocateZeroedBlocks(kZeroBufferSize);
  for (uint64_t offset = 0; offset < size;) {
    const uint64_t write_offset = offset;
    BytesList data;
    while (offset < size && data.size() < kZeroBuffersPerWrite) {
      offset += data.emplace_back(zeros.Share().Slice(0, size - offset)).size();
    }
    CO_RETURN_IF_ERROR(co_await scheduler_.WriteAndSync(*file, write_offset, std::move(data),
                                                        LogKind::kBackground));
  }
  co_return {};
}

void ContainerSet::Extend(Container& container, uint64_t end_offset) {
  const uint64_t size = std::max(container.size, RoundUpToBlock(end_offset));
  occupied_bytes_ += size - std::exchange(container.size, size);
}

void ContainerSet::Release(ContainerId id) {
  const Container container = containers_.extract(id).mapped();
  occupied_bytes_ -= container.size;
  AddFreeFile(container.file_number, container.size, container.allocated_size,
              !container.is_cataloged &&
                  container.size <= container_size() + (container_size() / kMaxExcessDivisor));
}

void ContainerSet::AddFreeFile(uint64_t file_number, uint64_t size, uint64_t allocated_size,
                               bool is_recyclable) {
  free_bytes_ += size;
  if (is_recyclable) {
    free_files_.push_back({file_number, size, allocated_size, runtime_.GetTime(), std::nullopt});
  } else {
    free_files_.push_front({file_number, size, allocated_size, TimePoint::min(), std::nullopt});
  }
}

Task<Status> ContainerSet::RemoveUnusedFiles(TimePoint time) {
  return RemoveFreeFilesWhile([this, time] { return free_files_.front().release_time < time; });
}

Task<Status> ContainerSet::RemoveFreeFilesWhile(std::function<bool()> predicate) {
  while (true) {
    const Semaphore::Permit permit = co_await removal_mutex_.Acquire();
    if (free_files_.empty() || !predicate()) co_return {};
    const FreeFile file = free_files_.front();
    free_files_.pop_front();
    open_files_.erase(file.file_number);
    CO_RETURN_IF_ERROR(co_await runtime_.disk().RemoveAll(GetPath(file.file_number)));
    open_files_.erase(file.file_number);  // A late read may have opened it again.
    free_bytes_ -= file.size;
  }
}

Task<Status> ContainerSet::WriteAndSync(Container& container, uint64_t offset, BytesList data) {
  const auto exceeds_capacity = [this] {
    return occupied_bytes_ + reserved_bytes_ + free_bytes_ > options_.capacity_bytes;
  };
  if (exceeds_capacity()) CO_RETURN_IF_ERROR(co_await RemoveFreeFilesWhile(exceeds_capacity));
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await OpenFile(container.file_number, /*should_create=*/offset == 0));
  const uint64_t end_offset = offset + GetTotalSize(data);
  if (end_offset > container.allocated_size) {
    CO_RETURN_IF_ERROR(CheckDiskReserve(*file, end_offset - offset, container.header.log));
  }
  CO_RETURN_IF_ERROR(
      co_await scheduler_.WriteAndSync(*file, offset, std::move(data), container.header.log));
  container.allocated_size = std::max(container.allocated_size, end_offset);
  co_return file->CheckPath();
}

Task<Status> ContainerSet::RestoreBlocks(ContainerRange range, Bytes blocks) {
  Container& container = containers_.at(range.container_id);
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await OpenFile(container.file_number, /*should_create=*/false));
  Extend(container, range.end_offset());  // The file may have been truncated.
  co_return co_await file->WriteAndSync(range.offset, BytesList(1, blocks));
}

Status ContainerSet::CheckDiskReserve(DiskFile& file, uint64_t size, LogKind log) const {
  if (log == LogKind::kDeletion) return {};
  ASSIGN_OR_RETURN(const uint64_t free_bytes, file.GetFreeBytes());
  const uint64_t reserve_bytes = options_.disk_reserve_bytes / (HoldsFileData(log) ? 1 : 2);
  if (free_bytes >= reserve_bytes + size) return {};
  return MakeError(ErrorCode::kNoSpace, "the disk of {} has free_bytes={} and reserve_bytes={}",
                   options_.directory, free_bytes, reserve_bytes);
}

Task<Result<Bytes>> ContainerSet::ReadBlocks(ContainerRange range) {
  const auto container = containers_.find(range.container_id);
  if (container == containers_.end()) {
    co_return MakeError(ErrorCode::kCorrupt, "container_id={} has no file", range.container_id);
  }
  runtime_.ReachTracePoint("storage.blocks_read");
  const uint64_t offset = RoundDownToBlock(range.offset);
  co_return co_await ReadFile(container->second.file_number, offset,
                              RoundUpToBlock(range.end_offset()) - offset);
}

Task<Result<Bytes>> ContainerSet::ReadFile(uint64_t file_number, uint64_t offset, size_t length) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await OpenFile(file_number, /*should_create=*/false));
  Result<Bytes> data = co_await file->Read(offset, length);
  if (!is_recovering_ || !HasErrorCode(data, ErrorCode::kIo)) co_return data;
  CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await file->GetSize());
  BytesList blocks;
  for (const uint64_t end_offset = std::min(offset + length, file_size); offset < end_offset;
       offset += kDiskBlockSize) {
    CO_ASSIGN_OR_RETURN(blocks.emplace_back(),
                        co_await ReadBlockOrZeros(*file, file_number, offset));
  }
  co_return Concatenate(blocks);
}

Task<Result<Bytes>> ContainerSet::ReadBlockOrZeros(DiskFile& file, uint64_t file_number,
                                                   uint64_t offset) {
  CO_ASSIGN_OR_RETURN(const std::optional<Bytes> block,
                      co_await ReadBlockUnlessBad(runtime_, options_.directory, file, offset));
  if (block) co_return *block;
  unreadable_blocks_.emplace(file_number, offset);
  if (unreadable_blocks_.size() > kMaxUnreadableBlockCount) {
    co_return MakeError(ErrorCode::kIo,
                        "more than {} blocks in directory={} are unreadable; replace the disk",
                        kMaxUnreadableBlockCount, options_.directory);
  }
  co_return Bytes::FromString(std::string(kDiskBlockSize, '\0'));
}

Task<Status> ContainerSet::Sync(const Container& container) {
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await OpenFile(container.file_number, /*should_create=*/false));
  co_return co_await file->Sync();
}

Task<Result<std::unique_ptr<DiskFile>>> ContainerSet::OpenForCheck(const Container& container) {
  return runtime_.disk().OpenFile(GetPath(container.file_number),
                                  {.is_direct = true, .is_latency_sampled = false});
}

Status ContainerSet::CheckOpenFile(const Container& container) const {
  const auto file = open_files_.find(container.file_number);
  return file == open_files_.end() ? Status() : file->second->CheckPath();
}

Task<Result<std::shared_ptr<DiskFile>>> ContainerSet::OpenFile(uint64_t file_number,
                                                               bool should_create) {
  if (const auto file = open_files_.find(file_number); file != open_files_.end()) {
    co_return file->second;
  }
  CO_ASSIGN_OR_RETURN(
      std::shared_ptr<DiskFile> file,
      co_await runtime_.disk().OpenFile(GetPath(file_number),
                                        {.should_create = should_create, .is_direct = true}));
  while (open_files_.size() >=
         std::min(kMaxOpenFileCount, DescriptorBudget(runtime_).container_count())) {
    const auto evicted_index = static_cast<ptrdiff_t>(runtime_.GetRandom(open_files_.size()));
    open_files_.erase(std::next(open_files_.begin(), evicted_index));
  }
  open_files_[file_number] = file;
  co_return file;
}

std::string ContainerSet::GetPath(uint64_t file_number) const {
  return fmt::format("{}/{:08}", options_.directory, file_number);
}

}  // namespace epochfs
