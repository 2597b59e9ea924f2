#include "cli/commands.h"

namespace epochfs {
namespace {

// The order here is the order in --help.
void AddCommands(Command root) {
  AddClusterCommand(root);
  AddServeCommand(root);
  AddStatusCommand(root);
  AddClientCommand(root);
  AddPoolCommand(root);
  AddNodeCommand(root);
  AddMapCommand(root);
  AddFeedCommand(root);
  AddBenchCommand(root);
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
