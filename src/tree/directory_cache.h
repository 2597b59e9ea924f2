// Bounds the descriptors of a walk, whatever the tree's depth.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "base/result.h"
#include "tree/host_file.h"

namespace epochfs::tree {

class CachedDirectory;

// Divides the process's free descriptors between the threads of a walk and its directories, and
// closes the least recently used directory if they exceed their share. Thread-safe.
class DirectoryCache {
 public:
  explicit DirectoryCache(uint32_t max_thread_count);

  uint32_t GetThreadCount() const { return thread_count_; }

 private:
  friend class CachedDirectory;

  uint32_t thread_count_;
  size_t capacity_;
  std::mutex mutex_;
  std::list<CachedDirectory*> open_directories_;  // The most recently used one is last.
};

// A directory that is opened again by its name if the cache has closed it. Thread-safe.
class CachedDirectory {
 public:
  using Handle = std::shared_ptr<const HostFile>;

  // Has no parent, so it stays open.
  CachedDirectory(DirectoryCache& cache, HostFile directory);
  // `parent` must outlive this object.
  CachedDirectory(CachedDirectory& parent, std::string name, HostFile directory);
  CachedDirectory(const CachedDirectory&) = delete;
  CachedDirectory& operator=(const CachedDirectory&) = delete;
  ~CachedDirectory();

  // The handle has the status of the first open, and is for the duration of one entry's visit.
  // Fails with kNotFound if the directory was closed, and its path no longer leads to it.
  Result<Handle> Open();

  Result<HostFile> OpenChild(const std::string& name, int flags);
  Result<std::vector<DirectoryEntry>> ListEntries();
  const std::string& GetName() const { return name_; }
  const struct stat& GetStatus() const { return status_; }

 private:
  Handle FindHandle();
  Handle InsertHandle(HostFile directory);

  DirectoryCache& cache_;
  CachedDirectory* const parent_ = nullptr;
  const std::string name_;
  const struct stat status_;
  // The cache's mutex guards these.
  Handle handle_;
  std::list<CachedDirectory*>::iterator position_;
};

}  // namespace epochfs::tree
