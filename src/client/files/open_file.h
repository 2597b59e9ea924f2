#pragma once

#include <string>

#include "client/cache/inode_cache.h"
#include "client/client_types.h"

namespace epochfs {

class FileWriter;

// An open file description. Its handle and the operations in progress share it.
class OpenFile {
 public:
  // The range that sequential reads have consumed and prefetched.
  struct Readahead {
    uint64_t next_offset = 0;
    uint64_t end_offset = 0;
    uint64_t window_bytes = 0;
  };

  OpenFile(FileWriter& writer, InodeReference inode, Credentials opener, int flags);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  // Closing the last writable description of a file closes its stream, in the background.
  ~OpenFile();

  CachedInode& inode() const { return *inode_; }
  const Credentials& opener() const { return opener_; }
  // The R_OK and W_OK bits.
  uint32_t access_mask() const { return access_mask_; }
  // Fails with kBadDescriptor unless the file is open for `access_mask`.
  Status CheckAccessMode(uint32_t access_mask) const;

  const std::string& write_token() const { return write_token_; }
  void set_write_token(std::string write_token) { write_token_ = std::move(write_token); }
  Readahead& readahead() { return readahead_; }

 private:
  FileWriter& writer_;
  InodeReference inode_;
  Credentials opener_;
  uint32_t access_mask_;
  std::string write_token_;
  Readahead readahead_;
};

}  // namespace epochfs
