#pragma once

#include "cli/command.h"

namespace epochfs {

// Adds `upgrade` to the command group `cluster`.
void AddUpgradeCommand(Command cluster);

}  // namespace epochfs
