#include "fuse/caller/caller.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <sstream>

#include "base/text_file.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kCacheTimeout = 1s;
constexpr int kInitialGroupCapacity = 64;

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

// `status` is the content of /proc/TID/status.
uint64_t ParseBitSet(const std::string& status, std::string_view field) {
  const size_t offset = status.find(field);
  return offset == std::string::npos ? 0
                                     : std::strtoull(&status[offset + field.size()], nullptr, 16);
}

// `id_map` is the content of /proc/TID/uid_map or gid_map.
void ParseIdMap(const std::string& id_map,
                google::protobuf::RepeatedPtrField<pb::IdRange>& ranges) {
  std::istringstream lines(id_map);
  for (uint32_t inner_id = 0, first_id = 0, count = 0; lines >> inner_id >> first_id >> count;) {
    pb::IdRange& range = *ranges.Add();
    range.set_first_id(first_id);
    range.set_count(count);
  }
}

// Adds the ids of the thread's user namespace, if that is not the mount's and the thread has a
// capability on files there. The kernel checks the particular capability.
void ReadMappedIds(pid_t thread_id, Credentials& credentials) {
  constexpr uint64_t kFileCapabilities =
      1U << CAP_CHOWN | 1U << CAP_DAC_OVERRIDE | 1U << CAP_DAC_READ_SEARCH | 1U << CAP_FOWNER;
  static const std::string kOwnUidMap = ReadTextFile("/proc/self/uid_map").value_or("");
  const auto read_file = [thread_id](std::string_view name) {
    return ReadTextFile(fmt::format("/proc/{}/{}", thread_id, name)).value_or("");
  };
  const std::string uid_map = read_file("uid_map");
  if (uid_map == kOwnUidMap ||
      (ParseBitSet(read_file("status"), "\nCapEff:") & kFileCapabilities) == 0)
    return;
  ParseIdMap(uid_map, *credentials.mutable_mapped_uids());
  ParseIdMap(read_file("gid_map"), *credentials.mutable_mapped_gids());
}

// `states` has the state letters of /proc/TID/status. Reading /proc/TID/stat would deadlock with an
// exec that waits for a flush request.
bool HasStateOrExited(pid_t thread_id, std::string_view states) {
  constexpr std::string_view kField = "\nState:\t";
  const Result<std::string> status = ReadTextFile(fmt::format("/proc/{}/status", thread_id));
  // The hidepid option of /proc hides live threads too.
  if (!status) return sched_getscheduler(thread_id) < 0 && errno == ESRCH;
  const size_t offset = status->find(kField);
  return offset != std::string::npos && states.contains((*status)[offset + kField.size()]);
}

}  // namespace

Credentials CredentialCache::GetCredentials(fuse_req_t request, TimePoint now) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  Credentials credentials;
  if (caller.uid != 0) {
    if (now >= expiry_time_) {
      credentials_by_caller_.clear();
      expiry_time_ = now + kCacheTimeout;
    }
    const auto [entry, is_new] =
        credentials_by_caller_.try_emplace({caller.pid, caller.uid, caller.gid});
    if (is_new) {
      const std::vector<gid_t> groups = ReadGroups(request);
      entry->second.mutable_supplementary_gids()->Add(groups.begin(), groups.end());
      ReadMappedIds(caller.pid, entry->second);
    }
    credentials = entry->second;
  }
  credentials.set_uid(caller.uid);
  credentials.set_gid(caller.gid);
  credentials.set_umask(caller.umask);
  return credentials;
}

void CredentialCache::ExpireEntry(fuse_req_t request) {
  const fuse_ctx& caller = *fuse_req_ctx(request);
  credentials_by_caller_.erase({caller.pid, caller.uid, caller.gid});
}

std::string SystemCallFiles::ReadText(pid_t thread_id) {
  std::array<char, 256> buffer;
  std::shared_ptr<FileDescriptor> file = files_.Find(thread_id).value_or(nullptr);
  const auto read_file = [&] { return pread(file->get(), buffer.data(), buffer.size(), 0); };
  ssize_t size = file ? read_file() : -1;
  if (size < 0) {  // A file stays bound to its thread when another one reuses the id.
    file = std::make_shared<FileDescriptor>(
        open(fmt::format("/proc/{}/syscall", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
    files_.Store(thread_id, file);
    size = read_file();
  }
  return size < 0 ? "" : std::string(buffer.data(), size);
}

bool HasFatalSignalPending(pid_t thread_id) {
  const std::string status = ReadTextFile(fmt::format("/proc/{}/status", thread_id)).value_or("");
  const auto get_signal_set = [&](std::string_view field) { return ParseBitSet(status, field); };
  const uint64_t unhandled_signals =
      (get_signal_set("\nSigPnd:") | get_signal_set("\nShdPnd:")) &
      ~(get_signal_set("\nSigBlk:") | get_signal_set("\nSigIgn:") | get_signal_set("\nSigCgt:"));
  // A tracer can suppress any other signal. Its process would then repeat a call that takes effect.
  if (!status.contains("\nTracerPid:\t0\n")) return (unhandled_signals >> (SIGKILL - 1) & 1) != 0;
  // The kernel converts most unhandled signals to SIGKILL, but not while another signal is pending.
  return std::ranges::any_of(
      std::array{SIGKILL, SIGTERM, SIGINT, SIGQUIT, SIGHUP},
      [&](int signal_number) { return (unhandled_signals >> (signal_number - 1) & 1) != 0; });
}

bool IsSleepingOrExited(pid_t thread_id) { return HasStateOrExited(thread_id, "SZ"); }

bool IsBlockedOrExited(pid_t thread_id) { return HasStateOrExited(thread_id, "SZDTtI"); }

bool IsInUninterruptibleSleepOrExited(pid_t thread_id) { return HasStateOrExited(thread_id, "DZ"); }

Duration ReadCpuTime(pid_t thread_id) {
  const auto text = ReadTextFile(fmt::format("/proc/{0}/task/{0}/schedstat", thread_id));
  return text ? Duration(std::strtoll(text->c_str(), nullptr, 10)) : Duration::max();
}

bool IsBlockedOnPage(pid_t thread_id) {
  return ReadTextFile(fmt::format("/proc/self/task/{}/wchan", thread_id))
      .value_or("")
      .starts_with("folio_");
}

pid_t ReadProcessId(pid_t thread_id) {
  constexpr std::string_view kField = "\nTgid:";
  const std::string status = ReadTextFile(fmt::format("/proc/{}/status", thread_id)).value_or("");
  const size_t offset = status.find(kField);
  return offset == std::string::npos ? 0 : std::stoi(status.substr(offset + kField.size()));
}

}  // namespace epochfs::fuse
