#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <climits>
#include <csignal>
#include <sstream>

#include "base/file_descriptor.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/descriptor_limit.h"
#include "fuse/caller/io_uring_queues.h"
#include "fuse/caller/proc_file_cache.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kInitialPidNamespaceInode = 0xEFFFFFFC;  // PROC_PID_INIT_INO.
// The fields of /proc/TID/syscall: the number, six arguments, the stack and instruction pointers.
constexpr size_t kFieldCount = 9;
constexpr size_t kFlagsFieldIndex = 6;
constexpr size_t kStackPointerFieldIndex = 7;
// The descriptors are among the first three arguments. No 32-bit call with one of these numbers
// accesses a file's content.
constexpr std::array kSynchronousCalls{
    SYS_read,     SYS_pread64,  SYS_readv,           SYS_preadv,   SYS_preadv2,
    SYS_write,    SYS_pwrite64, SYS_writev,          SYS_pwritev,  SYS_pwritev2,
    SYS_sendfile, SYS_splice,   SYS_copy_file_range, SYS_ftruncate};
constexpr size_t kDescriptorArgumentCount = 3;
// The kernel functions of those calls. Neither io_uring nor a core dump uses one.
constexpr auto kSynchronousFunctions =
    std::to_array<std::string_view>({"vfs_read", "vfs_write", "do_readv", "do_writev", "do_preadv",
                                     "do_pwritev", "do_sendfile", "do_splice"});
// The default action of any other signal ends the process.
constexpr std::array kNonFatalSignals{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP,
                                      SIGTTIN, SIGTTOU, SIGURG,  SIGWINCH};

#ifdef __x86_64__
// The i386 numbers of the calls that write, with their 64-bit numbers. A 64-bit thread can have a
// low stack too, but none of its calls with one of these numbers takes a descriptor.
constexpr auto kWriteCallsOf32BitThreads = std::to_array<std::pair<uint64_t, uint64_t>>({
    {4, SYS_write},
    {146, SYS_writev},
    {181, SYS_pwrite64},
    {248, SYS_io_submit},
    {334, SYS_pwritev},
    {379, SYS_pwritev2},
});
#else
constexpr std::array<std::pair<uint64_t, uint64_t>, 0> kWriteCallsOf32BitThreads{};
#endif

std::optional<uint64_t> Translate32BitWriteCall(uint64_t number) {
  for (const auto& [number_32_bit, number_64_bit] : kWriteCallsOf32BitThreads) {
    if (number == number_32_bit) return number_64_bit;
  }
  return std::nullopt;
}

using SystemCallFields = std::array<uint64_t, kFieldCount>;

// The first field is decimal, and the others are hexadecimal. Returns nullopt if any is missing.
std::optional<SystemCallFields> ParseFields(std::string_view text) {
  constexpr std::string_view kSeparator = " 0x";
  SystemCallFields fields{};
  for (size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) {
      if (!text.starts_with(kSeparator)) return std::nullopt;
      text.remove_prefix(kSeparator.size());
    }
    const auto [end, error] =
        std::from_chars(text.begin(), text.end(), fields[index], index == 0 ? 10 : 16);
    if (error != std::errc()) return std::nullopt;
    text = {end, text.end()};
  }
  return fields;
}

// Returns an empty string on failure.
std::string ReadThreadFile(pid_t thread_id, std::string_view name) {
  return ReadProcFile(fmt::format("/proc/{}/{}", thread_id, name)).value_or("");
}

bool HasFrame(std::string_view stack, std::span<const std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) {
    return stack.contains(fmt::format("] {}", prefix));
  });
}

// The stack of a thread that is on a CPU is empty or cut short. One that a signal or a completion
// has woken from its wait for a reply sleeps again within microseconds. Returns nullopt without a
// complete stack.
std::optional<std::string_view> ReadKernelStack(ProcFileCache& stack_files, pid_t thread_id,
                                                ProcFileCache::Buffer& buffer) {
  constexpr Duration kTimeout = 100ms;
  constexpr auto kEntryFrames =
      std::to_array<std::string_view>({"entry_", "asm_", "el0", "ret_from_fork"});
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (true) {
    // The reader itself can be preempted, so the last attempt starts after the deadline.
    const bool is_last_attempt = std::chrono::steady_clock::now() >= deadline;
    const auto stack = stack_files.ReadPrefix({thread_id}, buffer);
    if (stack && HasFrame(*stack, kEntryFrames)) return stack;
    if (!stack || is_last_attempt) return std::nullopt;
    sched_yield();
  }
}

// Returns the rest of the line after `label`, or an empty string if `text` has no such label.
std::string FindValue(std::string_view text, std::string_view label) {
  const size_t offset = text.find(label);
  if (offset == std::string::npos) return "";
  const size_t start = offset + label.size();
  return std::string(text.substr(start, text.find('\n', start) - start));
}

uint64_t ParseNumber(std::string_view text, std::string_view label, int base = 10) {
  return std::strtoull(FindValue(text, label).c_str(), nullptr, base);
}

// The status of a kernel thread has no address space. Linux 6.1 lacks the field Kthread.
bool IsKernelThread(pid_t thread_id) {
  const std::string status = ReadThreadFile(thread_id, "status");
  return !status.empty() && !status.contains("\nVmSize:");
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

std::string ReadSchedulerStatistics(pid_t thread_id) {
  return ReadThreadFile(thread_id, fmt::format("task/{}/schedstat", thread_id));
}

class ProcInspector final : public CallerInspector {
 public:
  TimePoint ReadClock() override { return std::chrono::steady_clock::now(); }

  // The kernel advances this clock after jiffies. It rounds a timeout up, and includes its last
  // tick.
  TimePoint ReadJiffyClock() override {
    timespec time{};
    timespec tick{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
    clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
    return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec - 3 * tick.tv_nsec));
  }

  pid_t ReadProcessId(pid_t thread_id) override {
    return static_cast<pid_t>(ParseNumber(ReadThreadFile(thread_id, "status"), "\nTgid:"));
  }

  Credentials ReadGroupsAndIdMaps(pid_t thread_id, uid_t request_uid) override {
    constexpr uint64_t kFileCapabilities =
        1U << CAP_CHOWN | 1U << CAP_DAC_OVERRIDE | 1U << CAP_DAC_READ_SEARCH | 1U << CAP_FOWNER;
    static const std::string kOwnUidMap = ReadProcFile("/proc/self/uid_map").value_or("");
    const std::string status = ReadThreadFile(thread_id, "status");
    Credentials credentials;
    std::istringstream groups(FindValue(status, "\nGroups:"));
    for (gid_t group = 0; groups >> group;) credentials.add_supplementary_gids(group);
    // The kernel checks the particular capability. An overlayfs calls with the credentials of the
    // root that mounted it, which the status does not show. The last uid is that for files.
    const bool has_own_uid =
        FindValue(status, "\nUid:").ends_with(fmt::format("\t{}", request_uid));
    if (has_own_uid && (ParseNumber(status, "\nCapEff:", 16) & kFileCapabilities) == 0)
      return credentials;
    if (const std::string uid_map = ReadThreadFile(thread_id, "uid_map"); uid_map != kOwnUidMap) {
      ParseIdMap(uid_map, *credentials.mutable_mapped_uids());
      ParseIdMap(ReadThreadFile(thread_id, "gid_map"), *credentials.mutable_mapped_gids());
    }
    return credentials;
  }

  // Reading /proc/TID/stat would deadlock with an exec that waits for a flush request.
  ThreadState ReadState(pid_t thread_id) override {
    using enum ThreadState;
    const std::string state = FindValue(ReadThreadFile(thread_id, "status"), "\nState:\t");
    // The hidepid option of /proc hides live threads too.
    if (state.empty())
      return sched_getscheduler(thread_id) < 0 && errno == ESRCH ? kExited : kRunning;
    if (state[0] == 'S') return kSleeping;
    if (state[0] == 'D') return kUninterruptible;
    if (state[0] == 'Z') return kExited;
    return std::string_view("TtI").contains(state[0]) ? kStopped : kRunning;
  }

  bool IsBlockedOnPage(pid_t thread_id) override {
    return ReadThreadFile(thread_id, "wchan").starts_with("folio_");
  }

  // The fields after the name, which can contain any character, start with the third.
  std::optional<int> ReadCore(pid_t thread_id) override {
    constexpr int kCoreFieldNumber = 39;
    ProcFileCache::Buffer buffer;
    const std::string_view text = stat_files_.ReadPrefix({thread_id}, buffer).value_or("");
    size_t offset = text.rfind(')');
    for (int number = 2; number < kCoreFieldNumber && offset != std::string_view::npos; ++number)
      offset = text.find(' ', offset + 1);
    int core = 0;
    if (offset == std::string_view::npos ||
        std::from_chars(text.begin() + offset + 1, text.end(), core).ec != std::errc()) {
      return std::nullopt;
    }
    return core;
  }

  Duration ReadCpuTime(pid_t thread_id) override {
    const std::string text = ReadSchedulerStatistics(thread_id);
    return text.empty() ? Duration::max() : Duration(ParseNumber(text, ""));
  }

  CoreWaits ReadCoreWaits(pid_t thread_id) override {
    int64_t cpu_time_ns = 0;
    int64_t wait_time_ns = 0;
    int64_t wait_count = 0;
    std::istringstream(ReadSchedulerStatistics(thread_id)) >> cpu_time_ns >> wait_time_ns >>
        wait_count;
    return {.total_duration = Duration(wait_time_ns), .count = wait_count};
  }

  bool HasFatalSignalPending(pid_t thread_id) override;

  std::optional<uint64_t> ReadFileSizeLimit(pid_t thread_id) override {
    std::istringstream values(FindValue(ReadThreadFile(thread_id, "limits"), "Max file size"));
    std::string soft_limit;
    if (!(values >> soft_limit)) return std::nullopt;
    return soft_limit == "unlimited" ? UINT64_MAX : std::stoull(soft_limit);
  }

  std::optional<SystemCall> ReadSystemCall(pid_t thread_id, InodeId inode) override {
    ProcFileCache::Buffer buffer;
    const std::string_view text = system_call_files_.ReadPrefix({thread_id}, buffer).value_or("");
    if (text.starts_with("running")) return std::nullopt;
    return ParseSystemCall(text, thread_id, inode);
  }

  std::optional<bool> IsInKernelFunction(pid_t thread_id,
                                         std::span<const std::string_view> prefixes) override {
    ProcFileCache::Buffer buffer;
    return ReadKernelStack(stack_files_, thread_id, buffer).transform([&](std::string_view stack) {
      return HasFrame(stack, prefixes);
    });
  }

  // The fdinfo of a ring or an epoll instance takes a lock that the caller may hold.
  std::vector<int> ListDescriptors(pid_t thread_id) override {
    std::vector<int> descriptors;
    for (const auto& link : ListProcEntries(fmt::format("/proc/{}/fd", thread_id))) {
      const int descriptor = std::stoi(link.filename());
      if (ReadDescriptorPath(thread_id, descriptor).starts_with('/'))
        descriptors.push_back(descriptor);
    }
    return descriptors;
  }

  std::optional<uint64_t> ReadFilePosition(pid_t thread_id, int descriptor,
                                           InodeId inode) override {
    ProcFileCache::Buffer buffer;
    const std::string_view info =
        descriptor_files_.ReadPrefix({thread_id, descriptor}, buffer).value_or("");
    if (!info.contains(fmt::format("\nino:\t{}\n", ToInteger(inode)))) return std::nullopt;
    return ParseNumber(info, "pos:");
  }

  std::string ReadDescriptorPath(pid_t thread_id, int descriptor) override {
    const std::string link = descriptor == AT_FDCWD
                                 ? fmt::format("/proc/{}/cwd", thread_id)
                                 : fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
    std::array<char, PATH_MAX> buffer;  // The kernel refuses to report a longer path.
    const ssize_t size = readlink(link.c_str(), buffer.data(), buffer.size());
    return size < 0 ? "" : std::string(buffer.data(), size);
  }

  size_t ReadMemory(pid_t thread_id, std::span<const iovec> buffers, iovec target) override {
    return std::max<ssize_t>(
        process_vm_readv(thread_id, &target, 1, buffers.data(), buffers.size(), 0), 0);
  }

  std::optional<IoUringQueues> ReadIoUringQueues(pid_t thread_id) override {
    const auto mappings = ReadSharedMappings(thread_id);
    if (!mappings) return std::nullopt;
    IoUringQueues queues{.has_queue = std::ranges::any_of(*mappings, &SharedMapping::is_io_uring),
                         .is_worker = ReadThreadFile(thread_id, "comm").starts_with("iou-wrk-")};
    // process_vm_readv cannot read a queue on some kernels.
    const FileDescriptor memory(
        open(fmt::format("/proc/{}/mem", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
    if (memory.is_valid()) queues.submissions = ReadSubmissions(memory, *mappings);
    return queues;
  }

 private:
  SystemCall ParseSystemCall(std::string_view text, pid_t thread_id, InodeId inode);

  ProcFileCache system_call_files_{"/proc/{0}/syscall"};
  ProcFileCache stat_files_{"/proc/{0}/task/{0}/stat"};
  ProcFileCache stack_files_{"/proc/{0}/stack"};
  ProcFileCache descriptor_files_{"/proc/{0}/fdinfo/{1}"};
};

bool ProcInspector::HasFatalSignalPending(pid_t thread_id) {
  const std::string status = ReadThreadFile(thread_id, "status");
  const auto get_signal_set = [&](std::string_view field) {
    return ParseNumber(status, field, 16);
  };
  uint64_t unhandled_signals =
      (get_signal_set("\nSigPnd:") | get_signal_set("\nShdPnd:")) &
      ~(get_signal_set("\nSigBlk:") | get_signal_set("\nSigIgn:") | get_signal_set("\nSigCgt:"));
  // A tracer can suppress any other signal. Its process would then repeat a call that takes effect.
  // /proc shows no tracer that is outside this process's PID namespace.
  static const bool kSeesEveryTracer =
      ReadFileIdentity("/proc/self/ns/pid").value_or(FileIdentity()).inode_number ==
      kInitialPidNamespaceInode;
  if (!kSeesEveryTracer || !status.contains("\nTracerPid:\t0\n"))
    return (unhandled_signals >> (SIGKILL - 1) & 1) != 0;
  // The kernel converts most unhandled signals to SIGKILL, but not while another signal is pending.
  for (const int signal_number : kNonFatalSignals)
    unhandled_signals &= ~(uint64_t{1} << (signal_number - 1));
  return unhandled_signals != 0;
}

SystemCall ProcInspector::ParseSystemCall(std::string_view text, pid_t thread_id, InodeId inode) {
  using enum SystemCall::Type;
  const std::optional<SystemCallFields> parsed_fields = ParseFields(text);
  if (!parsed_fields) return {.is_page_fault = text.starts_with("-1 ")};
  const SystemCallFields& fields = *parsed_fields;
  if (std::ranges::count(fields, 0) == kFieldCount && IsKernelThread(thread_id))
    return {.type = kKernelThread};
  // A 32-bit thread, which has other call numbers, has a 32-bit stack pointer.
  const bool may_be_32_bit = fields[kStackPointerFieldIndex] <= UINT32_MAX;
  const std::optional<uint64_t> translated_number =
      may_be_32_bit ? Translate32BitWriteCall(fields.front()) : std::nullopt;
  const uint64_t number = translated_number.value_or(fields.front());
  const bool is_32_bit = translated_number.has_value();
  // A worker of io_uring has no instruction pointer, and the arguments of an unrelated call.
  if (number == SYS_io_uring_enter || fields.back() == 0) return {.type = kIoUring};
  decltype(SystemCall::arguments) arguments{};
  std::ranges::copy(std::span(fields).subspan(1, arguments.size()), arguments.begin());
  if (number == SYS_io_submit)
    return {.type = kAio, .arguments = arguments, .is_32_bit = is_32_bit};
  const auto refers_to_inode = [&](uint64_t argument) {
    const auto file =
        ReadFileIdentity(fmt::format("/proc/{}/fd/{}", thread_id, static_cast<int>(argument)));
    return file && file->inode_number == ToInteger(inode);
  };
  // The other arguments of a 64-bit call with the same number can be leftovers of earlier calls.
  const size_t descriptor_count = is_32_bit ? 1 : kDescriptorArgumentCount;
  SystemCall call;
  // Another thread may have closed or replaced the descriptor. The stack takes longer to read.
  const bool is_synchronous =
      inode != InodeId{} && std::ranges::count(kSynchronousCalls, number) != 0 &&
      (std::ranges::any_of(std::span(fields).subspan(1, descriptor_count), refers_to_inode) ||
       IsInKernelFunction(thread_id, kSynchronousFunctions).value_or(false));
  if (!is_synchronous && may_be_32_bit) return call;
  if (is_synchronous) call.type = kSynchronous;
  if (is_synchronous && number == SYS_pwritev2)
    call.write_flags = static_cast<int>(fields[kFlagsFieldIndex]);
  call.number = number;
  call.arguments = arguments;
  call.is_32_bit = is_32_bit;
  return call;
}

}  // namespace

CallerInspector& GetProcInspector() {
  static auto& inspector = *new ProcInspector;  // Workers can use it during the exit.
  return inspector;
}

}  // namespace epochfs::fuse
