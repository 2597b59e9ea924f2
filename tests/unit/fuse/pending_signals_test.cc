#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "fuse/caller/caller_inspector.h"
#include "fuse/pages/mapping_processes.h"

namespace epochfs::fuse {
namespace {

// A signal stays pending in a stopped process, as in one that waits for a reply.
bool IsFatal(int signal_number) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    std::ignore = signal(signal_number, SIG_DFL);
    std::ignore = signal(SIGUSR2, [](int) {});
    std::ignore = raise(SIGSTOP);
    _exit(0);
  }
  waitpid(child_id, nullptr, WUNTRACED);
  kill(child_id, signal_number);
  const bool is_fatal = GetProcInspector().HasFatalSignalPending(child_id);
  kill(child_id, SIGKILL);
  waitpid(child_id, nullptr, 0);
  return is_fatal;
}

TEST(PendingSignalsTest, EachUnhandledSignalThatEndsAProcessIsFatal) {
  if (!IsFatal(SIGTERM)) GTEST_SKIP() << "a tracer may be hidden from this PID namespace";
  for (const int signal_number : {SIGABRT, SIGXCPU, SIGALRM, SIGUSR1, SIGRTMAX})
    EXPECT_TRUE(IsFatal(signal_number)) << signal_number;
  for (const int signal_number : {SIGUSR2, SIGCHLD, SIGTSTP, SIGSTOP, SIGWINCH})
    EXPECT_FALSE(IsFatal(signal_number)) << signal_number;
}

TEST(PendingSignalsTest, SignalForAnEarlierProcessWithTheSameIdIsNotSent) {
  const pid_t child_id = fork();
  while (child_id == 0) pause();
  const ProcessIdentity child = ProcessIdentity::Read(child_id).value();
  ProcessIdentity{child_id, child.inode_number + 1}.SendSignal(SIGKILL);
  child.SendSignal(SIGTERM);
  int status = 0;
  waitpid(child_id, &status, 0);
  EXPECT_EQ(WTERMSIG(status), SIGTERM);
}

}  // namespace
}  // namespace epochfs::fuse
