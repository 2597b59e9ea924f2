#pragma once

#include <unistd.h>

#include <utility>

namespace epochfs {

// Owns a POSIX file descriptor. A negative value is none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(other.Release()) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) close(value_);
  }

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }
  // Passes the ownership to the caller.
  int Release() { return std::exchange(value_, -1); }

 private:
  int value_ = -1;
};

}  // namespace epochfs
