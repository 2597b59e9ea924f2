#include "fuse/session/connection_watchdog.h"

#include <absl/cleanup/cleanup.h>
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

// `kept_descriptors` are sorted.
void CloseOtherDescriptors(std::span<const int> kept_descriptors) {
  int first_descriptor = 0;
  for (const int descriptor : kept_descriptors) {
    if (descriptor > first_descriptor) close_range(first_descriptor, descriptor - 1, 0);
    first_descriptor = descriptor + 1;
  }
  close_range(first_descriptor, ~0U, 0);
}

int GetReleaseSignal() { return SIGRTMIN + 1; }

// Makes only async-signal-safe calls. The kernel sends SIGRTMIN when the parent thread exits.
[[noreturn]] void WatchParent(std::span<const FileDescriptor> abort_files, pid_t parent_id,
                              const std::string& parent_status_path, const PageLeaseTable& leases,
                              PageLeaseTable::Devices devices) {
  sigset_t signals;
  sigfillset(&signals);
  // A signal for the mount's process group or name must not end this process too.
  setsid();
  prctl(PR_SET_NAME, "fuse-watchdog");
  prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  std::ignore = signal(SIGCHLD, SIG_IGN);
  sigdelset(&signals, SIGCHLD);
  const auto wait_for_signal = [&](Duration timeout) {
    if (getppid() != parent_id || IsDumpingCore(parent_status_path)) return SIGRTMIN;
    const timespec time = absl::ToTimespec(absl::FromChrono(std::min<Duration>(timeout, 1s)));
    return sigtimedwait(&signals, nullptr, &time);
  };
  int signal_number = 0;
  while (signal_number != SIGRTMIN && signal_number != GetReleaseSignal())
    signal_number = wait_for_signal(leases.DropExpiredPages(devices));
  leases.DropAllPages(devices);
  close(devices.visible);
  close(devices.hidden);
  // After an abort, the parent's libfuse would not unmount.
  while (signal_number != SIGRTMIN) signal_number = wait_for_signal(1s);
  for (const FileDescriptor& file : abort_files) std::ignore = write(file.get(), "1", 1);
  _exit(0);
}

}  // namespace

ConnectionWatchdog::~ConnectionWatchdog() {
  if (child_id_ < 0) return;
  kill(child_id_, SIGRTMIN);  // The abort also ends the blocked drops of pages.
  waitpid(child_id_, nullptr, 0);
}

Status ConnectionWatchdog::Start(const std::vector<std::string>& mount_points,
                                 const PageLeaseTable& leases, PageLeaseTable::Devices devices) {
  std::vector<FileDescriptor> abort_files;
  for (const std::string& mount_point : mount_points) {
    ASSIGN_OR_RETURN(abort_files.emplace_back(), OpenAbortFile(mount_point));
  }
  std::vector kept_descriptors{devices.visible, devices.hidden};
  for (const FileDescriptor& file : abort_files) kept_descriptors.push_back(file.get());
  std::ranges::sort(kept_descriptors);
  const pid_t parent_id = getpid();
  const std::string status_path = fmt::format("/proc/{}/status", parent_id);
  // A signal that precedes the child's first instruction must not end it.
  sigset_t signals;
  sigset_t previous_signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  child_id_ = fork();
  if (child_id_ < 0) return MakeSystemError(errno, "fork");
  if (child_id_ > 0) return {};
  CloseOtherDescriptors(kept_descriptors);
  WatchParent(abort_files, parent_id, status_path, leases, devices);
}

void ConnectionWatchdog::ReleaseDevices() const {
  if (child_id_ > 0) kill(child_id_, GetReleaseSignal());
}

}  // namespace epochfs::fuse
