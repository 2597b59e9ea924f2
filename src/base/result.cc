#include "base/result.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

namespace epochfs {
namespace {

struct ErrnoMapping {
  ErrorCode code;
  int error_number;
};

constexpr auto kErrnoMappings = std::to_array<ErrnoMapping>({
    {ErrorCode::kInvalidArgument, EINVAL},
    {ErrorCode::kNotFound, ENOENT},
    {ErrorCode::kAlreadyExists, EEXIST},
    {ErrorCode::kAccessDenied, EACCES},
    {ErrorCode::kNotPermitted, EPERM},
    {ErrorCode::kNotDirectory, ENOTDIR},
    {ErrorCode::kIsDirectory, EISDIR},
    {ErrorCode::kNotEmpty, ENOTEMPTY},
    {ErrorCode::kNameTooLong, ENAMETOOLONG},
    {ErrorCode::kNoSpace, ENOSPC},
    {ErrorCode::kFileTooLarge, EFBIG},
    {ErrorCode::kTooManyLinks, EMLINK},
    {ErrorCode::kSymlinkLoop, ELOOP},
    {ErrorCode::kNoAttribute, ENODATA},
    {ErrorCode::kOutOfRange, ERANGE},
    {ErrorCode::kTooLarge, E2BIG},
    {ErrorCode::kNoSuchOffset, ENXIO},
    {ErrorCode::kWouldBlock, EAGAIN},
    {ErrorCode::kDeadlock, EDEADLK},
    {ErrorCode::kTooManyLocks, ENOLCK},
    {ErrorCode::kInterrupted, EINTR},
    {ErrorCode::kBadDescriptor, EBADF},
    {ErrorCode::kBusy, EBUSY},
    {ErrorCode::kStale, ESTALE},
    {ErrorCode::kUnsupported, EOPNOTSUPP},
    {ErrorCode::kIo, EIO},
    {ErrorCode::kUnauthenticated, EACCES},
    {ErrorCode::kTimeout, ETIMEDOUT},
    {ErrorCode::kQuotaExceeded, EDQUOT},
    {ErrorCode::kCrossDevice, EXDEV},
    {ErrorCode::kReadOnly, EROFS},
});

ErrorCode ToErrorCode(int error_number) {
  if (error_number == EDQUOT) return ErrorCode::kNoSpace;
  if (error_number == EROFS) return ErrorCode::kIo;  // A disk that has failed.
  const auto* mapping =
      std::ranges::find(kErrnoMappings, error_number, &ErrnoMapping::error_number);
  return mapping != kErrnoMappings.end() ? mapping->code : ErrorCode::kIo;
}

}  // namespace

std::unexpected<Error> MakeSystemError(int error_number, std::string_view context) {
  return MakeError(ToErrorCode(error_number), "{}: {}", context,
                   std::generic_category().message(error_number));
}

int ToErrno(ErrorCode code) {
  const auto* mapping = std::ranges::find(kErrnoMappings, code, &ErrnoMapping::code);
  return mapping != kErrnoMappings.end() ? mapping->error_number : EIO;
}

}  // namespace epochfs
