#include "fuse/session/page_lease_table.h"

#include <absl/functional/function_ref.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <optional>
#include <span>

#include "base/file_descriptor.h"
#include "base/log.h"

namespace epochfs::fuse {
namespace {

// Lets a running mount drop the pages itself.
constexpr Duration kGracePeriod = 200ms;
constexpr int kBlockedDropTimeoutMs = 10;
// Of one inode. Each leaves a blocked process until the mount runs again.
constexpr int kMaxSplitCount = 32;
// The processes for halves, of all inodes. A file with one dirty page takes about ten. Such files
// must not use up the budget of the others.
constexpr int kReadOnlySplitBudget = 2048;
constexpr int kWritableSplitBudget = 2048;
constexpr Duration kForkRetryInterval = 100ms;
// Before Linux 6.9, a request that the mount has read and not answered blocks a drop forever.
constexpr Duration kFinalDropTimeout = 5s;
constexpr int32_t kResendNotification = 7;  // FUSE_NOTIFY_RESEND, which older headers lack.

int64_t ReadBootTimeNs() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return (time.tv_sec * 1'000'000'000) + time.tv_nsec;
}

// A `length` of 0 includes all later pages.
void InvalidatePages(int device, uint64_t node_id, int64_t offset, int64_t length) {
  struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out inode;
  } message{.header = {.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_INODE},
            .inode = {.ino = node_id, .off = offset, .len = length}};
  std::ignore = write(device, &message, sizeof(message));
}

// Returns a pidfd, which is invalid if the process has already ended, or nullopt if fork failed.
std::optional<FileDescriptor> StartProcess(absl::FunctionRef<void()> run) {
  const pid_t child_id = _Fork();
  if (child_id < 0) return std::nullopt;
  if (child_id > 0) return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, child_id, 0)));
  run();
  _exit(0);
}

void SendHeader(int device, int32_t error, uint64_t request_id) {
  const fuse_out_header header{.len = sizeof(header), .error = error, .unique = request_id};
  std::ignore = write(device, &header, sizeof(header));
}

// Returns false if the connection has ended.
bool FailNextRequest(int device) {
  // The kernel requires space for the largest write.
  static struct {
    fuse_in_header header;
    std::array<char, 2 * kMiB> body;
  } request;
  if (read(device, &request, sizeof(request)) < 0) return errno != ENODEV;
  SendHeader(device, -ENOTCONN, request.header.unique);
  return true;
}

// Drops the pages of one inode.
struct InodeDrop {
  struct Range {
    int64_t offset = 0;
    int64_t length = 0;
  };
  enum class Outcome : uint8_t { kDropped, kBlocked, kNotStarted };

  // A drop blocks at a page that is dirty or being read, so this then tries each half of the range,
  // the largest ones first. Returns false if the first process could not start.
  bool DropPages(int64_t end_offset) const {
    std::array<Range, 1 + (2 * kMaxSplitCount)> ranges{{{.length = end_offset}}};
    for (size_t index = 0, range_count = 1; index < range_count; ++index) {
      const auto [offset, length] = ranges.at(index);
      const Outcome outcome = DropRange({offset, length}, /*is_half=*/index > 0);
      if (outcome == Outcome::kNotStarted) return index > 0;
      const int64_t half_length = length / 2 / getpagesize() * getpagesize();
      if (outcome == Outcome::kDropped || half_length == 0 || range_count == ranges.size())
        continue;
      ranges.at(range_count++) = {offset, half_length};
      ranges.at(range_count++) = {offset + half_length, length - half_length};
    }
    return true;
  }

  Outcome DropRange(Range range, bool is_half) const {
    const auto release_budget = [&] { split_budget += is_half ? 1 : 0; };
    const bool has_budget = !is_half || split_budget-- > 0;
    const auto drop_pages = [&] {
      InvalidatePages(device, node_id, range.offset, range.length);
      release_budget();
    };
    const auto child = has_budget ? StartProcess(drop_pages) : std::nullopt;
    if (!child) {
      release_budget();
      return Outcome::kNotStarted;
    }
    pollfd exit_event{.fd = child->get(), .events = POLLIN};
    const bool has_ended = !child->is_valid() || poll(&exit_event, 1, kBlockedDropTimeoutMs) > 0;
    return has_ended ? Outcome::kDropped : Outcome::kBlocked;
  }

  int device;
  uint64_t node_id;
  std::atomic<int>& split_budget;
};

// Returns false if no process could start. After any such failure, the drop is due again.
bool StartDrop(PageLeaseTable::Entry& entry, InodeDrop drop) {
  const auto request_retry = [&] {
    int64_t no_deadline = 0;
    entry.deadline_ns.compare_exchange_strong(no_deadline, ReadBootTimeNs());
  };
  const auto drop_pages = [&, length = static_cast<int64_t>(entry.end_offset)] {
    if (!drop.DropPages(length)) request_retry();
  };
  if (drop.node_id == 0 || StartProcess(drop_pages)) return true;
  request_retry();
  return false;
}

}  // namespace

struct PageLeaseTable::SharedMemory {
  std::atomic<size_t> entry_count;
  std::atomic<int> read_only_split_budget;
  std::atomic<int> writable_split_budget;
  std::array<Entry, 1 << 22> entries;
};

PageLeaseTable::PageLeaseTable()
    : memory_(static_cast<SharedMemory*>(mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE,
                                              MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  CHECK(memory_ != MAP_FAILED, "errno={}", errno);
  madvise(memory_, sizeof(SharedMemory), MADV_DONTDUMP);
  memory_->read_only_split_budget = kReadOnlySplitBudget;
  memory_->writable_split_budget = kWritableSplitBudget;
}

PageLeaseTable::~PageLeaseTable() { munmap(memory_, sizeof(SharedMemory)); }

PageLeaseTable::Lease PageLeaseTable::AddLease(KernelNode visible_node, uint64_t hidden_node_id) {
  if (free_entries_.empty()) {
    if (memory_->entry_count == memory_->entries.size()) return nullptr;
    free_entries_.push_back(&memory_->entries.at(memory_->entry_count++));
  }
  Lease lease(free_entries_.back(), [this](Entry* entry) {
    entry->deadline_ns = 0;
    free_entries_.push_back(entry);
  });
  free_entries_.pop_back();
  lease->visible_node_id = visible_node.id;
  lease->hidden_node_id = hidden_node_id;
  lease->end_offset = 0;
  return lease;
}

void PageLeaseTable::Renew(const Lease& lease, Duration duration, uint64_t end_offset,
                           bool is_writable) {
  if (!lease) return;
  lease->is_writable = is_writable;
  lease->end_offset = std::max<uint64_t>(lease->end_offset, end_offset);
  lease->deadline_ns = ReadBootTimeNs() + ((duration + kGracePeriod) / 1ns);
}

Duration PageLeaseTable::DropExpiredPages(Devices devices) const {
  const int64_t now_ns = ReadBootTimeNs();
  Duration timeout = Duration::max();
  for (Entry& entry : std::span(memory_->entries).first(memory_->entry_count)) {
    int64_t deadline_ns = entry.deadline_ns;
    if (deadline_ns > now_ns) {
      timeout = std::min<Duration>(timeout, (deadline_ns - now_ns) * 1ns);
    } else if (deadline_ns != 0 && entry.deadline_ns.compare_exchange_strong(deadline_ns, 0)) {
      std::atomic<int>& budget = memory_->read_only_split_budget;
      std::atomic<int>& hidden_budget = entry.is_writable ? memory_->writable_split_budget : budget;
      if (!StartDrop(entry, {devices.visible, entry.visible_node_id, budget}) ||
          !StartDrop(entry, {devices.hidden, entry.hidden_node_id, hidden_budget})) {
        return kForkRetryInterval;
      }
    }
  }
  return timeout;
}

// A drop waits for reads and writebacks, so it needs their replies.
void PageLeaseTable::DropAllPages(Devices devices) const {
  const auto drop_pages = [&] {
    // An entry without a deadline can still have the pages that blocked DropExpiredPages.
    for (const Entry& entry : std::span(memory_->entries).first(memory_->entry_count)) {
      InvalidatePages(devices.visible, entry.visible_node_id, /*offset=*/0, /*length=*/0);
      InvalidatePages(devices.hidden, entry.hidden_node_id, /*offset=*/0, /*length=*/0);
    }
  };
  const int64_t deadline_ns = ReadBootTimeNs() + (kFinalDropTimeout / 1ns);
  std::optional<FileDescriptor> started_child;
  while (!(started_child = StartProcess(drop_pages)) && ReadBootTimeNs() < deadline_ns)
    poll(nullptr, 0, kBlockedDropTimeoutMs);
  const FileDescriptor child = std::move(started_child).value_or(FileDescriptor());
  std::array<pollfd, 3> events{{{.fd = child.get(), .events = POLLIN},
                                {.fd = devices.visible, .events = POLLIN},
                                {.fd = devices.hidden, .events = POLLIN}}};
  const auto device_events = std::span(events).subspan<1>();
  for (const pollfd& event : device_events) SendHeader(event.fd, kResendNotification, 0);
  while (child.is_valid() && events[0].revents == 0 && ReadBootTimeNs() < deadline_ns) {
    poll(events.data(), events.size(), kBlockedDropTimeoutMs);
    for (pollfd& event : device_events) {
      if (event.revents != 0 && !FailNextRequest(event.fd)) event.fd = -1;
    }
  }
}

}  // namespace epochfs::fuse
