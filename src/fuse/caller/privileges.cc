#include "fuse/caller/privileges.h"

#include <fmt/ranges.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <vector>

#include "base/text_file.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {
namespace {

constexpr auto kRequiredCapabilities = std::to_array<std::pair<int, std::string_view>>({
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
    {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
    {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
});
// PROC_USER_INIT_INO. The capabilities of any other user namespace do not cover the host's callers.
constexpr ino_t kInitialUserNamespaceInode = 0xEFFFFFFD;

std::vector<std::string_view> ListMissingCapabilities() {
  std::vector<std::string_view> names;
  for (const auto& [capability, name] : kRequiredCapabilities) {
    if (!HasCapability(gettid(), capability)) names.push_back(name);
  }
  return names;
}

}  // namespace

bool HasCapability(pid_t thread_id, int capability) {
  struct stat user_namespace{.st_ino = kInitialUserNamespaceInode};  // If the kernel has no others.
  stat(fmt::format("/proc/{}/ns/user", thread_id).c_str(), &user_namespace);
  if (user_namespace.st_ino != kInitialUserNamespaceInode) return false;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = thread_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, &sets) == 0 &&
         (sets.at(CAP_TO_INDEX(capability)).effective & CAP_TO_MASK(capability)) != 0;
}

Status CheckWritePrivileges() {
  if (const auto names = ListMissingCapabilities(); !names.empty()) {
    return MakeError(ErrorCode::kNotPermitted,
                     "a writable mount needs {} in the host's user namespace; mount with sudo, or "
                     "read-only with -o ro",
                     fmt::join(names, ", "));
  }
  if (ReadTextFile("/proc/sys/kernel/yama/ptrace_scope") == "3\n") {
    return MakeError(ErrorCode::kNotPermitted,
                     "a writable mount needs ptrace access, which kernel.yama.ptrace_scope=3 "
                     "denies; boot with a lower value, or mount read-only with -o ro");
  }
  // The field has one id for each namespace from that of /proc down to that of this process.
  if (!ReadTextFile("/proc/self/status")
           .value_or("")
           .contains(fmt::format("\nNSpid:\t{}\n", getpid()))) {
    return MakeError(ErrorCode::kNotPermitted,
                     "a writable mount needs the /proc of its own PID namespace; mount that, or "
                     "mount read-only with -o ro");
  }
  if (!GetProcInspector().IsInKernelFunction(gettid(), {}).has_value()) {
    return MakeError(ErrorCode::kNotPermitted,
                     "a writable mount needs /proc/PID/stack with symbol names; use a kernel with "
                     "CONFIG_STACKTRACE and CONFIG_KALLSYMS, or mount read-only with -o ro");
  }
  return {};
}

}  // namespace epochfs::fuse
