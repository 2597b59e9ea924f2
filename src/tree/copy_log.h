// Remembers between runs which files are known to have the content of their sources.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "tree/host_file.h"

namespace epochfs::tree {

// A record is a hash of the inode number, size, mtime and ctime of both files, so any change or
// replacement of either invalidates it. The records are appended to a file in $TMPDIR or /var/tmp.
// It is a cache: a lost record costs a comparison of the contents, so no failure is an error.
// Thread-safe.
class CopyLog {
 public:
  explicit CopyLog(const std::string& destination_path);

  // Considers only the records of earlier runs.
  bool HasRecord(const struct stat& source, const struct stat& copy) const;

  // Call it before reading `source`. Returns whether each later change will give it a new ctime.
  static bool PrepareRecord(const HostFile& source);

  void AddRecord(const struct stat& source, const struct stat& copy);

 private:
  FileDescriptor OpenFile(int flags) const;

  const std::string path_;
  std::vector<uint64_t> earlier_records_;  // Sorted.

  std::mutex mutex_;  // Guards the following.
  FileDescriptor file_;
  std::vector<uint64_t> pending_records_;
  uint64_t pending_cost_ = 0;  // Of comparing the files of pending_records_, in bytes.
};

}  // namespace epochfs::tree
