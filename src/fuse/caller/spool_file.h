#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::fuse {

// An unnamed file in $TMPDIR or /var/tmp. All methods block, and are thread-safe.
class SpoolFile {
 public:
  // Allocates `size` bytes. All errors are kUnsupported, so that none seems to be the cluster's.
  static Result<std::shared_ptr<SpoolFile>> Create(size_t size);
  explicit SpoolFile(FileDescriptor file) : file_(std::move(file)) {}

  Status WriteRange(size_t offset, const Bytes& data) const;
  Result<Bytes> ReadRange(size_t offset, size_t length) const;

 private:
  FileDescriptor file_;
};

}  // namespace epochfs::fuse
