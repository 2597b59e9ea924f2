#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "storage/log/entry_format.h"
#include "storage/log/write_scheduler.h"

namespace epochfs {

constexpr uint64_t RoundDownToBlock(uint64_t offset) { return offset - (offset % kDiskBlockSize); }
constexpr uint64_t RoundUpToBlock(uint64_t offset) {
  return RoundDownToBlock(offset + kDiskBlockSize - 1);
}

// Returns a buffer for direct I/O.
MutableBytes AllocateZeroedBlocks(size_t size);

// The other logs would occupy a whole file with a few entries. They recycle only after the disk has
// refused a write, because an overwrite needs no new blocks.
constexpr bool RecyclesFiles(LogKind log) { return IsLatencyCritical(log) || HoldsFileData(log); }

struct Container {
  ContainerHeader header;
  uint64_t file_number = 0;
  uint64_t size = 0;            // Of the file, once the queued entries are written.
  uint64_t allocated_size = 0;  // Writes beyond it extend the file.
  uint64_t unsynced_bytes = 0;  // Queued or being written.
  Lsn last_lsn = 0;
  bool is_sealed = false;     // It takes no more entries.
  bool is_cataloged = false;  // See ContainerCatalog.
  TimePoint last_write_time;

  bool is_complete() const { return is_sealed && unsynced_bytes == 0; }
};

struct CatalogedFile {
  ContainerHeader header;
  uint64_t size = 0;
};
using CatalogedFiles = std::map<uint64_t, CatalogedFile>;  // By file number.

struct ContainerSetOptions {
  std::string directory;
  // A container is sealed by the entry that reaches this size, so no space is left unused.
  uint64_t container_size = 0;
  // Free files are removed as needed to keep the size of all files within this limit.
  uint64_t capacity_bytes = 0;
  // A free file is recycled only while that keeps occupied_bytes() within this limit.
  uint64_t recycling_limit_bytes = 0;
  // File data leaves this much of the disk unused, and the other logs except that of deletions half
  // of it, so that files can still be deleted and the index written when other data fills the disk.
  uint64_t disk_reserve_bytes = 0;
};

// The container files of a node. A released container's file is kept for recycling, because a
// synced overwrite needs no commit of the local file system's journal.
class ContainerSet {
 public:
  ContainerSet(Runtime& runtime, ContainerSetOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  // Adds a sealed container for each existing file. Returns the number of files whose header is
  // damaged; those become free files. Does not read the files in `catalog`.
  //
  // Until FinishRecovery, a block with a persistent read error reads as zeros, like other damage.
  // More than a few such blocks indicate a failed device, and fail the read with kIo.
  Task<Result<size_t>> Load(CatalogedFiles catalog);
  // Returns the number of unreadable blocks, each of which may have held synced entries.
  size_t FinishRecovery();

  // The reference is valid until Release. The file is created by the first Write.
  Container& Create(const ContainerHeader& header, bool should_recycle);
  // Keeps a free file for the next container of `log`: only a log without RecyclesFiles may take
  // it. If there is none, returns false and adds one of zeros in the background, unless that is in
  // progress or space is short. `size` is a multiple of kDiskBlockSize, and is limited to
  // container_size().
  bool ReserveFreeFile(LogKind log, uint64_t size);
  // Accounts for entries that are queued up to `end_offset`.
  void Extend(Container& container, uint64_t end_offset);
  // Keeps the container's file from being recycled.
  void MarkCataloged(ContainerId id) { containers_.at(id).is_cataloged = true; }
  // Frees a complete container's file.
  void Release(ContainerId id);
  // Removes the free files that were released before `time`, or that must not be recycled.
  Task<Status> RemoveUnusedFiles(TimePoint time);

  // `offset` and the buffer sizes are multiples of kDiskBlockSize. Fails with kNoSpace
  // rather than extend the file into the disk's reserve.
  Task<Status> WriteAndSync(Container& container, uint64_t offset, BytesList data);
  // During the recovery, writes `blocks` over `range`, which starts at a block boundary.
  Task<Status> RestoreBlocks(ContainerRange range, Bytes blocks);
  // Returns the blocks that overlap `range`, up to the end of the file. If the container is
  // released meanwhile, they may have any content.
  Task<Result<Bytes>> ReadBlocks(ContainerRange range);
  Task<Status> Sync(const Container& container);
  // Opens a separate handle, whose operations do not count toward the disk's mean latency.
  Task<Result<std::unique_ptr<DiskFile>>> OpenForCheck(const Container& container);
  // Fails if the file of `container` is open, but was deleted or replaced.
  Status CheckOpenFile(const Container& container) const;

  const std::map<ContainerId, Container>& containers() const { return containers_; }
  uint64_t container_size() const { return options_.container_size; }
  // The sum of the sizes of containers(), without the free files.
  uint64_t occupied_bytes() const { return occupied_bytes_; }
  uint64_t file_bytes() const { return occupied_bytes_ + free_bytes_; }
  // The space that other files need within capacity_bytes and recycling_limit_bytes.
  uint64_t reserved_bytes() const { return reserved_bytes_; }
  void set_reserved_bytes(uint64_t reserved_bytes) { reserved_bytes_ = reserved_bytes; }

 private:
  struct FreeFile {
    uint64_t file_number;
    uint64_t size;
    uint64_t allocated_size;  // Less than size after a failed write.
    TimePoint release_time;   // TimePoint::min() if the file must not be recycled.
    std::optional<LogKind> reserving_log;
  };

  Task<Result<bool>> LoadFile(uint64_t file_number);
  void AddSealedContainer(const ContainerHeader& header, uint64_t file_number, uint64_t size);
  Task<Result<Bytes>> ReadFile(uint64_t file_number, uint64_t offset, size_t length);
  Task<Result<Bytes>> ReadBlockOrZeros(DiskFile& file, uint64_t file_number, uint64_t offset);
  // Prefers the file that `log` has reserved, and then the newest. Returns the end if there is
  // none.
  std::deque<FreeFile>::iterator FindRecyclableFile(LogKind log);
  Task<> RunFilePreparation(LogKind log, uint64_t size);
  Task<Status> FillWithZeros(uint64_t file_number, uint64_t size);
  void AddFreeFile(uint64_t file_number, uint64_t size, uint64_t allocated_size,
                   bool is_recyclable);
  Task<Status> RemoveFreeFilesWhile(std::function<bool()> predicate);
  Task<Result<std::shared_ptr<DiskFile>>> OpenFile(uint64_t file_number, bool should_create);
  Status CheckDiskReserve(DiskFile& file, uint64_t size, LogKind log) const;
  std::string GetPath(uint64_t file_number) const;

  Runtime& runtime_;
  ContainerSetOptions options_;
  std::map<ContainerId, Container> containers_;
  std::deque<FreeFile> free_files_;  // Ascending by release_time.
  uint64_t next_file_number_ = 0;
  uint64_t occupied_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t free_bytes_ = 0;  // Includes a file that is being prepared or removed.
  bool is_recovering_ = true;
  std::set<std::pair<uint64_t, uint64_t>> unreadable_blocks_;  // File numbers and offsets.
  WriteScheduler scheduler_{runtime_};
  Semaphore removal_mutex_{1};
  std::map<uint64_t, std::shared_ptr<DiskFile>> open_files_;
  TaskScope preparation_;
};

}  // namespace epochfs
