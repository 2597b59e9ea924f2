// Makes the event loop poll at intervals while all its callers wait long for a core, as a network
// card moderates its interrupts.
//
// Such callers send their requests one at a time, so each would cost a wake-up and cold caches. An
// interval that is a fraction of their wait gathers many requests, and so raises the capacity of a
// host that has fallen behind. No reply depends on it. See journal/poll-moderation.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <linux/fuse.h>
#include <sys/types.h>

#include <atomic>
#include <functional>
#include <optional>
#include <thread>

#include "base/units.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {

// Belongs to the event loop that constructs it. It reads no clock.
class PollModeration {
 public:
  // The requests of one window determine the interval of the next.
  static constexpr Duration kWindowDuration = 200ms;
  // A step is the time from the getattr of a directory to the lookup in it. The mean step of every
  // process must take this long.
  static constexpr Duration kMinStepDuration = 2ms;
  // A step also includes the wait for the directory's lock. So it counts only up to this multiple
  // of the mean wait for a core, which the kernel reports for a few threads of a slow window.
  static constexpr int kMaxStepToCoreWaitRatio = 2;
  static constexpr int kMaxSampleCountPerWindow = 4;
  // Fewer threads gather too few requests.
  static constexpr size_t kMinThreadCount = 4;
  // A step includes one interval. So without a wait for a core, each window shortens the interval.
  static constexpr int kIntervalPercentOfStep = 75;
  static constexpr Duration kMaxInterval = 16ms;

  // `moderate_polls` is SystemRuntime::ModeratePollsUntil.
  PollModeration(std::function<pid_t(pid_t)> get_process_id,
                 std::function<CoreWaits(pid_t)> read_core_waits,
                 std::function<void(TimePoint, Duration)> moderate_polls)
      : get_process_id_(std::move(get_process_id)),
        read_core_waits_(std::move(read_core_waits)),
        moderate_polls_(std::move(moderate_polls)) {}

  // Call one of these before each reply. Only RecordTableHit may be called by other threads.
  void RecordTableHit(const fuse_in_header& header, TimePoint now);
  void RecordTableMiss(const fuse_in_header& header, TimePoint now) {
    RecordRequest(header, /*is_answered=*/false, now);
  }

 private:
  struct Steps {
    void Add(Steps other);
    Duration GetMeanDuration() const { return count == 0 ? 0s : total_duration / count; }

    int64_t count = 0;
    Duration total_duration{};
  };
  struct Thread {
    uint64_t getattr_node_id = 0;  // 0 unless its last request was an answered getattr.
    TimePoint last_request_time;
    uint64_t receiver_hit_count = 0;  // At that time.
    Steps steps;                      // In this window.
    std::optional<CoreWaits> sample_start;
    TimePoint sample_start_time;
  };

  void RecordRequest(const fuse_in_header& header, bool is_answered, TimePoint now);
  void SampleCoreWaits(pid_t thread_id, Thread& thread, TimePoint now);
  void StartWindow(TimePoint now);
  // Returns the least mean step of a process, or 0 if the window has not been slow.
  Duration FindSlowStepDuration();

  std::function<pid_t(pid_t)> get_process_id_;
  std::function<CoreWaits(pid_t)> read_core_waits_;
  std::function<void(TimePoint, Duration)> moderate_polls_;
  const std::thread::id event_loop_id_ = std::this_thread::get_id();
  std::atomic<uint64_t> receiver_hit_count_ = 0;  // Those of other threads, which are not recorded.
  TimePoint window_start_time_;
  int remaining_sample_count_ = 0;       // That may start in this window.
  Steps sampled_core_waits_;             // Of the samples that have ended in this window.
  Duration mean_core_wait_{};            // Of the last such samples, while the windows are slow.
  uint64_t window_start_hit_count_ = 0;  // Of receiver_hit_count_.
  absl::flat_hash_map<pid_t, Thread> threads_;   // Of this window and the previous one.
  absl::flat_hash_set<pid_t> slow_process_ids_;  // Empty unless the polls are moderated.
};

}  // namespace epochfs::fuse
