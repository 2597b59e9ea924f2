// The client side of the scale scenarios. tests/scale runs these commands; see docs/sizing.md.
#include "client_set.h"

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, [](epochfs::Command root) {
    epochfs::bench::AddBarrierCommand(root);
    epochfs::bench::AddConsumeCommand(root);
    epochfs::bench::AddFullMarkCommand(root);
    epochfs::bench::AddPopulateCommand(root);
    epochfs::bench::AddWatchCommand(root);
    epochfs::bench::AddWritersCommand(root);
  });
}
