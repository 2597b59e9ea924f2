#include <algorithm>

#include "cli/commands.h"

namespace epochfs {
namespace {

// The order here is the order in --help.
void AddCommands(Command root) {
  AddClusterCommand(root);
  AddServeCommand(root);
  AddStatusCommand(root);
  AddTopCommand(root);
  AddInfoCommand(root);
  AddFsckCommand(root);
  AddClientCommand(root);
  AddKeyCommand(root);
  AddPoolCommand(root);
  AddQuotaCommand(root);
  AddUsageCommand(root);
  AddSnapshotCommand(root);
  AddNodeCommand(root);
  AddShardCommand(root);
  AddMapCommand(root);
  AddFeedCommand(root);
  AddMountCommand(root);
  AddTreeCommands(root);
  AddBenchCommand(root);
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  std::vector<std::string> arguments(argv, argv + argc);
  if (arguments.at(0).ends_with("mount.epochfs")) {
    arguments = epochfs::TranslateMountHelperArguments(std::move(arguments));
  }
  std::vector<const char*> pointers(arguments.size());
  std::ranges::transform(arguments, pointers.begin(), &std::string::c_str);
  return epochfs::Command::RunProgram(std::ssize(pointers), pointers.data(), epochfs::AddCommands);
}
