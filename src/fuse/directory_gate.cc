#include "fuse/directory_gate.h"

#include <algorithm>

#include "base/metrics.h"
#include "fuse/variant.h"

namespace epochfs::fuse {
namespace {

// A change that waited for another thread's raises the score by 1, and any other lowers it by 2.
constexpr int kMinContendedScore = 16;
constexpr int kMaxScore = 64;
constexpr int kSmoothingSampleCount = 8;

const Counter kAdmissionCount("epochfs_mount_gated_changes_total",
                              "Changes that were scheduled because their directory was contended.");
const Counter kLapseCount("epochfs_mount_lapses_total", "Temporary.");

}  // namespace

bool DirectoryGate::IsContended(InodeId directory_id) const {
  const TimePoint now = runtime_.GetTime();
  if (now >= contention_end_time_ || HAS_VARIANT("G")) return false;
  const auto directory = directories_.Find(directory_id);
  return directory && now < (*directory)->contention_end_time;
}

Task<DirectoryGate::Admission> DirectoryGate::WaitForAdmission(InodeId directory_id) {
  const std::shared_ptr<Directory> directory = directories_.Find(directory_id).value_or(nullptr);
  if (!directory) co_return Admission{};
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
  const bool has_waited = std::exchange(directory->last_thread_id, thread_id) != thread_id &&
                          start_time - 4 * queue_delay < directory->handover_deadline;
  const int score_change = has_waited || !directory->waiters.empty() ? 1
                           : HAS_VARIANT("X")                        ? -1
                                                                     : -2;
  directory->contention_score =
      std::clamp(directory->contention_score + score_change, 0, kMaxScore);
  ++directory->running_change_count;
  directory->lapse_timer.Cancel();

  return {nullptr, [=, this](void*) {
            const TimePoint now = runtime_.GetTime();
            directory->mean_duration +=
                (now - start_time - directory->mean_duration) / kSmoothingSampleCount;
            directory->handover_deadline = now + 2 * directory->mean_duration;
            if (directory->contention_score >= kMinContendedScore)
              directory->contention_end_time = contention_end_time_ = now + kContentionTimeout;
            --directory->running_change_count;
            if (admission == directory->admission) --directory->admitted_count;
            AdmitWaiters(*directory);
          }};
}

void DirectoryGate::AdmitWaiters(Directory& directory) {
  for (; directory.admitted_count < (HAS_VARIANT("A") ? 1 : kMaxAdmittedCount) &&
         !directory.waiters.empty();
       directory.waiters.pop_front()) {
    ++directory.admitted_count;
    directory.waiters.front()->admission = directory.admission;
    directory.waiters.front()->admitted.Set();
  }
  if (directory.waiters.empty() || directory.running_change_count > 0 ||
      directory.lapse_timer.is_armed()) {
    return;
  }
  runtime_.StartTimer(directory.lapse_timer, runtime_.GetDeadline(kAdmissionTimeout),
                      [this, &directory] {
                        kLapseCount.Increment();
                        ResetAdmissions(directory);
                        AdmitWaiters(directory);
                      });
}

void DirectoryGate::ResetAdmissions(Directory& directory) {
  directory.admission = Admission{++last_admission_};
  directory.admitted_count = 0;
}

}  // namespace epochfs::fuse
