#include "metadata/coding/replica_releaser.h"

#include "base/metrics.h"
#include "map/accepted_loss.h"
#include "metadata/files/segment_lookup.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kMinCheckpointInterval = 10s;
constexpr size_t kReleaseConcurrency = 64;

const Counter kCodedBytes("epochfs_metadata_coded_bytes_total",
                          "Bytes of segments whose replicas a stripe has replaced.");

}  // namespace

void ReplicaReleaser::AddAttempt(const pb::StoredCodingTask& task) {
  if (tasks_.emplace(task.stripe().stripe_id(), task).second)
    unreleased_bytes_ += task.stripe().source_length();
}

Task<> ReplicaReleaser::Run() {
  while (true) {
    co_await shard_.runtime.Sleep(kPollInterval);
    std::vector<pb::StoredCodingTask> tasks;
    for (const auto& [stripe_id, task] : tasks_) {
      if (CanFinishAttempt(task)) tasks.push_back(task);
    }
    if (tasks.empty()) continue;
    co_await shard_.wait_for_checkpoint();
    shard_.runtime.ReachTracePoint("coding.checkpoint_committed");
    const Status status = co_await ForEachConcurrently(
        tasks, kReleaseConcurrency, std::bind_front(&ReplicaReleaser::FinishAttempt, this));
    if (!status)
      LOG(kWarning, "shard={} cannot release replicas: {}", shard_.shard_id,
          status.error().message);
    co_await shard_.runtime.WaitUntil(release_requested_,
                                      shard_.runtime.GetDeadline(kMinCheckpointInterval));
  }
}

bool ReplicaReleaser::IsStripeLost(const pb::StoredCodingTask& task) const {
  return MayHaveLostStripes(shard_.map(), GroupId{task.stripe().group_id()}, task.group_version());
}

bool ReplicaReleaser::CanFinishAttempt(const pb::StoredCodingTask& task) const {
  const ReplicaGroup* group = shard_.map().FindGroup(GroupId{task.stripe().group_id()});
  return IsStripeLost(task) || group == nullptr ||
         shard_.map().CountAvailableReplicas(*group) >= group->code.data_count + kReplicaCount - 1;
}

Task<Status> ReplicaReleaser::FinishAttempt(const pb::StoredCodingTask& task) {
  bool is_finished = false;
  bool is_lost = false;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    is_finished = CanFinishAttempt(task);
    is_lost = IsStripeLost(task);
    // A group leaves the map after the deletion of its sources, or for a while in a forced restore.
    if (shard_.map().FindGroup(GroupId{task.stripe().group_id()}) == nullptr) {
      ASSIGN_OR_RETURN(const auto usage,
                       FindSegmentUsage(transaction, inodes_, SegmentId{task.segment_id()}));
      is_finished = !usage;
    }
    if (!is_finished) return {};
    return is_lost ? attempts_.AbortAttempt(transaction, task)
                   : attempts_.ReleaseReplicas(transaction, task);
  }));
  if (!is_finished) co_return {};
  tasks_.erase(task.stripe().stripe_id());
  unreleased_bytes_ -= task.stripe().source_length();
  if (is_lost) co_return {};
  shard_.runtime.ReachTracePoint("coding.replicas_released");
  kCodedBytes.Increment(static_cast<double>(task.stripe().source_length()));
  co_return {};
}

}  // namespace epochfs
