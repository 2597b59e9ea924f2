#pragma once

#include <string_view>

namespace epochfs {

// Returns the release number and, for a build from a Git checkout, the commit.
std::string_view GetVersion();

}  // namespace epochfs
