// The keys to which a consumer belongs, as one string of comma-separated names.
#pragma once

#include <absl/strings/str_split.h>

#include <string>
#include <vector>

#include "rpc/keyring.h"

namespace epochfs {

inline std::vector<std::string> SplitKeyNames(const std::string& key_names) {
  return absl::StrSplit(key_names, ',');
}

inline Status CheckKeyNames(const std::string& key_names) {
  constexpr size_t kMaxKeyCount = 64;
  const std::vector<std::string> names = SplitKeyNames(key_names);
  if (names.size() > kMaxKeyCount) {
    return MakeError(ErrorCode::kTooLarge, "key_count={} exceeds the limit of {} for one consumer",
                     names.size(), kMaxKeyCount);
  }
  for (const std::string& name : names) RETURN_IF_ERROR(CheckKeyName(name));
  return {};
}

}  // namespace epochfs
