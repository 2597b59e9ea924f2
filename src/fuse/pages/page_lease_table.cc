#include "fuse/pages/page_lease_table.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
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

int64_t ReadBootTimeNs() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return (time.tv_sec * 1'000'000'000) + time.tv_nsec;
}

// A drop blocks at a page that is dirty or being read, so this then tries each half of the range.
void DropRange(int device, uint64_t node_id, int64_t offset, int64_t length, int& split_count) {
  const pid_t child_id = _Fork();
  if (child_id == 0) {
    struct {
      fuse_out_header header;
      fuse_notify_inval_inode_out inode;
    } message{.header = {.len = sizeof(message), .error = FUSE_NOTIFY_INVAL_INODE},
              .inode = {.ino = node_id, .off = offset, .len = length}};
    _exit(write(device, &message, sizeof(message)) < 0 ? 1 : 0);
  }
  const FileDescriptor child(static_cast<int>(syscall(SYS_pidfd_open, child_id, 0)));
  pollfd exit_event{.fd = child.get(), .events = POLLIN};
  if (!child.is_valid() || poll(&exit_event, 1, kBlockedDropTimeoutMs) > 0) return;
  const int64_t half_length = length / 2 / getpagesize() * getpagesize();
  if (half_length == 0 || ++split_count > kMaxSplitCount) return;
  DropRange(device, node_id, offset, half_length, split_count);
  DropRange(device, node_id, offset + half_length, length - half_length, split_count);
}

// The watchdog itself keeps no device open, which would delay the end of its connection.
void StartDrop(pid_t mount_process_id, int device_number, uint64_t node_id, uint64_t end_offset) {
  if (node_id == 0 || _Fork() != 0) return;
  const int64_t process = syscall(SYS_pidfd_open, mount_process_id, 0);
  const auto device = static_cast<int>(syscall(SYS_pidfd_getfd, process, device_number, 0));
  int split_count = 0;
  DropRange(device, node_id, /*offset=*/0, static_cast<int64_t>(end_offset), split_count);
  _exit(0);
}

}  // namespace

struct PageLeaseTable::SharedMemory {
  std::atomic<size_t> entry_count;
  std::array<Entry, 1 << 22> entries;
};

PageLeaseTable::PageLeaseTable()
    : memory_(static_cast<SharedMemory*>(mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE,
                                              MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  CHECK(memory_ != MAP_FAILED, "errno={}", errno);
  madvise(memory_, sizeof(SharedMemory), MADV_DONTDUMP);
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

void PageLeaseTable::Renew(const Lease& lease, Duration duration, uint64_t end_offset) {
  if (!lease) return;
  lease->end_offset = std::max<uint64_t>(lease->end_offset, end_offset);
  lease->deadline_ns = ReadBootTimeNs() + ((duration + kGracePeriod) / 1ns);
}

Duration PageLeaseTable::DropExpiredPages(pid_t mount_process_id, int visible_device,
                                          int hidden_device) const {
  const int64_t now_ns = ReadBootTimeNs();
  Duration timeout = Duration::max();
  for (Entry& entry : std::span(memory_->entries).first(memory_->entry_count)) {
    int64_t deadline_ns = entry.deadline_ns;
    if (deadline_ns > now_ns) {
      timeout = std::min<Duration>(timeout, (deadline_ns - now_ns) * 1ns);
    } else if (deadline_ns != 0 && entry.deadline_ns.compare_exchange_strong(deadline_ns, 0)) {
      StartDrop(mount_process_id, visible_device, entry.visible_node_id, entry.end_offset);
      StartDrop(mount_process_id, hidden_device, entry.hidden_node_id, entry.end_offset);
    }
  }
  return timeout;
}

}  // namespace epochfs::fuse
