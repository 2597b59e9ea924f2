#include "cli/daemon.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <cstdlib>

#include "base/log.h"

namespace epochfs {

Result<Daemon> Daemon::Fork(const std::string& log_path) {
  Daemon daemon;
  daemon.log_file_ =
      FileDescriptor(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!daemon.log_file_.is_valid()) return MakeSystemError(errno, log_path);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError(errno, "pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  daemon.ready_pipe_ = FileDescriptor(pipe_ends[1]);
  const pid_t child_pid = fork();
  if (child_pid < 0) return MakeSystemError(errno, "fork");
  if (child_pid == 0) return daemon;

  daemon.ready_pipe_ = {};
  if (char byte = 0; read(read_end.get(), &byte, 1) == 1) _exit(EXIT_SUCCESS);
  waitpid(child_pid, nullptr, 0);
  _exit(EXIT_FAILURE);
}

void Daemon::Detach() {
  CHECK(setsid() >= 0 && chdir("/") == 0);
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    CHECK(dup2(log_file_.get(), descriptor) == descriptor);
  }
  std::ignore = write(ready_pipe_.get(), "", 1);
}

}  // namespace epochfs
