#include "fuse/session/connection_watchdog.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <span>

#include "base/file_descriptor.h"

namespace epochfs::fuse {
namespace {

// Containers seldom have fusectl in /sys, and only a privileged process can mount it.
FileDescriptor OpenControlDirectory() {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (context.is_valid() && fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0)
    return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  return FileDescriptor(open("/sys/fs/fuse/connections", O_PATH | O_CLOEXEC));
}

// The descriptor stays bound to its connection, also when the device number is reused.
Result<FileDescriptor> OpenAbortFile(const std::string& mount_point) {
  struct statx root{};
  if (statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, /*mask=*/0, &root) != 0)
    return MakeSystemError(errno, "statx " + mount_point);
  const std::string path = fmt::format("{}/abort", root.stx_dev_minor);
  const FileDescriptor directory = OpenControlDirectory();
  if (!directory.is_valid()) return MakeSystemError(errno, "fusectl");
  FileDescriptor file(openat(directory.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError(errno, "/sys/fs/fuse/connections/" + path);
  return file;
}

// A core dump waits for every thread, and until then none of them exits.
bool IsDumpingCore(const std::string& status_path) {
  const FileDescriptor file(open(status_path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 16384> status{};
  return read(file.get(), status.data(), status.size() - 1) > 0 &&
         std::string_view(status.data()).contains("\nCoreDumping:\t1");
}

// `abort_files` are sorted. Makes only async-signal-safe calls. The kernel sends the signal when
// the parent thread exits.
[[noreturn]] void AbortAtParentExit(std::span<const FileDescriptor> abort_files, pid_t parent_id,
                                    const std::string& parent_status_path,
                                    const std::function<Duration()>& run_check) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  // A signal for the mount's process group or name must not end this process too.
  setsid();
  prctl(PR_SET_NAME, "fuse-watchdog");
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  unsigned first_descriptor = 0;
  for (const FileDescriptor& file : abort_files) {
    const auto descriptor = static_cast<unsigned>(file.get());
    if (descriptor > first_descriptor) close_range(first_descriptor, descriptor - 1, 0);
    first_descriptor = descriptor + 1;
  }
  close_range(first_descriptor, ~0U, 0);
  std::ignore = signal(SIGCHLD, SIG_IGN);
  sigdelset(&signals, SIGCHLD);
  while (getppid() == parent_id && !IsDumpingCore(parent_status_path)) {
    const timespec timeout =
        absl::ToTimespec(absl::FromChrono(std::min<Duration>(run_check(), 1s)));
    if (sigtimedwait(&signals, nullptr, &timeout) == SIGRTMIN) break;
  }
  for (const FileDescriptor& file : abort_files) std::ignore = write(file.get(), "1", 1);
  _exit(0);
}

}  // namespace

ConnectionWatchdog::~ConnectionWatchdog() {
  if (child_id_ < 0) return;
  kill(child_id_, SIGRTMIN);  // The abort also ends the blocked children of `run_check`.
  waitpid(child_id_, nullptr, 0);
}

Status ConnectionWatchdog::Start(const std::vector<std::string>& mount_points,
                                 const std::function<Duration()>& run_check) {
  std::vector<FileDescriptor> abort_files;
  for (const std::string& mount_point : mount_points) {
    ASSIGN_OR_RETURN(abort_files.emplace_back(), OpenAbortFile(mount_point));
  }
  std::ranges::sort(abort_files, {}, &FileDescriptor::get);
  const pid_t parent_id = getpid();
  const std::string status_path = fmt::format("/proc/{}/status", parent_id);
  child_id_ = fork();
  if (child_id_ < 0) return MakeSystemError(errno, "fork");
  if (child_id_ == 0) AbortAtParentExit(abort_files, parent_id, status_path, run_check);
  prctl(PR_SET_PTRACER, child_id_);  // Lets `run_check` copy descriptors of this process.
  return {};
}

}  // namespace epochfs::fuse
