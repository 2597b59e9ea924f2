// Error handling. Invalid input and I/O failures return Result<T>; callers branch on the code.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>
#include <utility>

namespace epochfs {

// The values are part of the wire and journal formats: append only.
enum class ErrorCode : uint8_t {
  // Errors that applications see, with their errno.
  kInvalidArgument = 1,  // EINVAL
  kNotFound,             // ENOENT
  kAlreadyExists,        // EEXIST
  kAccessDenied,         // EACCES
  kNotPermitted,         // EPERM
  kNotDirectory,         // ENOTDIR
  kIsDirectory,          // EISDIR
  kNotEmpty,             // ENOTEMPTY
  kNameTooLong,          // ENAMETOOLONG
  kNoSpace,              // ENOSPC
  kFileTooLarge,         // EFBIG
  kTooManyLinks,         // EMLINK
  kSymlinkLoop,          // ELOOP
  kNoAttribute,          // ENODATA
  kOutOfRange,           // ERANGE
  kTooLarge,             // E2BIG
  kNoSuchOffset,         // ENXIO
  kWouldBlock,           // EAGAIN
  kDeadlock,             // EDEADLK
  kTooManyLocks,         // ENOLCK
  kInterrupted,          // EINTR
  kBadDescriptor,        // EBADF
  kBusy,                 // EBUSY
  kStale,                // ESTALE: the inode no longer exists.
  kUnsupported,          // EOPNOTSUPP
  kIo,                   // EIO
  kUnauthenticated,      // EACCES: wrong key or ticket.
  kTimeout,              // ETIMEDOUT: the request may have been executed.
  // Protocol errors. They become EIO if they reach an application.
  kConnectionRefused,  // No process listens at the address; the request was not sent.
  kUnavailable,        // Transient failure; the request may have been executed.
  kWrongServer,        // The receiver is not the map leader, or not active for the shard.
  kBlocklisted,        // The sender's instance is in the blocklist.
  kVersionMismatch,    // A group version or a compare-and-swap precondition differs.
  kUntrusted,          // The replica has not caught up, or is not a member of the group.
  kOffsetMismatch,     // An append does not start at the segment's length.
  kNoSession,          // The session must be opened or reconnected first.
  kCorrupt,            // A checksum or a format check failed.
  kRetry,              // Internal to a shard: see Transaction::RetryAfter.
  kMoved,              // A split has moved the name to another partition of its directory.
  // More errors that applications see.
  kQuotaExceeded,  // EDQUOT
  kCrossDevice,    // EXDEV
  kReadOnly,       // EROFS: a change in a snapshot.
};

struct Error {
  ErrorCode code;
  std::string message;  // Names the parameters and values involved.

  bool operator==(const Error&) const = default;
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename... Args>
std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Returns the error for a failed system call: "<context>: <strerror(error_number)>".
std::unexpected<Error> MakeSystemError(int error_number, std::string_view context);

int ToErrno(ErrorCode code);

// Returns whether the same request may succeed later, at the same server or at its successor.
constexpr bool IsTransientError(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kConnectionRefused ||
         code == ErrorCode::kUnavailable || code == ErrorCode::kWrongServer;
}

template <typename T>
bool HasErrorCode(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

}  // namespace epochfs

// NOLINTBEGIN(bugprone-macro-parentheses)
#define EPOCHFS_CONCAT_TOKENS(a, b) a##b
#define EPOCHFS_CONCAT(a, b) EPOCHFS_CONCAT_TOKENS(a, b)
#define EPOCHFS_PROPAGATE(keyword, ...)                       \
  do {                                                        \
    if (auto propagated = (__VA_ARGS__); !propagated) {       \
      keyword std::unexpected(std::move(propagated).error()); \
    }                                                         \
  } while (false)
#define EPOCHFS_ASSIGN(keyword, result, target, ...)               \
  auto result = (__VA_ARGS__);                                     \
  if (!result) keyword std::unexpected(std::move(result).error()); \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// The CO_ variants are for coroutines. Their expression may contain co_await.
#define RETURN_IF_ERROR(...) EPOCHFS_PROPAGATE(return, __VA_ARGS__)
#define CO_RETURN_IF_ERROR(...) EPOCHFS_PROPAGATE(co_return, __VA_ARGS__)
#define ASSIGN_OR_RETURN(target, ...) \
  EPOCHFS_ASSIGN(return, EPOCHFS_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...) \
  EPOCHFS_ASSIGN(co_return, EPOCHFS_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
