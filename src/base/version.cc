#include "base/version.h"

namespace epochfs {

std::string_view GetVersion() { return EPOCHFS_VERSION; }

}  // namespace epochfs
