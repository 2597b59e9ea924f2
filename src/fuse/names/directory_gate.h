// Schedules the calls that compete for the kernel's lock on one directory.
//
// The kernel holds that lock exclusively through a change, its lookups and its durable commit, and
// shared through each lookup of an uncached name and each read of the directory. Its queue is FIFO,
// so each of a reader's calls waits for every queued change.
//
// Each call sends a getattr before it takes the lock. During that getattr, a change loads its names
// into the client's cache, and waits until at most one other is in the kernel's queue. This only
// delays replies and fills a cache, so a wrong prediction changes no result. See
// journal/directory-lock.md.
#pragma once

#include <list>
#include <memory>

#include "base/generational_map.h"
#include "base/ids.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// Detects contention and admits changes. directory_calls.h has the part that inspects the calls.
class DirectoryGate {
 public:
  // With one, the lock would be idle while an admitted rename walks its second path.
  static constexpr uint32_t kMaxAdmittedCount = 2;
  // An admitted call may send no change. Its admission expires after the duration of a few changes
  // without any, within these limits.
  static constexpr Duration kMinAdmissionTimeout = 10ms;
  static constexpr Duration kMaxAdmissionTimeout = 100ms;
  static constexpr Duration kContentionTimeout = 250ms;

  enum class Admission : uint64_t {};  // 0 for none.
  // Ends a change when it is destroyed.
  using Guard = std::shared_ptr<void>;

  explicit DirectoryGate(Runtime& runtime) : runtime_(runtime) {}

  bool IsContended(InodeId directory_id) const;
  // FIFO. Requires IsContended.
  Task<Admission> WaitForAdmission(InodeId directory_id);
  // Call for each request that changes entries. It spent `queue_delay` in RequestQueue.
  Guard BeginChange(InodeId directory_id, pid_t thread_id, Admission admission,
                    Duration queue_delay);

 private:
  struct Waiter {
    Event admitted;
    Admission admission{};
  };
  struct Directory {
    pid_t last_thread_id = 0;
    Duration mean_duration{};
    TimePoint handover_deadline;  // An earlier change has probably waited for the last one.
    int saturation_score = 0;
    std::vector<pid_t> window_threads;
    bool is_gated = false;
    bool is_draining = false;  // The kernel's queue may have calls from before is_gated was set.
    TimePoint contention_end_time;

    uint32_t running_change_count = 0;
    Admission admission{};        // Replaced when the admissions expire.
    uint32_t admitted_count = 0;  // The calls with `admission` whose change has not ended.
    std::list<std::shared_ptr<Waiter>> waiters;
    Timer expiry_timer;
  };

  static void UpdateContention(Directory& directory, pid_t thread_id, TimePoint lock_time);
  void AdmitWaiters(Directory& directory);
  void ResetAdmissions(Directory& directory);

  Runtime& runtime_;
  GenerationalMap<InodeId, std::shared_ptr<Directory>, 3'500> directories_;
  TimePoint contention_end_time_;  // The latest of any directory.
  uint64_t last_admission_ = 0;
};

}  // namespace epochfs::fuse
