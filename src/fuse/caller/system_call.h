// The system call behind a request, read from /proc.
#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <optional>
#include <string_view>

#include "fuse/session/request.h"

namespace epochfs::fuse {

struct SystemCall {
  enum class Type : uint8_t {
    kSynchronous,
    kAio,
    kIoUring,
    // This process has no ptrace access to the thread, the thread is 32-bit and its call is no
    // write, or io_uring has interrupted it in an unrelated call.
    kUnknown,
  };

  Type type = Type::kUnknown;
  int write_flags = 0;  // The RWF_ flags of a synchronous write.
  // These two are set for a synchronous call, and for an unrelated call of a 64-bit thread.
  // The arguments are also set for kAio.
  uint64_t number = UINT64_MAX;
  std::array<uint64_t, 5> arguments{};
  // The caller's pointers have 32 bits. `number` is still that of the 64-bit call.
  bool is_32_bit = false;

  // Equal for all requests of one call.
  size_t ComputeHash() const { return absl::HashOf(number, arguments); }
};

// The type is relative to the content of `inode`. Fails if the caller is killed meanwhile.
Task<Result<SystemCall>> ReadSystemCall(Request& request, InodeId inode);
// The same, but returns nullopt instead of waiting for a thread that has yet to block.
std::optional<SystemCall> TryReadSystemCall(Request& request, InodeId inode);

// `text` is that of /proc/TID/syscall. Thread-safe.
SystemCall ParseSystemCall(const std::string& text, pid_t thread_id, InodeId inode);

// Returns nullopt unless `descriptor` of `thread_id` refers to `inode`. Thread-safe.
std::optional<uint64_t> ReadFilePosition(pid_t thread_id, int descriptor, InodeId inode);

// Logs why the call behind `request` fails, at most once a minute for each mount.
void LogRefusal(Request& request, InodeId inode, std::string_view reason);

}  // namespace epochfs::fuse
