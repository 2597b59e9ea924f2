#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/units.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// The files that have cached pages, each with the end of its lease. Child processes share this
// table, so that the watchdog can drop the pages of a stopped mount. See
// journal/pages-of-a-stopped-mount.md.
class PageLeaseTable {
 public:
  struct Entry {
    std::atomic<int64_t> deadline_ns;  // Of CLOCK_BOOTTIME, or 0 if no drop is due.
    std::atomic<uint64_t> visible_node_id;
    std::atomic<uint64_t> hidden_node_id;  // Or 0.
    std::atomic<uint64_t> end_offset;      // Of all pages.
  };
  using Lease = std::unique_ptr<Entry, std::function<void(Entry*)>>;

  PageLeaseTable();
  PageLeaseTable(const PageLeaseTable&) = delete;
  ~PageLeaseTable();

  // Returns null if the table is full.
  Lease AddLease(KernelNode visible_node, uint64_t hidden_node_id);
  static void Renew(const Lease& lease, Duration duration, uint64_t end_offset);

  // For the watchdog. Starts a process for each file whose lease has ended, and returns the time
  // until the next one ends. The devices are descriptors of `mount_process_id`. Async-signal-safe.
  Duration DropExpiredPages(pid_t mount_process_id, int visible_device, int hidden_device) const;

 private:
  struct SharedMemory;

  SharedMemory* memory_;
  std::vector<Entry*> free_entries_;
};

}  // namespace epochfs::fuse
