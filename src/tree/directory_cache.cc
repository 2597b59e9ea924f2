#include "tree/directory_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <filesystem>
#include <utility>

namespace epochfs::tree {
namespace {

// The most that the visit of one entry has open, including the directories that the cache dropped.
constexpr int64_t kDescriptorsPerThread = 8;
constexpr int64_t kDirectoriesPerThread = 4;
constexpr int64_t kReservedDescriptorCount = 4;

int64_t CountFreeDescriptors() {
  std::error_code error;
  const std::filesystem::directory_iterator open_descriptors("/proc/self/fd", error);
  return sysconf(_SC_OPEN_MAX) - std::distance(begin(open_descriptors), end(open_descriptors)) -
         kReservedDescriptorCount;
}

}  // namespace

DirectoryCache::DirectoryCache(uint32_t max_thread_count) {
  const int64_t free_count = CountFreeDescriptors();
  thread_count_ = std::clamp<int64_t>(free_count / (kDescriptorsPerThread + kDirectoriesPerThread),
                                      1, max_thread_count);
  capacity_ = std::max<int64_t>(free_count - (thread_count_ * kDescriptorsPerThread), 1);
}

CachedDirectory::CachedDirectory(DirectoryCache& cache, HostFile directory)
    : cache_(cache),
      status_(directory.status),
      handle_(std::make_shared<const HostFile>(std::move(directory))) {}

CachedDirectory::CachedDirectory(CachedDirectory& parent, std::string name, HostFile directory)
    : cache_(parent.cache_), parent_(&parent), name_(std::move(name)), status_(directory.status) {
  InsertHandle(std::move(directory));
}

CachedDirectory::~CachedDirectory() {
  const std::scoped_lock lock(cache_.mutex_);
  if (handle_ && parent_ != nullptr) cache_.open_directories_.erase(position_);
}

Result<CachedDirectory::Handle> CachedDirectory::Open() {
  std::vector<CachedDirectory*> closed_directories;
  Handle handle;
  for (CachedDirectory* next = this; !(handle = next->FindHandle()); next = next->parent_) {
    closed_directories.push_back(next);
  }
  for (size_t distance = closed_directories.size(); distance-- > 0;) {
    CachedDirectory* const directory = closed_directories[distance];
    ASSIGN_OR_RETURN(HostFile file,
                     OpenHostFile(handle->GetChild(directory->name_), O_PATH | O_DIRECTORY,
                                  "cannot open its directory again"));
    const struct stat& expected = directory->status_;
    if (file.status.st_dev != expected.st_dev || file.status.st_ino != expected.st_ino) {
      return MakeError(ErrorCode::kNotFound, "its directory {:?} was replaced; repeat the command",
                       directory->name_);
    }
    file.status = expected;
    // All ancestors would evict the other paths of the walk. With these, the return from a depth
    // takes a logarithmic number of opens for each directory.
    const bool should_cache = distance == 0 || std::has_single_bit(distance);
    handle = should_cache ? directory->InsertHandle(std::move(file))
                          : std::make_shared<const HostFile>(std::move(file));
  }
  return handle;
}

Result<HostFile> CachedDirectory::OpenChild(const std::string& name, int flags) {
  ASSIGN_OR_RETURN(const Handle directory, Open());
  return OpenHostFile(directory->GetChild(name), flags, "cannot open");
}

Result<std::vector<DirectoryEntry>> CachedDirectory::ListEntries() {
  ASSIGN_OR_RETURN(const Handle directory, Open());
  return ListDirectory(*directory);
}

CachedDirectory::Handle CachedDirectory::FindHandle() {
  const std::scoped_lock lock(cache_.mutex_);
  auto& directories = cache_.open_directories_;
  if (handle_ && parent_ != nullptr) directories.splice(directories.end(), directories, position_);
  return handle_;
}

CachedDirectory::Handle CachedDirectory::InsertHandle(HostFile directory) {
  Handle evicted_handle;  // Closed after the unlock.
  const std::scoped_lock lock(cache_.mutex_);
  if (handle_) return handle_;
  auto& directories = cache_.open_directories_;
  if (directories.size() >= cache_.capacity_) {
    evicted_handle = std::exchange(directories.front()->handle_, nullptr);
    directories.pop_front();
  }
  position_ = directories.insert(directories.end(), this);
  handle_ = std::make_shared<const HostFile>(std::move(directory));
  return handle_;
}

}  // namespace epochfs::tree
