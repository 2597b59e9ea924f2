#pragma once

#include <string_view>

namespace epochfs {

// Each directory shows its snapshots under this name, unless it has a real entry of that name.
inline constexpr std::string_view kSnapshotListName = ".snapshots";

}  // namespace epochfs
