#include "runtime/system/local_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <span>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "runtime/compute_on_worker.h"
#include "runtime/descriptor_budget.h"
#include "runtime/system/async_write_policy.h"
#include "runtime/system/async_writer.h"
#include "runtime/system/io_vectors.h"
#include "runtime/system/rocksdb_store.h"

namespace epochfs {
namespace {

constexpr mode_t kFileMode = 0600;
// A read up to this size is served on the event loop if the page cache has all of it.
constexpr size_t kMaxInlineReadSize = 256 * kKiB;
// A write to tmpfs up to this size runs on the event loop, which saves two wake-ups.
constexpr size_t kMaxInlineWriteSize = 256 * kKiB;

// The blocking operations on one file. Pending worker functions share it.
struct BlockingFile {
  Result<Bytes> Read(uint64_t offset, const MutableBytes& buffer) const {
    size_t total_size = 0;
    // A direct read is unaligned only at the end of the file.
    while (total_size < buffer.size() && (!is_direct || total_size % kDiskBlockSize == 0)) {
      const ssize_t size = pread(descriptor.get(), buffer.data() + total_size,
                                 buffer.size() - total_size, offset + total_size);
      if (size < 0)
        return MakeSystemError(errno, fmt::format("read {} at offset={}", path, offset));
      if (size == 0) break;
      total_size += size;
    }
    return buffer.Share().Slice(0, total_size);
  }

  Status Write(uint64_t offset, BytesList data, int flags) const {
    for (std::span<Bytes> unwritten = data; !unwritten.empty();) {
      const IoVectors vectors = MakeIoVectors(unwritten);
      const ssize_t result =
          pwritev2(descriptor.get(), vectors.data(), vectors.size(), offset, flags);
      if (result < 0) return MakeWriteError(errno, offset);
      offset += result;
      size_t size = result;
      for (; !unwritten.empty() && size >= unwritten[0].size(); unwritten = unwritten.subspan(1)) {
        size -= unwritten[0].size();
      }
      if (size > 0) unwritten[0] = unwritten[0].Slice(size);
    }
    return {};
  }

  Status MakeWriteError(int error_number, uint64_t offset) const {
    return MakeSystemError(error_number, fmt::format("write {} at offset={}", path, offset));
  }

  Status Sync() const {
    if (fdatasync(descriptor.get()) != 0) return MakeSystemError(errno, "sync " + path);
    return {};
  }

  Result<uint64_t> GetSize() const {
    struct stat attributes{};
    if (fstat(descriptor.get(), &attributes) != 0) return MakeSystemError(errno, "stat " + path);
    return attributes.st_size;
  }

  std::string path;
  FileDescriptor descriptor;
  bool is_direct;
  std::optional<AsyncWriter::Medium> async_medium;
  uint64_t initial_size = 0;
  uint64_t inode_number = 0;
};

Result<BlockingFile> OpenBlockingFile(const std::string& path, DiskFileOptions options) {
  const int flags = (options.should_create ? O_CREAT : 0) | (options.is_direct ? O_DIRECT : 0);
  FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | flags, kFileMode));
  if (!descriptor.is_valid() && errno == EINVAL && options.is_direct) {
    return MakeSystemError(EINVAL, "open " + path + ", whose file system must support O_DIRECT");
  }
  if (!descriptor.is_valid()) return MakeSystemError(errno, "open " + path);
  if (options.should_create) RETURN_IF_ERROR(SyncParentDirectory(path));
  BlockingFile file{
      .path = path, .descriptor = std::move(descriptor), .is_direct = options.is_direct};
  if (file.is_direct) file.async_medium = AsyncWriter::FindMedium(file.descriptor.get());
  struct stat attributes{};
  if (fstat(file.descriptor.get(), &attributes) != 0) return MakeSystemError(errno, "stat " + path);
  file.initial_size = attributes.st_size;
  file.inode_number = attributes.st_ino;
  return file;
}

class LocalFile final : public DiskFile {
 public:
  LocalFile(Runtime& runtime, LatencyMonitor& monitor, WorkerPool& read_workers,
            WorkerPool& write_workers, AsyncWriter& async_writer,
            AsyncWriteBalance& async_write_balance, BlockingFile file, bool is_latency_sampled)
      : runtime_(runtime),
        monitor_(monitor),
        read_workers_(read_workers),
        write_workers_(write_workers),
        async_writer_(async_writer),
        async_write_policy_(async_write_balance),
        file_(std::make_shared<const BlockingFile>(std::move(file))),
        is_latency_sampled_(is_latency_sampled) {}

  Task<Result<Bytes>> Read(uint64_t offset, size_t length) override {
    const MutableBytes buffer(length, file_->is_direct ? kDiskBlockSize : 1);
    if (!file_->is_direct && length <= kMaxInlineReadSize) {
      const iovec vector{.iov_base = buffer.data(), .iov_len = length};
      const ssize_t size = preadv2(file_->descriptor.get(), &vector, 1, offset, RWF_NOWAIT);
      if (std::cmp_equal(size, length)) co_return buffer.Share();
    }
    co_return co_await RunMeasured(
        read_workers_, [file = file_, offset, buffer] { return file->Read(offset, buffer); });
  }

  Task<Status> Write(uint64_t offset, BytesList data) override {
    return RunMeasured(write_workers_,
                       std::bind_front(&BlockingFile::Write, file_, offset, std::move(data), 0));
  }

  Task<Status> WriteAndSync(uint64_t offset, BytesList data) override {
    return monitor_.MeasureOperation(runtime_, RunSyncedWrite(offset, std::move(data)),
                                     is_latency_sampled_);
  }

  Task<Status> Sync() override {
    return RunMeasured(write_workers_, std::bind_front(&BlockingFile::Sync, file_));
  }

  Task<Result<uint64_t>> GetSize() override {
    return ComputeOnWorker(read_workers_, std::bind_front(&BlockingFile::GetSize, file_));
  }

  Result<uint64_t> GetFreeBytes() override {
    struct statvfs usage{};
    if (fstatvfs(file_->descriptor.get(), &usage) == 0) return usage.f_bavail * usage.f_frsize;
    return MakeSystemError(errno, "statvfs " + file_->path);
  }

  // Asks for no timestamp, because that would make each following write update the inode.
  Status CheckPath() override {
    struct statx named{};
    if (statx(AT_FDCWD, file_->path.c_str(), 0, STATX_INO, &named) == 0 &&
        named.stx_ino == file_->inode_number) {
      return {};
    }
    return MakeError(ErrorCode::kIo, "path={} was deleted or replaced while in use", file_->path);
  }

 private:
  Task<Status> RunSyncedWrite(uint64_t offset, BytesList data) {
    const TimePoint start_time = runtime_.GetTime();
    const uint64_t end_offset = offset + GetTotalSize(data);
    std::optional<int> error_number;
    const std::optional<AsyncWriter::Medium> medium = file_->async_medium;
    const bool is_submission_fast = medium == AsyncWriter::Medium::kMemory
                                        ? end_offset - offset <= kMaxInlineWriteSize
                                        : end_offset <= known_size_;
    if (medium && is_submission_fast && async_write_policy_.AllowsAsyncWrite(start_time)) {
      error_number =
          co_await async_writer_.TryWriteAndSync(file_->descriptor.get(), offset, data, *medium);
    }
    if (!error_number) {
      CO_RETURN_IF_ERROR(co_await ComputeOnWorker(
          write_workers_,
          std::bind_front(&BlockingFile::Write, file_, offset, std::move(data), RWF_DSYNC)));
    } else if (*error_number != 0) {
      co_return file_->MakeWriteError(*error_number, offset);
    }
    known_size_ = std::max(known_size_, end_offset);
    async_write_policy_.RecordWrite(error_number.has_value(), start_time, runtime_.GetTime());
    co_return {};
  }

  template <typename Function>
  Task<std::invoke_result_t<Function>> RunMeasured(WorkerPool& workers, Function function) {
    return monitor_.MeasureOperation(runtime_, ComputeOnWorker(workers, std::move(function)),
                                     is_latency_sampled_);
  }

  Runtime& runtime_;
  LatencyMonitor& monitor_;
  WorkerPool& read_workers_;
  WorkerPool& write_workers_;
  AsyncWriter& async_writer_;
  AsyncWritePolicy async_write_policy_;
  std::shared_ptr<const BlockingFile> file_;
  bool is_latency_sampled_;
  uint64_t known_size_ = file_->initial_size;  // At most the file's size.
};

class LocalDisk final : public Disk {
 public:
  LocalDisk(SystemRuntime& runtime, WorkerPool& workers, WorkerPool& file_write_workers)
      : runtime_(runtime), workers_(workers), file_write_workers_(file_write_workers) {}

  Task<Result<std::unique_ptr<DiskFile>>> OpenFile(std::string path,
                                                   DiskFileOptions options) override {
    CO_ASSIGN_OR_RETURN(
        BlockingFile file,
        co_await ComputeOnWorker(workers_, std::bind_front(OpenBlockingFile, path, options)));
    co_return std::make_unique<LocalFile>(runtime_, monitor(), workers_, file_write_workers_,
                                          async_writer_, async_write_balance_, std::move(file),
                                          options.is_latency_sampled);
  }

  Task<Result<std::string>> ReadFile(std::string path) override {
    return ComputeOnWorker(workers_, [path] { return ReadTextFile(path); });
  }

  Task<Status> ReplaceFile(std::string path, std::string content) override {
    return ComputeOnWorker(workers_, [path, content = std::move(content)] {
      return ReplaceTextFile(path, content, kFileMode);
    });
  }

  Task<Status> CreateDirectories(std::string path) override {
    return ComputeOnWorker(workers_, [path] { return CreateDirectoryTree(path); });
  }

  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override {
    return ComputeOnWorker(workers_, [path]() -> Result<std::vector<std::string>> {
      std::vector<std::string> names;
      std::error_code error;
      for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
           entry.increment(error)) {
        names.push_back(entry->path().filename());
      }
      if (error) return MakeSystemError(error.value(), "list " + path);
      std::ranges::sort(names);
      return names;
    });
  }

  Task<Status> Rename(std::string old_path, std::string new_path) override {
    return ComputeOnWorker(workers_, [old_path, new_path]() -> Status {
      if (rename(old_path.c_str(), new_path.c_str()) != 0) {
        return MakeSystemError(errno, fmt::format("rename {} to {}", old_path, new_path));
      }
      RETURN_IF_ERROR(SyncParentDirectory(new_path));
      return SyncParentDirectory(old_path);
    });
  }

  Task<Status> RemoveAll(std::string path) override {
    return ComputeOnWorker(workers_, [path]() -> Status {
      std::error_code error;
      const uintmax_t removed_count = std::filesystem::remove_all(path, error);
      if (error) return MakeSystemError(error.value(), "remove " + path);
      return removed_count > 0 ? SyncParentDirectory(path) : Status();
    });
  }

  Task<Result<std::unique_ptr<KeyValueStore>>> OpenKeyValueStore(
      std::string directory, KeyValueStoreOptions options) override {
    CO_RETURN_IF_ERROR(co_await CreateDirectories(directory));
    co_return co_await OpenRocksDbStore(workers_, std::move(directory), options,
                                        DescriptorBudget(runtime_).database_file_count());
  }

 private:
  SystemRuntime& runtime_;
  WorkerPool& workers_;
  WorkerPool& file_write_workers_;
  AsyncWriter async_writer_{runtime_};
  AsyncWriteBalance async_write_balance_;
};

}  // namespace

std::unique_ptr<Disk> CreateLocalDisk(SystemRuntime& runtime, WorkerPool& workers,
                                      WorkerPool& file_write_workers) {
  return std::make_unique<LocalDisk>(runtime, workers, file_write_workers);
}

}  // namespace epochfs
