#include "fuse/pages/active_reads.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <thread>

#include "fuse/caller/call_buffers.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/descriptor_limit.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

// A direct read blocks long before its thread has used this much CPU time.
constexpr Duration kMaxReadCpuTime = 10ms;
constexpr Duration kThreadPollInterval = 1ms;
constexpr int kMaxPollCount = 30'000;  // Outlasts the caller's timeout.

// Returns the calls of those threads that block. /proc does not show that of a runnable thread.
std::vector<std::pair<pid_t, SystemCall>> ReadBlockedCalls(const std::vector<pid_t>& thread_ids) {
  std::vector<std::pair<pid_t, SystemCall>> calls;
  absl::flat_hash_map<pid_t, Duration> start_cpu_times;
  for (const pid_t thread_id : thread_ids)
    start_cpu_times[thread_id] = GetProcInspector().ReadCpuTime(thread_id);
  for (int poll_count = 0; poll_count < kMaxPollCount && !start_cpu_times.empty(); ++poll_count) {
    if (poll_count > 0) std::this_thread::sleep_for(kThreadPollInterval);
    absl::erase_if(start_cpu_times, [&](const auto& entry) {
      const auto [thread_id, start_cpu_time] = entry;
      const auto call = GetProcInspector().ReadSystemCall(thread_id, InodeId{});
      if (!call)
        return GetProcInspector().ReadCpuTime(thread_id) - start_cpu_time > kMaxReadCpuTime;
      calls.emplace_back(thread_id, *call);
      return true;
    });
  }
  return calls;
}

// A pipe, a socket and a local disk's page cache copy their data without pinning the buffer.
bool MayPinBuffer(pid_t thread_id, int descriptor, std::optional<dev_t> ignored_device) {
  const auto file = ReadFileIdentity(fmt::format("/proc/{}/fd/{}", thread_id, descriptor));
  if (!file || file->device == ignored_device) return false;
  if (file->mode == 0) return true;  // Another user's FUSE mount hides the type.
  if (!S_ISREG(file->mode) && !S_ISBLK(file->mode)) return false;
  if (S_ISREG(file->mode) && major(file->device) == 0) return true;  // Includes FUSE.
  constexpr std::string_view kField = "\nflags:";
  const std::string info =
      ReadProcFile(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor)).value_or("");
  const size_t offset = info.find(kField);
  return offset != std::string::npos &&
         (std::strtoul(&info[offset + kField.size()], nullptr, 8) & O_DIRECT) != 0;
}

// A read from a FUSE mount runs inside io_submit. The buffer lists of a batch could take 1 GiB.
std::vector<SystemCall> ListPinningReads(pid_t thread_id, const SystemCall& call,
                                         std::optional<dev_t> ignored_device) {
  std::vector<SystemCall> reads;
  if (call.type == SystemCall::Type::kAio) {
    for (const iocb& request : ReadAioRequests(GetProcInspector(), thread_id, call)) {
      if (const SystemCall read = ToSystemCall(request, call.is_32_bit); IsReadCall(read))
        reads.push_back(read);
    }
  } else if (IsReadCall(call) &&
             MayPinBuffer(thread_id, static_cast<int>(call.arguments[0]), ignored_device)) {
    reads.push_back(call);
  }
  return reads;
}

void AddBufferPages(const iovec& buffer, const SharedMapping& mapping, PagesByInode& pages) {
  if (const auto [offset, size] = mapping.FindFileRange(buffer); size > 0)
    pages[InodeId{mapping.inode_number}] += GetPageRange(offset, size);
}

}  // namespace

// A process can use pages that another has loaded, without any request, so this reads all of them.
PagesByInode FindActiveReadBuffers(dev_t device,
                                   const absl::flat_hash_set<pid_t>& known_processes) {
  absl::flat_hash_map<pid_t, pid_t> process_by_thread;
  std::vector<pid_t> thread_ids;
  for (const pid_t process_id : ListProcessIds()) {
    // A known process can lock its mappings during a writeback that waits for this scan.
    if (!known_processes.contains(process_id) && ReadWritableMappings(process_id, device).empty())
      continue;
    for (const pid_t thread_id : ListThreadIds(process_id)) {
      process_by_thread[thread_id] = process_id;
      thread_ids.push_back(thread_id);
    }
  }
  PagesByInode pages;
  for (const auto& [thread_id, call] : ReadBlockedCalls(thread_ids)) {
    const pid_t process_id = process_by_thread.at(thread_id);
    std::optional<dev_t> ignored_device;
    if (known_processes.contains(process_id)) ignored_device = device;
    const std::vector<SystemCall> reads = ListPinningReads(thread_id, call, ignored_device);
    if (reads.empty()) continue;
    const std::vector<SharedMapping> mappings = ReadWritableMappings(thread_id, device);
    for (const SystemCall& read : reads) {
      for (const iovec& buffer : ReadBufferList(GetProcInspector(), thread_id, read)) {
        for (const SharedMapping& mapping : mappings) AddBufferPages(buffer, mapping, pages);
      }
    }
  }
  return pages;
}

}  // namespace epochfs::fuse
