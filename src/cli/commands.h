// The command groups of the `epochfs` program. Each is defined in its own source file.
#pragma once

#include "cli/command.h"

namespace epochfs {
namespace bench {
struct BenchOptions;
}  // namespace bench

// Returns the options that the command will run with, for a caller to change their defaults.
bench::BenchOptions& AddBenchCommand(Command root);
void AddClientCommand(Command root);
void AddFsckCommand(Command root);
void AddInfoCommand(Command root);
void AddKeyCommand(Command root);
void AddMapCommand(Command root);
void AddNodeCommand(Command root);
void AddPoolCommand(Command root);
void AddQuotaCommand(Command root);
void AddUsageCommand(Command root);
void AddShardCommand(Command root);
void AddSnapshotCommand(Command root);
void AddStatusCommand(Command root);
void AddTopCommand(Command root);
void AddClusterCommand(Command root);
void AddFeedCommand(Command root);
void AddServeCommand(Command root);
void AddMountCommand(Command root);
void AddTreeCommands(Command root);

// Converts the command line of mount(8)'s helper, `mount.epochfs CONFIG MOUNT_POINT [-o OPTIONS]`,
// to that of `epochfs mount`.
std::vector<std::string> TranslateMountHelperArguments(std::vector<std::string> arguments);

}  // namespace epochfs
