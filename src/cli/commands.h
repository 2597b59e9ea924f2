// The command groups of the `epochfs` program. Each is defined in its own source file.
#pragma once

#include "cli/command.h"

namespace epochfs {

void AddBenchCommand(Command root);
void AddClientCommand(Command root);
void AddMapCommand(Command root);
void AddNodeCommand(Command root);
void AddPoolCommand(Command root);
void AddStatusCommand(Command root);
void AddClusterCommand(Command root);
void AddFeedCommand(Command root);
void AddServeCommand(Command root);

}  // namespace epochfs
