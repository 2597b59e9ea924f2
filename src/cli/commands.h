// The command groups of the `epochfs` program. Each is defined in its own source file.
#pragma once

#include "cli/command.h"

namespace epochfs {

void AddBenchCommand(Command root);
void AddClusterCommand(Command root);
void AddServeCommand(Command root);

}  // namespace epochfs
