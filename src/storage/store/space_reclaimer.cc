#include "storage/store/space_reclaimer.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kReleaseInterval = 100ms;
// A pass visits every container, so a large node makes fewer.
constexpr Duration kReleaseIntervalPerContainer = 30us;
// Deletions that release no container share one sync in this time.
constexpr Duration kDeletionFlushInterval = 2s;
constexpr Duration kIdleInterval = 5s;
constexpr Duration kFreeFileLifetime = 30s;
constexpr Duration kOldContainerAge = 30s;
// Covers the encoding of a segment, its shard's next checkpoint and the deletion of its replicas.
constexpr Duration kPostponementDuration = 1min;
// 0.5 MiB a second. Coding leaves about 0.3 bytes to copy for each byte that it encodes. See
// journal/coding-beside-writers.md.
constexpr Duration kBusyTimePerByte = 1900ns;
constexpr Duration kBusyDuration = 5s;
constexpr Duration kCompactionRetryDelay = 10s;

// A compaction itself leaves up to this much padding, so less is not worth it.
constexpr uint64_t kMinGarbageBytes = 4 * kDiskBlockSize;

}  // namespace

Task<Status> SpaceReclaimer::RunReleaseOnce() {
  if (!writer_.has_unlogged_deletions()) {
    co_await runtime_.WaitUntil(store_changed_, runtime_.GetTime() + kIdleInterval);
  }
  co_await runtime_.Sleep(std::max(
      kReleaseInterval, std::ssize(containers_.containers()) * kReleaseIntervalPerContainer));
  const Status status = co_await ReleaseDeadContainers();
  CO_RETURN_IF_ERROR(
      co_await containers_.RemoveUnusedFiles(runtime_.GetTime() - kFreeFileLifetime));
  if (!status) co_await runtime_.Sleep(kDeletionFlushInterval);  // Each failure leaves a container.
  co_return status;
}

Task<Status> SpaceReclaimer::ReleaseDeadContainers() {
  const Semaphore::Permit permit = co_await release_mutex_.Acquire();
  std::vector<ContainerId> dead_ids;
  std::vector<ContainerId> dead_tail_ids;
  for (const auto& [id, container] : containers_.containers()) {
    if (!container.is_complete() || index_.usage().GetLiveBytes(id) > 0) continue;
    if (index_.detached_records().IsContainerPinned(id)) continue;
    if (index_.tail().Contains(id)) {
      if (container.header.log == LogKind::kDeletion) continue;
      dead_tail_ids.push_back(id);
    }
    dead_ids.push_back(id);
  }
  // The deletions must be durable before the containers are overwritten or removed, even on a full
  // disk, or a restart would report their records as lost.
  if (!dead_ids.empty() ||
      (writer_.has_unlogged_deletions() && runtime_.GetTime() >= next_flush_time_)) {
    next_flush_time_ = runtime_.GetTime() + kDeletionFlushInterval;
    CO_RETURN_IF_ERROR(co_await writer_.FlushDeletions(dead_tail_ids));
  }
  for (const ContainerId id : dead_ids) {
    containers_.Release(id);
    reader_.EvictContainer(id);
    retry_times_.erase(id);
    postponement_end_times_.erase(id);
  }
  space_released_.NotifyAll();
  RequestCompaction();
  co_return {};
}

void SpaceReclaimer::PostponeCompaction(const Segment& segment) {
  const TimePoint end_time = runtime_.GetDeadline(kPostponementDuration);
  for (const RecordLocation& record : segment.records())
    postponement_end_times_[record.container_id] = end_time;
}

void SpaceReclaimer::RecordClientWrite() { busy_end_time_ = runtime_.GetDeadline(kBusyDuration); }

Task<Status> SpaceReclaimer::RunCompactionOnce() {
  const Container* victim = nullptr;
  while ((victim = ChooseVictim()) == nullptr) co_await compaction_requested_.Wait();
  const ContainerId id = victim->header.id;
  is_compacting_ = true;
  const Status status = co_await CompactContainer(victim->header);
  is_compacting_ = false;
  if (containers_.containers().contains(id)) {
    retry_times_[id] = runtime_.GetTime() + kCompactionRetryDelay;
  }
  co_return status;
}

Task<Status> SpaceReclaimer::CompactContainer(ContainerHeader container) {
  CO_RETURN_IF_ERROR(co_await writer_.SealContainer(container));
  if (container.log == LogKind::kDeletion) {
    CO_RETURN_IF_ERROR(co_await checkpointer_.WriteFullCheckpoint());
  } else {
    co_await compactor_.Compact(
        container, /*is_retry=*/retry_times_.contains(container.id),
        std::bind_front(&SpaceReclaimer::PauseAfterBatch, this, container.id));
    runtime_.ReachTracePoint("storage.container_compacted");
  }
  co_return co_await ReleaseDeadContainers();
}

Task<> SpaceReclaimer::PauseAfterBatch(ContainerId id, uint64_t size) {
  const TimePoint end_time = runtime_.GetDeadline(static_cast<int64_t>(size) * kBusyTimePerByte);
  while (postponement_end_times_.contains(id) && GetPressure() == Pressure::kNone &&
         runtime_.GetTime() < std::min(end_time, busy_end_time_)) {
    co_await runtime_.WaitUntil(compaction_requested_, std::min(end_time, busy_end_time_));
  }
}

SpaceReclaimer::Pressure SpaceReclaimer::GetPressure() const {
  const uint64_t occupied_bytes = containers_.occupied_bytes() + containers_.reserved_bytes();
  const uint64_t used_bytes = index_.usage().live_bytes() + writer_.pending_bytes();
  if (occupied_bytes + kMaxRecordSize > limits_.file_data_limit() &&
      containers_.occupied_bytes() > used_bytes + (limits_.garbage_allowance() / 2)) {
    return Pressure::kUrgent;
  }
  return occupied_bytes > limits_.file_data_limit() / 4 * 3 ? Pressure::kModerate : Pressure::kNone;
}

double SpaceReclaimer::GetMinGarbageRatio(const Container& container, Pressure pressure,
                                          TimePoint now) const {
  if (pressure == Pressure::kUrgent) return 1.0 / 20;
  // The periodic checkpoints release it soon, without writing the rows of young segments.
  if (container.is_sealed && container.header.log == LogKind::kDeletion) return 1;
  const auto postponement = postponement_end_times_.find(container.header.id);
  const bool is_postponed =
      postponement != postponement_end_times_.end() && now < postponement->second;
  if (now - container.last_write_time >= kOldContainerAge && !is_postponed) return 1.0 / 2;
  return container.is_sealed && pressure == Pressure::kModerate ? 7.0 / 8 : 1;
}

const Container* SpaceReclaimer::ChooseVictim() const {
  const TimePoint now = runtime_.GetTime();
  const Pressure pressure = GetPressure();
  const Container* victim = nullptr;
  double victim_ratio = 0;
  for (const auto& [id, container] : containers_.containers()) {
    const uint64_t used_bytes = index_.usage().GetLiveBytes(id) + container.unsynced_bytes;
    if (container.size < used_bytes + kMinGarbageBytes) continue;
    const double ratio =
        1 - (static_cast<double>(used_bytes) / static_cast<double>(container.size));
    if (ratio <= std::max(victim_ratio, GetMinGarbageRatio(container, pressure, now))) continue;
    const auto retry = retry_times_.find(id);
    if (retry != retry_times_.end() && now < retry->second) continue;
    if (index_.detached_records().IsContainerPinned(id)) continue;
    victim = &container;
    victim_ratio = ratio;
  }
  return victim;
}

}  // namespace epochfs
