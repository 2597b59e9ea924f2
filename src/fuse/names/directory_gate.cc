#include "fuse/names/directory_gate.h"

#include <algorithm>
#include <set>

#include "base/metrics.h"

namespace epochfs::fuse {
namespace {

// A change that waited for another thread's raises the score by 1, and any other lowers it by 1.
constexpr int kMinSaturatedScore = 6;
constexpr int kMaxScore = 64;
// The gate starts when a window of changes comes from this many threads. It would admit all of
// fewer.
constexpr size_t kMinContendedThreadCount = DirectoryGate::kMaxAdmittedCount + 1;
constexpr size_t kWindowChangeCount = 8;
// Ends the draining if each thread makes only one change.
constexpr size_t kMaxDrainedChangeCount = 256;
constexpr int kSmoothingSampleCount = 8;

const Counter kAdmissionCount("epochfs_mount_gated_changes_total",
                              "Changes that were scheduled because their directory was contended.");

}  // namespace

bool DirectoryGate::IsContended(InodeId directory_id) const {
  const TimePoint now = runtime_.GetTime();
  if (now >= contention_end_time_) return false;
  const auto directory = directories_.Find(directory_id);
  return directory && now < (*directory)->contention_end_time;
}

Task<DirectoryGate::Admission> DirectoryGate::WaitForAdmission(InodeId directory_id) {
  const std::shared_ptr<Directory> directory = directories_.Find(directory_id).value_or(nullptr);
  if (!directory) co_return Admission{};
  // The calls that were in the kernel's queue at the start may already hold the lock.
  if (directory->is_draining) co_return Admission{++last_admission_};
  const std::shared_ptr<Waiter> waiter =
      directory->waiters.emplace_back(std::make_shared<Waiter>());
  AdmitWaiters(*directory);
  co_await waiter->admitted.Wait();
  kAdmissionCount.Increment();
  co_return waiter->admission;
}

DirectoryGate::Guard DirectoryGate::BeginChange(InodeId directory_id, pid_t thread_id,
                                                Admission admission, Duration queue_delay) {
  std::shared_ptr<Directory> directory = directories_.Find(directory_id).value_or(nullptr);
  if (!directory) {
    directory = std::make_shared<Directory>();
    ResetAdmissions(*directory);
  }
  directories_.Store(directory_id, directory);

  // Up to three other requests precede a change under the lock.
  const TimePoint start_time = runtime_.GetTime();
  UpdateContention(*directory, thread_id, /*lock_time=*/start_time - 4 * queue_delay);
  ++directory->running_change_count;
  directory->expiry_timer.Cancel();

  return {nullptr, [=, this](void*) {
            const TimePoint now = runtime_.GetTime();
            directory->mean_duration +=
                (now - start_time - directory->mean_duration) / kSmoothingSampleCount;
            directory->handover_deadline = now + 2 * directory->mean_duration;
            if (directory->is_gated)
              directory->contention_end_time = contention_end_time_ = now + kContentionTimeout;
            --directory->running_change_count;
            if (admission == directory->admission) --directory->admitted_count;
            AdmitWaiters(*directory);
          }};
}

void DirectoryGate::UpdateContention(Directory& directory, pid_t thread_id, TimePoint lock_time) {
  const bool has_waited = std::exchange(directory.last_thread_id, thread_id) != thread_id &&
                          lock_time < directory.handover_deadline;
  const int score_change = has_waited || !directory.waiters.empty() ? 1 : -1;
  directory.saturation_score = std::clamp(directory.saturation_score + score_change, 0, kMaxScore);
  if (directory.saturation_score < kMinSaturatedScore) {
    directory.is_gated = false;
    directory.window_threads.clear();
    return;
  }
  std::vector<pid_t>& threads = directory.window_threads;
  if (directory.is_gated) {
    // The kernel's queue is FIFO, so a thread's second change follows all calls from before the
    // gate.
    directory.is_draining &=
        std::ranges::count(threads, thread_id) == 0 && threads.size() < kMaxDrainedChangeCount;
    if (directory.is_draining) threads.push_back(thread_id);
    return;
  }
  threads.push_back(thread_id);
  if (threads.size() < kWindowChangeCount) return;
  directory.is_gated = directory.is_draining =
      std::set(threads.begin(), threads.end()).size() >= kMinContendedThreadCount;
  threads.clear();
}

void DirectoryGate::AdmitWaiters(Directory& directory) {
  for (; directory.admitted_count < kMaxAdmittedCount && !directory.waiters.empty();
       directory.waiters.pop_front()) {
    ++directory.admitted_count;
    directory.waiters.front()->admission = directory.admission;
    directory.waiters.front()->admitted.Set();
  }
  if (directory.waiters.empty() || directory.running_change_count > 0 ||
      directory.expiry_timer.is_armed()) {
    return;
  }
  // On an overloaded mount, an admitted call needs longer to reach its change.
  const Duration timeout =
      std::clamp(4 * directory.mean_duration, kMinAdmissionTimeout, kMaxAdmissionTimeout);
  runtime_.StartTimer(directory.expiry_timer, runtime_.GetDeadline(timeout), [this, &directory] {
    ResetAdmissions(directory);
    AdmitWaiters(directory);
  });
}

void DirectoryGate::ResetAdmissions(Directory& directory) {
  directory.admission = Admission{++last_admission_};
  directory.admitted_count = 0;
}

}  // namespace epochfs::fuse
