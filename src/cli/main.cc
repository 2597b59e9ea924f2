#include <sys/resource.h>

#include "cli/commands.h"

namespace epochfs {
namespace {

// The order here is the order in --help.
void AddCommands([[maybe_unused]] Command root) {}

// A server holds a descriptor per connection, and the usual soft limit is only 1,024.
void RaiseDescriptorLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  epochfs::RaiseDescriptorLimit();
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
