#include "fuse/caller.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "base/text_file.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kCacheTimeout = 1s;
constexpr int kInitialGroupCapacity = 64;
constexpr Duration kMinSleepPollInterval = 10us;
constexpr Duration kMaxSleepPollInterval = 30s;
// The fields of /proc/TID/syscall: the number, six arguments, the stack and instruction pointers.
constexpr size_t kCallFieldCount = 9;
constexpr size_t kFlagsFieldIndex = 6;
// No 32-bit call with one of these numbers, or with that of pwritev2, changes a file's content.
constexpr std::array kCallsWithoutFlags{SYS_write,     SYS_pwrite64,       SYS_writev,
                                        SYS_pwritev,   SYS_sendfile,       SYS_splice,
                                        SYS_ftruncate, SYS_copy_file_range};

// Returns no groups for a thread outside this process's PID namespace.
std::vector<gid_t> ReadGroups(fuse_req_t request) {
  std::vector<gid_t> groups;
  int group_count = kInitialGroupCapacity;
  while (group_count > std::ssize(groups)) {
    groups.resize(group_count);
    group_count = fuse_req_getgroups(request, group_count, groups.data());
  }
  groups.resize(std::max(group_count, 0));
  return groups;
}

WriteCall ParseWriteCall(const std::string& call) {
  const std::vector<std::string> fields = absl::StrSplit(call, ' ');
  if (fields.size() != kCallFieldCount) return {};
  const int call_number = std::stoi(fields.front());
  // A worker of io_uring has no instruction pointer, and the arguments of an unrelated call.
  if (fields.back() == "0x0\n" || call_number == SYS_io_submit ||
      call_number == SYS_io_uring_enter) {
    return {.type = WriteCall::Type::kAsynchronous};
  }
  if (call_number == SYS_pwritev2) {
    return {.type = WriteCall::Type::kSynchronous,
            .flags = static_cast<int>(std::stoull(fields[kFlagsFieldIndex], nullptr, 16))};
  }
  if (std::ranges::count(kCallsWithoutFlags, call_number) == 0) return {};
  return {.type = WriteCall::Type::kSynchronous};
}

}  // namespace

Credentials CredentialCache::GetCredentials(fuse_req_t request, TimePoint now) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  Credentials credentials;
  credentials.set_uid(caller.uid);
  credentials.set_gid(caller.gid);
  if (caller.uid == 0) return credentials;
  if (now >= expiry_time_) {
    groups_by_caller_.clear();
    expiry_time_ = now + kCacheTimeout;
  }
  const auto [entry, is_new] = groups_by_caller_.try_emplace({caller.pid, caller.uid, caller.gid});
  if (is_new) entry->second = ReadGroups(request);
  credentials.mutable_supplementary_gids()->Add(entry->second.begin(), entry->second.end());
  return credentials;
}

bool HasFatalSignalPending(pid_t thread_id) {
  const std::string status = ReadTextFile(fmt::format("/proc/{}/status", thread_id)).value_or("");
  const auto get_signal_set = [&](std::string_view field) -> uint64_t {
    const size_t offset = status.find(field);
    return offset == std::string::npos ? 0
                                       : std::strtoull(&status[offset + field.size()], nullptr, 16);
  };
  const uint64_t unhandled_signals =
      (get_signal_set("\nSigPnd:") | get_signal_set("\nShdPnd:")) &
      ~(get_signal_set("\nSigBlk:") | get_signal_set("\nSigIgn:") | get_signal_set("\nSigCgt:"));
  // The kernel converts most unhandled signals to SIGKILL, but not while another signal is pending.
  return std::ranges::any_of(
      std::array{SIGKILL, SIGTERM, SIGINT, SIGQUIT, SIGHUP},
      [&](int signal_number) { return (unhandled_signals >> (signal_number - 1) & 1) != 0; });
}

// /proc/TID/stat would deadlock with an exec that waits for a flush request.
bool IsAsleepOrGone(pid_t thread_id) {
  const Result<std::string> status = ReadTextFile(fmt::format("/proc/{}/status", thread_id));
  // The hidepid option of /proc hides live threads too.
  if (!status) return sched_getscheduler(thread_id) < 0 && errno == ESRCH;
  return status->contains("\nState:\tS") || status->contains("\nState:\tZ");
}

Duration ReadCpuTime(pid_t thread_id) {
  const std::string text = ReadTextFile(fmt::format("/proc/{}/schedstat", thread_id)).value_or("");
  return std::chrono::nanoseconds(std::strtoll(text.c_str(), nullptr, 10));
}

Task<Result<WriteCall>> ReadWriteCall(Runtime& runtime, pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/syscall", thread_id);
  for (Duration delay = kMinSleepPollInterval; delay < kMaxSleepPollInterval; delay *= 2) {
    const std::string call = ReadTextFile(path).value_or("");
    if (!call.starts_with("running")) co_return ParseWriteCall(call);
    co_await runtime.Sleep(delay);  // The thread has yet to block.
  }
  co_return MakeError(ErrorCode::kIo, "thread_id={} does not wait for its request", thread_id);
}

}  // namespace epochfs::fuse
