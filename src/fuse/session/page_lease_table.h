#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/units.h"
#include "fuse/names/kernel_node.h"

namespace epochfs::fuse {

// The files that have cached pages, each with the end of its lease. Child processes share this
// table, so that the watchdog can drop the pages of a stopped or ended mount. See
// journal/bugs/pages-of-a-stopped-mount.md.
class PageLeaseTable {
 public:
  struct Entry {
    std::atomic<int64_t> deadline_ns;  // Of CLOCK_BOOTTIME, or 0 if no drop is due.
    std::atomic<uint64_t> visible_node_id;
    std::atomic<uint64_t> hidden_node_id;  // Or 0.
    std::atomic<uint64_t> end_offset;      // Of all pages.
    std::atomic<bool> is_writable;         // The hidden pages may be dirty.
  };
  using Lease = std::unique_ptr<Entry, std::function<void(Entry*)>>;
  // Nonblocking descriptors of /dev/fuse.
  struct Devices {
    int visible = -1;
    int hidden = -1;  // Stays -1 without a hidden connection.
  };

  PageLeaseTable();
  PageLeaseTable(const PageLeaseTable&) = delete;
  ~PageLeaseTable();

  // Returns null if the table is full.
  Lease AddLease(KernelNode visible_node, uint64_t hidden_node_id);
  static void Renew(const Lease& lease, Duration duration, uint64_t end_offset, bool is_writable);

  // These two are for the watchdog, and async-signal-safe. The first starts a process for each file
  // whose lease has ended, and returns the time until the next one ends.
  Duration DropExpiredPages(Devices devices) const;
  // For a mount that answers no more requests. Until the pages are gone, or for at most 5 s, it
  // fails every request with ENOTCONN.
  void DropAllPages(Devices devices) const;

 private:
  struct SharedMemory;

  SharedMemory* memory_;
  std::vector<Entry*> free_entries_;
};

}  // namespace epochfs::fuse
