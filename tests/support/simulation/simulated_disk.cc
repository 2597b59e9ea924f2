#include "support/simulation/simulated_disk.h"

#include <filesystem>
#include <ranges>

#include "support/simulation/simulated_key_value_store.h"
#include "support/simulation/simulated_process.h"

namespace epochfs {
namespace {

// Returns an absolute path without a trailing slash. The root is the empty string.
std::string NormalizePath(const std::string& path) {
  std::string normalized = ("/" / std::filesystem::path(path)).lexically_normal();
  if (normalized.ends_with('/')) normalized.pop_back();
  return normalized;
}

std::string GetParentPath(const std::string& path) { return path.substr(0, path.rfind('/')); }

// Returns the range of the entries below the normalized path `directory`.
auto GetDescendants(const SimulatedDisk::Snapshot& entries, const std::string& directory) {
  return std::ranges::subrange(entries.lower_bound(directory + '/'),
                               entries.lower_bound(directory + char{'/' + 1}));
}

SimulatedDisk::Snapshot CopyEntries(SimulatedDisk::Snapshot entries) {
  for (auto& [path, file] : entries) {
    if (file) file = std::make_shared<SimulatedFile>(*file);
  }
  return entries;
}

}  // namespace

class SimulatedDisk::OpenedFile final : public DiskFile {
 public:
  OpenedFile(SimulatedDisk& disk, std::shared_ptr<SimulatedFile> file, bool is_direct)
      : disk_(disk), file_(std::move(file)), is_direct_(is_direct) {}

  Task<Result<Bytes>> Read(uint64_t offset, size_t length) override {
    CO_RETURN_IF_ERROR(CheckAlignment(offset | length));
    CO_RETURN_IF_ERROR(co_await disk_.SimulateRead());
    if (!file_->IsReadable(offset, length)) co_return MakeSystemError(EIO, "injected bad sector");
    co_return Bytes::FromString(file_->Read(offset, length));
  }

  Task<Status> Write(uint64_t offset, BytesList data) override {
    CO_RETURN_IF_ERROR(co_await disk_.SimulateWrite(offset + GetTotalSize(data) > file_->size()));
    for (const Bytes& buffer : data) {
      const auto address = reinterpret_cast<uintptr_t>(buffer.data());
      CO_RETURN_IF_ERROR(CheckAlignment(offset | buffer.size() | address));
      file_->Write(offset, buffer.view());
      offset += buffer.size();
    }
    co_return {};
  }

  Task<Status> WriteAndSync(uint64_t offset, BytesList data) override {
    const uint64_t end_offset = offset + GetTotalSize(data);
    CO_RETURN_IF_ERROR(co_await Write(offset, std::move(data)));
    co_return co_await SyncThrough(file_->BeginSync(offset, end_offset));
  }

  Task<Status> Sync() override { co_return co_await SyncThrough(file_->BeginSync()); }

  Task<Result<uint64_t>> GetSize() override {
    co_await disk_.SimulateLatency();
    co_return file_->size();
  }

  Result<uint64_t> GetFreeBytes() override { return disk_.faults_.free_bytes; }

  Status CheckPath() override { return {}; }  // No simulated fault removes an open file.

 private:
  Task<Status> SyncThrough(SimulatedFile::SyncPoint sync_point) {
    CO_RETURN_IF_ERROR(co_await disk_.SimulateWrite(/*needs_space=*/false));
    file_->FinishSync(sync_point);
    co_return {};
  }

  Status CheckAlignment(uint64_t combined_bits) const {
    if (!is_direct_ || combined_bits % kDiskBlockSize == 0) return {};
    return MakeSystemError(EINVAL, "direct I/O with an unaligned offset, length or buffer");
  }

  SimulatedDisk& disk_;
  std::shared_ptr<SimulatedFile> file_;
  bool is_direct_;
};

SimulatedDisk::Snapshot SimulatedDisk::TakeSnapshot() const { return CopyEntries(entries_); }

void SimulatedDisk::RestoreSnapshot(const Snapshot& snapshot) {
  CHECK(!process_.is_running(), "process={} is running", process_.name());
  entries_ = CopyEntries(snapshot);
}

std::vector<std::string> SimulatedDisk::ListFiles(const std::string& directory) const {
  std::vector<std::string> paths;
  for (const auto& [path, file] : GetDescendants(entries_, NormalizePath(directory))) {
    if (file) paths.push_back(path);
  }
  return paths;
}

SimulatedFile* SimulatedDisk::FindFile(const std::string& path) const {
  const auto entry = entries_.find(NormalizePath(path));
  return entry != entries_.end() ? entry->second.get() : nullptr;
}

uint64_t SimulatedDisk::GetUsedBytes(const std::string& directory) const {
  uint64_t used_bytes = 0;
  for (const std::string& path : ListFiles(directory)) used_bytes += FindFile(path)->size();
  return used_bytes;
}

bool SimulatedDisk::CorruptRandomByte(const std::string& directory) {
  std::vector<std::pair<SimulatedFile*, uint64_t>> blocks;
  for (const std::string& path : ListFiles(directory)) {
    SimulatedFile* file = FindFile(path);
    for (const uint64_t offset : file->ListDataBlocks()) blocks.emplace_back(file, offset);
  }
  if (blocks.empty()) return false;
  const auto [file, offset] = blocks[random_.DrawInteger(blocks.size())];
  file->CorruptByte(offset + random_.DrawInteger(std::min(kDiskBlockSize, file->size() - offset)));
  return true;
}

size_t SimulatedDisk::CorruptPattern(std::string_view pattern) {
  size_t match_count = 0;
  for (auto& [path, file] : entries_) {
    if (!file) continue;
    const std::string content = file->Read(0, file->size());
    for (size_t offset = content.find(pattern); offset != std::string::npos;
         offset = content.find(pattern, offset + pattern.size())) {
      file->CorruptByte(offset);
      ++match_count;
    }
  }
  return match_count;
}

Task<> SimulatedDisk::SimulateLatency() {
  co_await process_.Sleep(random_.DrawDuration(latency_));
  while (is_hung_) co_await process_.Sleep(random_.DrawDuration({1ms, 200ms}));
  // The process crashed during the current event, and this task is about to be destroyed.
  if (!process_.is_running()) co_await std::suspend_always();
}

Task<Status> SimulatedDisk::SimulateRead() {
  co_await SimulateLatency();
  if (!random_.DrawBoolean(faults_.read_error_probability)) co_return {};
  co_return MakeSystemError(EIO, "injected read fault");
}

Task<Status> SimulatedDisk::SimulateWrite(bool needs_space) {
  co_await SimulateLatency();
  if (needs_space && faults_.is_full) co_return MakeSystemError(ENOSPC, "injected write fault");
  if (!random_.DrawBoolean(faults_.write_error_probability)) co_return {};
  co_return MakeSystemError(EIO, "injected write fault");
}

Status SimulatedDisk::CheckDirectory(const std::string& path) const {
  if (path.empty()) return {};
  const auto entry = entries_.find(path);
  if (entry == entries_.end()) return MakeSystemError(ENOENT, path);
  if (entry->second) return MakeSystemError(ENOTDIR, path);
  return {};
}

Task<Result<std::unique_ptr<DiskFile>>> SimulatedDisk::OpenFile(std::string path,
                                                                DiskFileOptions options) {
  path = NormalizePath(path);
  co_await SimulateLatency();
  if (!entries_.contains(path)) {
    if (!options.should_create) co_return MakeSystemError(ENOENT, path);
    CO_RETURN_IF_ERROR(co_await SimulateWrite(/*needs_space=*/true));
    CO_RETURN_IF_ERROR(CheckDirectory(GetParentPath(path)));
    entries_.emplace(path, std::make_shared<SimulatedFile>());
  }
  const std::shared_ptr<SimulatedFile>& file = entries_.at(path);
  if (!file) co_return MakeSystemError(EISDIR, path);
  co_return std::make_unique<OpenedFile>(*this, file, options.is_direct);
}

Task<Result<std::string>> SimulatedDisk::ReadFile(std::string path) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await OpenFile(std::move(path), {}));
  CO_ASSIGN_OR_RETURN(const Bytes content, co_await file->Read(0, std::string::npos));
  co_return std::string(content.view());
}

Task<Status> SimulatedDisk::ReplaceFile(std::string path, std::string content) {
  path = NormalizePath(path);
  CO_RETURN_IF_ERROR(co_await SimulateWrite(/*needs_space=*/true));
  CO_RETURN_IF_ERROR(CheckDirectory(GetParentPath(path)));
  if (CheckDirectory(path)) co_return MakeSystemError(EISDIR, path);
  entries_[path] = std::make_shared<SimulatedFile>(content);
  co_await SimulateLatency();
  co_return {};
}

Task<Status> SimulatedDisk::CreateDirectories(std::string path) {
  co_await SimulateLatency();
  for (path = NormalizePath(path); !path.empty(); path = GetParentPath(path)) {
    if (entries_[path]) co_return MakeSystemError(ENOTDIR, path);
  }
  co_return {};
}

Task<Result<std::vector<std::string>>> SimulatedDisk::ListDirectory(std::string path) {
  path = NormalizePath(path);
  CO_RETURN_IF_ERROR(co_await SimulateRead());
  CO_RETURN_IF_ERROR(CheckDirectory(path));
  std::vector<std::string> names;
  for (const auto& [entry_path, file] : GetDescendants(entries_, path)) {
    if (GetParentPath(entry_path) == path) names.push_back(entry_path.substr(path.size() + 1));
  }
  co_return names;
}

Task<Status> SimulatedDisk::Rename(std::string old_path, std::string new_path) {
  old_path = NormalizePath(old_path);
  new_path = NormalizePath(new_path);
  CO_RETURN_IF_ERROR(co_await SimulateWrite(/*needs_space=*/false));
  CO_RETURN_IF_ERROR(CheckDirectory(GetParentPath(new_path)));
  if (!entries_.contains(old_path)) co_return MakeSystemError(ENOENT, old_path);
  if (!GetDescendants(entries_, new_path).empty()) co_return MakeSystemError(ENOTEMPTY, new_path);
  const auto descendants = GetDescendants(entries_, old_path);
  Snapshot moved_entries(descendants.begin(), descendants.end());
  entries_.erase(descendants.begin(), descendants.end());
  moved_entries.insert(entries_.extract(old_path));
  for (auto& [path, file] : moved_entries) {
    entries_[new_path + path.substr(old_path.size())] = std::move(file);
  }
  co_await SimulateLatency();
  co_return {};
}

Task<Status> SimulatedDisk::RemoveAll(std::string path) {
  path = NormalizePath(path);
  // One file at a time, because a crash interrupts a real removal too.
  for (const std::string& file_path : ListFiles(path)) {
    co_await SimulateLatency();
    entries_.erase(file_path);
  }
  co_await SimulateLatency();
  const auto descendants = GetDescendants(entries_, path);
  entries_.erase(descendants.begin(), descendants.end());
  entries_.erase(path);
  co_return {};
}

Task<Result<std::unique_ptr<KeyValueStore>>> SimulatedDisk::OpenKeyValueStore(
    std::string directory, KeyValueStoreOptions /*options*/) {
  return OpenSimulatedKeyValueStore(*this, random_, std::move(directory));
}

}  // namespace epochfs
