#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <cstdint>

namespace epochfs::fuse {

// The system call in which a thread is blocked.
struct SystemCall {
  enum class Type : uint8_t {  // Relative to the content of one inode.
    kSynchronous,
    kAio,
    kIoUring,
    kKernelThread,  // As of a loop device or the NFS server. It makes no system call.
    // The call is unrelated, as when io_uring has interrupted it, or it could not be read.
    kUnknown,
  };
  static constexpr uint64_t kUnknownNumber = UINT64_MAX;

  Type type = Type::kUnknown;
  int write_flags = 0;  // The RWF_ flags of a synchronous write.
  // These two are set for a synchronous call, and for an unrelated call of a 64-bit thread.
  // The arguments are also set for kAio.
  uint64_t number = kUnknownNumber;
  std::array<uint64_t, 5> arguments{};
  // The caller's pointers have 32 bits. `number` is still that of the 64-bit call.
  bool is_32_bit = false;
  bool is_page_fault = false;    // The thread is blocked outside any call.
  bool is_type_assumed = false;  // For kIoUring: it can also be a synchronous or AIO call.

  bool has_number() const { return number != kUnknownNumber; }
  // Equal for all requests of one call.
  size_t ComputeHash() const { return absl::HashOf(number, arguments); }
};

}  // namespace epochfs::fuse
