#include "cli/cluster/node_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <filesystem>

#include "base/file_descriptor.h"
#include "base/text_file.h"

namespace epochfs {
namespace {

constexpr Duration kGracefulStopTimeout = 10s;
constexpr Duration kKillTimeout = 120s;
constexpr off_t kLogTailSize = 1500;
constexpr struct flock kWholeFileLock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};

// A process, by a descriptor that never refers to another one even if the pid is reused.
struct Process {
  const NodeConfig* node;
  FileDescriptor pid_descriptor;
};

std::string GetLockPath(const ClusterConfig& config, const NodeConfig& node) {
  return config.ResolvePath(fmt::format("run/{}.lock", node.name));
}

std::string GetLogPath(const ClusterConfig& config, const NodeConfig& node) {
  return config.ResolvePath(fmt::format("logs/{}.log", node.name));
}

Result<FileDescriptor> OpenFile(const std::string& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!file.is_valid()) return MakeSystemError(errno, path);
  return file;
}

std::string ReadLogTail(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t offset = std::max<off_t>(lseek(file.get(), 0, SEEK_END) - kLogTailSize, 0);
  std::string tail(kLogTailSize, '\0');
  tail.resize(std::max<ssize_t>(pread(file.get(), tail.data(), tail.size(), offset), 0));
  return offset == 0 ? tail : tail.substr(tail.find('\n') + 1);
}

std::vector<char*> MakeArgumentVector(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1, nullptr);
  for (size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = arguments[index].data();
  return pointers;
}

// Runs between fork and exec, so it makes only async-signal-safe calls.
[[noreturn]] void ExecuteDaemon(char* const* arguments, int input, int output, int lock) {
  if (fcntl(lock, F_SETLK, &kWholeFileLock) != 0) _exit(EXIT_FAILURE);
  setsid();
  dup2(input, STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  fcntl(lock, F_SETFD, 0);
  if (chdir("/") == 0) execv(arguments[0], arguments);
  _exit(EXIT_FAILURE);
}

// glibc 2.36 declares its pidfd functions without C linkage, hence the raw system calls.
Result<std::vector<Process>> OpenProcesses(const ClusterConfig& config,
                                           std::span<const NodeConfig> nodes) {
  std::vector<Process> processes;
  for (const NodeConfig& node : nodes) {
    ASSIGN_OR_RETURN(const std::optional<pid_t> pid, FindNodePid(config, node));
    if (!pid) continue;
    FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
    const int error_number = errno;
    // The descriptor refers to the node only if the same pid still holds the lock.
    ASSIGN_OR_RETURN(const std::optional<pid_t> current_pid, FindNodePid(config, node));
    if (current_pid != pid) continue;
    if (!descriptor.is_valid()) {
      return MakeSystemError(error_number, fmt::format("open {} with pid={}", node.name, *pid));
    }
    processes.push_back({&node, std::move(descriptor)});
  }
  return processes;
}

Status SendSignal(const Process& process, int signal_number) {
  if (syscall(SYS_pidfd_send_signal, process.pid_descriptor.get(), signal_number, nullptr, 0) !=
          0 &&
      errno != ESRCH) {
    return MakeSystemError(errno, "send a signal to " + process.node->name);
  }
  return {};
}

Status WaitForExit(const std::vector<Process>& processes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const Process& process : processes) {
    pollfd request{.fd = process.pid_descriptor.get(), .events = POLLIN};
    const int64_t remaining_ms = (deadline - std::chrono::steady_clock::now()) / 1ms;
    if (poll(&request, 1, static_cast<int>(std::max<int64_t>(remaining_ms, 0))) != 1) {
      return MakeError(ErrorCode::kTimeout, "{} did not exit within {} s", process.node->name,
                       ToSeconds(timeout));
    }
  }
  return {};
}

}  // namespace

Result<std::optional<pid_t>> FindNodePid(const ClusterConfig& config, const NodeConfig& node) {
  const std::string path = GetLockPath(config, node);
  const Result<FileDescriptor> file = OpenFile(path, O_RDONLY);
  if (HasErrorCode(file, ErrorCode::kNotFound)) return std::nullopt;
  if (!file) return std::unexpected(file.error());
  struct flock lock = kWholeFileLock;
  if (fcntl(file->get(), F_GETLK, &lock) != 0) return MakeSystemError(errno, path);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

std::vector<std::string> MakeServeCommand(const ClusterConfig& config, const NodeConfig& node) {
  return {std::filesystem::read_symlink("/proc/self/exe"), "serve",
          std::string(GetNodeRoleName(node.role)), "--name=" + node.name,
          "--config=" + config.path};
}

Status StartNodeProcess(const ClusterConfig& config, const NodeConfig& node) {
  RETURN_IF_ERROR(CreateDirectoryTree(config.ResolvePath("run")));
  RETURN_IF_ERROR(CreateDirectoryTree(config.ResolvePath("logs")));
  ASSIGN_OR_RETURN(const FileDescriptor input, OpenFile("/dev/null", O_RDONLY));
  ASSIGN_OR_RETURN(const FileDescriptor log,
                   OpenFile(GetLogPath(config, node), O_WRONLY | O_CREAT | O_APPEND));
  ASSIGN_OR_RETURN(const FileDescriptor lock,
                   OpenFile(GetLockPath(config, node), O_RDWR | O_CREAT));
  std::vector<std::string> arguments = MakeServeCommand(config, node);
  const std::vector<char*> argument_vector = MakeArgumentVector(arguments);

  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeSystemError(errno, "pipe2");
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError(errno, "fork " + node.name);
  if (pid == 0) ExecuteDaemon(argument_vector.data(), input.get(), log.get(), lock.get());

  // The pipe ends at the child's exec or exit, and therefore after its attempt to take the lock.
  write_end = {};
  char unused = 0;
  if (read(read_end.get(), &unused, 1) < 0) return MakeSystemError(errno, "start " + node.name);
  return {};
}

Status CheckNodesAreRunning(const ClusterConfig& config, std::span<const NodeConfig> nodes) {
  for (const NodeConfig& node : nodes) {
    ASSIGN_OR_RETURN(const std::optional<pid_t> pid, FindNodePid(config, node));
    if (pid) continue;
    const std::string log_path = GetLogPath(config, node);
    return MakeError(ErrorCode::kUnavailable, "{} exited. The end of {}:\n{}", node.name, log_path,
                     ReadLogTail(log_path));
  }
  return {};
}

Status StopNodeProcesses(const ClusterConfig& config, std::span<const NodeConfig> nodes) {
  ASSIGN_OR_RETURN(const std::vector<Process> processes, OpenProcesses(config, nodes));
  for (const Process& process : processes) {
    // On SIGTERM, an etcd leader spends seconds on a handover to members that are also stopping.
    RETURN_IF_ERROR(SendSignal(process, process.node->role == NodeRole::kEtcd ? SIGKILL : SIGTERM));
    RETURN_IF_ERROR(SendSignal(process, SIGCONT));
  }
  if (WaitForExit(processes, kGracefulStopTimeout)) return {};
  for (const Process& process : processes) RETURN_IF_ERROR(SendSignal(process, SIGKILL));
  return WaitForExit(processes, kKillTimeout);
}

Status ExecuteProgram(std::vector<std::string> arguments) {
  execvp(arguments.front().c_str(), MakeArgumentVector(arguments).data());
  return MakeSystemError(errno, "execute " + arguments.front());
}

}  // namespace epochfs
