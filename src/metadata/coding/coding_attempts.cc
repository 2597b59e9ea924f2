#include "metadata/coding/coding_attempts.h"

#include "metadata/files/segment_lookup.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// Applies `change` to the row of the task's source, if that exists.
Status ChangeSourceRow(Transaction& transaction, const pb::StoredCodingTask& task,
                       absl::FunctionRef<void(pb::SegmentUsage&)> change) {
  pb::FileContent unchanged_content;
  SegmentLedger ledger(transaction, unchanged_content);
  ASSIGN_OR_RETURN(pb::SegmentUsage * usage, ledger.FindUsage(SegmentId{task.segment_id()}));
  if (usage != nullptr) change(*usage);
  std::ignore = ledger.FlushChanges();  // No reference has changed, so it releases nothing.
  return {};
}

}  // namespace

Status CodingAttempts::StartAttempt(Transaction& transaction, pb::StoredCodingTask& task) {
  RETURN_IF_ERROR(transaction.ReserveOptionalSpace());
  RETURN_IF_ERROR(MoveSegmentToRow(transaction, inodes_, deletions_, SegmentId{task.segment_id()}));
  task.mutable_stripe()->set_stripe_id(
      ToInteger(MakeSegmentId(shard_.shard_id, transaction.AllocateId())));
  RegisterStripe(transaction, task.stripe());
  PutMessage(transaction, kPendingAttemptPartition, EncodeKey(task.stripe().stripe_id()), task);
  return {};
}

Result<bool> CodingAttempts::TryCommitAttempt(Transaction& transaction,
                                              const pb::StoredCodingTask& task) {
  bool is_committed = false;
  RETURN_IF_ERROR(ChangeSourceRow(transaction, task, [&](pb::SegmentUsage& usage) {
    is_committed = !usage.has_stripe();
    if (is_committed) *usage.mutable_stripe() = task.stripe();
  }));
  if (!is_committed) return false;
  const std::string key = EncodeKey(task.stripe().stripe_id());
  transaction.Delete(kPendingAttemptPartition, key);
  PutMessage(transaction, kCommittedAttemptPartition, key, task);
  return true;
}

Status CodingAttempts::AbortAttempt(Transaction& transaction, const pb::StoredCodingTask& task) {
  RETURN_IF_ERROR(ChangeSourceRow(transaction, task, [&](pb::SegmentUsage& usage) {
    if (usage.stripe().stripe_id() == task.stripe().stripe_id()) usage.clear_stripe();
  }));
  pb::StoredDeletion deletion;
  DeregisterStripe(transaction, task.stripe(), deletion);
  deletions_.EnqueueDeletion(transaction, deletion);
  for (const Partition partition : {kPendingAttemptPartition, kCommittedAttemptPartition})
    transaction.Delete(partition, EncodeKey(task.stripe().stripe_id()));
  EnqueueCodingTask(shard_, transaction, task.segment_id(), task.failure_count() + 1);
  return {};
}

Status CodingAttempts::ReleaseReplicas(Transaction& transaction, const pb::StoredCodingTask& task) {
  pb::StoredDeletion deletion;
  RETURN_IF_ERROR(ChangeSourceRow(transaction, task, [&](pb::SegmentUsage& usage) {
    if (usage.stripe().stripe_id() != task.stripe().stripe_id()) return;
    usage.set_are_replicas_released(true);
    pb::SegmentUsage& replicas = *deletion.add_segments();
    replicas.set_segment_id(usage.segment_id());
    replicas.set_group_id(usage.group_id());
  }));
  deletions_.EnqueueDeletion(transaction, deletion);
  transaction.Delete(kCommittedAttemptPartition, EncodeKey(task.stripe().stripe_id()));
  return {};
}

}  // namespace epochfs
