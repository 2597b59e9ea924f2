#include "protocol/limits.h"

namespace epochfs {

Status ValidateName(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kNameTooLong, "name has {} bytes; the limit is {}", name.size(),
                     kMaxNameLength);
  }
  if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return MakeError(ErrorCode::kInvalidArgument, "name={:?} is not a valid directory entry", name);
  }
  return {};
}

}  // namespace epochfs
