#include "metadata/coding/segment_coder.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "map/map_methods.h"
#include "map/segment_grant.h"
#include "metadata/coding/coding_scan.h"
#include "metadata/files/segment_lookup.h"
#include "metadata/files/share_tokens.h"
#include "runtime/for_each.h"
#include "shard/keys.h"
#include "stream/coding/stripe_methods.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kBudgetPollInterval = 100ms;
constexpr Duration kUrgentDelay = 10min;
constexpr Duration kEncodeTimeout = 60s;
constexpr size_t kDroppedTasksPerTransaction = 1024;
constexpr size_t kMinAttemptConcurrency = 8;
constexpr size_t kBatchSizePerAttempt = 32;  // A batch ends with its slowest attempt.
// A segment counts twice against the pool until its replicas are released. These bound that excess,
// for all shards together to a part of the available space.
constexpr uint64_t kMaxUnreleasedBytes = 4 * kGiB;
constexpr size_t kMaxUnreleasedCount = 4096;
constexpr uint64_t kAvailableSpaceDivisor = 4;
// A shard always codes one segment at a time, so it needs this much space below a quota.
constexpr uint64_t kMinQuotaBudgetBytes = 8 * kMiB;

const Counter kAbortedCount("epochfs_metadata_aborted_stripes_total",
                            "Attempts to code a segment that failed and are repeated.");

// A busy node encodes one segment at a time, so the shards together keep two in flight for each.
size_t GetAttemptConcurrency(const ClusterMap& map) {
  return std::max(kMinAttemptConcurrency, 2 * map.nodes().size() / map.shard_count());
}

}  // namespace

Task<> SegmentCoder::Run() {
  while (!shard_.map().pool(PoolId::kData).has_coding())
    co_await shard_.map_follower.history().epoch_advanced().Wait();
  while (shard_.map().coded_groups().empty()) {
    co_await DropWaitingTasks();
    co_await shard_.runtime.WaitUntil(shard_.map_follower.history().epoch_advanced(),
                                      shard_.runtime.GetDeadline(kPollInterval));
  }
  TaskScope tasks;
  for (bool needs_recovery = true;;) {
    Status status;
    if (needs_recovery) status = co_await RecoverAttempts();
    if (status && tasks.empty()) {
      tasks.Spawn(releaser_.Run());
      tasks.Spawn(RunCodingScans(shard_, inodes_));
    }
    bool has_progress = false;
    for (size_t failure_count = 0; status && failure_count < next_row_ids_.size();
         ++failure_count) {
      const Result<bool> result = co_await ProcessDueTasks(failure_count);
      has_progress |= result.value_or(false);
      if (!result) status = std::unexpected(result.error());
    }
    may_have_waiting_tasks_ |= needs_recovery || FindActiveCodingPolicy(shard_) != nullptr;
    co_await DropWaitingTasks();
    needs_recovery = !status;
    if (!status) LOG(kDebug, "shard={} cannot code: {}", shard_.shard_id, status.error().message);
    if (!has_progress || !status) co_await shard_.runtime.Sleep(kPollInterval);
  }
}

Task<Status> SegmentCoder::RecoverAttempts() {
  CO_ASSIGN_OR_RETURN(const auto pending, co_await LoadPartition<pb::StoredCodingTask>(
                                              shard_.store, kPendingAttemptPartition));
  for (const auto& entry : pending) {
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
      return attempts_.AbortAttempt(transaction, entry.second);
    }));
    shard_.runtime.ReachTracePoint("coding.attempt_aborted");
  }
  if (std::exchange(are_committed_attempts_loaded_, true)) co_return {};
  const auto committed =
      co_await LoadPartition<pb::StoredCodingTask>(shard_.store, kCommittedAttemptPartition);
  are_committed_attempts_loaded_ = committed.has_value();
  CO_RETURN_IF_ERROR(committed);
  for (const auto& [key, task] : *committed) releaser_.AddAttempt(task);
  co_return {};
}

Task<> SegmentCoder::DropWaitingTasks() {
  if (!may_have_waiting_tasks_ || FindActiveCodingPolicy(shard_) != nullptr) co_return;
  for (size_t failure_count = 0; failure_count < next_row_ids_.size();) {
    const Partition partition = GetWaitingPartition(failure_count);
    std::vector<uint64_t> row_ids;
    const Status status = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      if (FindActiveCodingPolicy(shard_) != nullptr)
        return MakeError(ErrorCode::kBusy, "the coding policy is active");
      row_ids.clear();
      RETURN_IF_ERROR(transaction.Scan(partition, EncodeKey(next_row_ids_[failure_count]),
                                       [&](std::string_view key, std::string_view) {
                                         row_ids.push_back(DecodeKey(key));
                                         return row_ids.size() < kDroppedTasksPerTransaction;
                                       }));
      for (const uint64_t row_id : row_ids) transaction.Delete(partition, EncodeKey(row_id));
      return row_ids.empty() ? Status() : transaction.ReserveNameRemovalSpace();
    });
    if (!status) co_return;
    if (row_ids.empty()) {
      ++failure_count;
    } else {
      next_row_ids_[failure_count] = row_ids.back() + 1;
      shard_.runtime.ReachTracePoint("coding.tasks_dropped");
    }
  }
  may_have_waiting_tasks_ = false;
}

Task<Result<bool>> SegmentCoder::ProcessDueTasks(size_t failure_count) {
  if (FindActiveCodingPolicy(shard_) == nullptr) co_return false;
  std::vector<WaitingTask> tasks;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(tasks, ListDueTasks(transaction, failure_count));
    return {};
  }));
  if (tasks.empty()) co_return false;
  CO_ASSIGN_OR_RETURN(const uint64_t budget_bytes, co_await ComputeByteBudget());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      tasks, GetAttemptConcurrency(shard_.map()),
      [&](const WaitingTask& task) { return ProcessTask(task, budget_bytes); }));
  next_row_ids_[failure_count] = tasks.back().row_id + 1;
  co_return true;
}

Result<std::vector<SegmentCoder::WaitingTask>> SegmentCoder::ListDueTasks(
    Transaction& transaction, size_t failure_count) const {
  const pb::CodingPolicy& policy = shard_.map().pool(PoolId::kData).coding();
  Duration delay = static_cast<int64_t>(policy.delay_seconds()) * 1s;
  if (policy.is_urgent()) delay = std::min(delay, kUrgentDelay);
  if (failure_count > 0) delay = kCodingRetryDelays[failure_count - 1];
  const int64_t now_ns = shard_.runtime.GetWallTimeNs();
  const size_t batch_size = kBatchSizePerAttempt * GetAttemptConcurrency(shard_.map());
  std::vector<WaitingTask> tasks;
  Status status;
  RETURN_IF_ERROR(
      transaction.Scan(GetWaitingPartition(failure_count), EncodeKey(next_row_ids_[failure_count]),
                       [&](std::string_view key, std::string_view value) {
                         pb::StoredCodingTask task;
                         status = ParseValue(value, task);
                         // A time far ahead is from a wrong clock, and must not block the tasks
                         // behind it.
                         if (!status || std::abs(now_ns - task.time_ns()) < delay.count())
                           return false;
                         tasks.push_back({DecodeKey(key), std::move(task)});
                         return tasks.size() < batch_size;
                       }));
  RETURN_IF_ERROR(status);
  return tasks;
}

Task<Result<uint64_t>> SegmentCoder::ComputeByteBudget() const {
  CO_ASSIGN_OR_RETURN(const pb::SpaceUsage usage,
                      co_await shard_.map_service.Call(kGetSpaceUsage, {}));
  const uint64_t divisor = kAvailableSpaceDivisor * shard_.map().shard_count();
  const uint64_t quota_bytes = shard_.map().pool(PoolId::kData).quota_bytes();
  if (quota_bytes != 0 && quota_bytes < usage.used_bytes() + (divisor * kMinQuotaBudgetBytes)) {
    co_return MakeError(ErrorCode::kNoSpace, "used_bytes={} is too close to quota_bytes={}",
                        usage.used_bytes(), quota_bytes);
  }
  co_return std::min(kMaxUnreleasedBytes, usage.available_bytes() / divisor);
}

Task<> SegmentCoder::WaitForBudget(uint64_t budget_bytes, uint64_t length) {
  while (true) {
    const uint64_t used_bytes = pending_bytes_ + releaser_.unreleased_bytes();
    const bool has_space = used_bytes == 0 || (used_bytes + length <= budget_bytes &&
                                               releaser_.attempt_count() < kMaxUnreleasedCount);
    if (has_space) co_return;
    releaser_.RequestRelease();
    co_await shard_.runtime.Sleep(kBudgetPollInterval);
  }
}

Task<Status> SegmentCoder::ProcessTask(const WaitingTask& waiting, uint64_t budget_bytes) {
  const uint64_t segment_id = waiting.task.segment_id();
  const auto remove_task = [&](Transaction& transaction) {
    transaction.Delete(GetWaitingPartition(waiting.task.failure_count()),
                       EncodeKey(waiting.row_id));
  };
  const bool is_duplicate = !active_segment_ids_.insert(segment_id).second;
  const absl::Cleanup end_task = [&] {
    if (!is_duplicate) active_segment_ids_.erase(segment_id);
  };
  std::optional<pb::SegmentUsage> usage;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    // Until then, a restored row may cover only the part of its segment that some clones use.
    RETURN_IF_ERROR(CheckSharesAreKnown(transaction));
    ASSIGN_OR_RETURN(usage, FindSegmentUsage(transaction, inodes_, SegmentId{segment_id}));
    if (usage && !is_duplicate && ShouldCodeSegment(shard_, *usage)) return {};
    usage.reset();
    remove_task(transaction);
    return {};
  }));
  if (!usage) co_return {};

  const uint64_t length = usage->committed_length();
  co_await WaitForBudget(budget_bytes, length);
  pending_bytes_ += length;
  const absl::Cleanup return_budget = [&] { pending_bytes_ -= length; };
  Result<pb::EncodeSegmentRequest> request = co_await PrepareRequest(*usage);
  const ReplicaGroup* group = ChooseCodedGroup();
  if (group == nullptr) co_return MakeError(ErrorCode::kUnavailable, "no coded group is writable");
  if (request) co_return co_await RunAttempt(waiting, *std::move(request), *group);
  LOG(kDebug, "cannot code segment_id={} yet: {}", segment_id, request.error().message);
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(transaction.ReserveOptionalSpace());
    remove_task(transaction);
    EnqueueCodingTask(shard_, transaction, segment_id, waiting.task.failure_count() + 1);
    return {};
  });
}

// committed_length includes records that storage refused, and a trusted replica may be short.
Task<Result<pb::EncodeSegmentRequest>> SegmentCoder::PrepareRequest(
    const pb::SegmentUsage& usage) const {
  const ReplicaGroup* group = shard_.map().FindGroup(GroupId{usage.group_id()});
  if (group == nullptr || shard_.map().CountAvailableReplicas(*group) < group->member_count())
    co_return MakeError(ErrorCode::kUnavailable, "group_id={} lacks a replica", usage.group_id());
  GroupMembers holders = group->node_ids;
  std::ranges::rotate(holders, holders.begin() + shard_.runtime.GetRandom(holders.size()));
  pb::EncodeSegmentRequest request;
  request.set_segment_id(usage.segment_id());
  request.set_group_id(usage.group_id());
  request.set_group_version(group->version);
  CO_RETURN_IF_ERROR(
      co_await ForEachConcurrently(holders, holders.size(), [&](NodeId node_id) -> Task<Status> {
        pb::QuerySegmentRequest query;
        query.set_segment_id(request.segment_id());
        query.set_group_id(request.group_id());
        query.set_group_version(request.group_version());
        query.set_node_id(ToInteger(node_id));
        query.set_should_fence(true);
        query.set_epoch(ToInteger(shard_.map().epoch()));
        CO_ASSIGN_OR_RETURN(const auto response,
                            co_await shard_.storage.CallNode(kQuerySegment, node_id, query, {}));
        // Among equal replicas, the random first holder encodes, and not always the fastest one.
        if (response.length() > request.length() ||
            (response.length() == request.length() && node_id == holders.front())) {
          request.set_length(response.length());
          request.set_node_id(ToInteger(node_id));
        }
        co_return {};
      }));
  request.set_length(std::min(request.length(), usage.committed_length()));
  if (request.length() == 0)
    co_return MakeError(ErrorCode::kNotFound, "segment_id={} has no replica", usage.segment_id());
  co_return request;
}

const ReplicaGroup* SegmentCoder::ChooseCodedGroup() {
  const ClusterMap& map = shard_.map();
  if (FindActiveCodingPolicy(shard_) == nullptr || map.pool(PoolId::kData).is_full())
    return nullptr;
  if (std::exchange(writable_group_epoch_, map.epoch()) != map.epoch()) {
    writable_group_ids_.clear();
    for (const ReplicaGroup& group : map.coded_groups()) {
      if (map.IsGroupWritable(group)) writable_group_ids_.push_back(group.group_id);
    }
  }
  if (writable_group_ids_.empty()) return nullptr;
  return map.FindGroup(writable_group_ids_[shard_.runtime.GetRandom(writable_group_ids_.size())]);
}

Task<Status> SegmentCoder::RunAttempt(const WaitingTask& waiting, pb::EncodeSegmentRequest request,
                                      ReplicaGroup group) {
  const pb::NodeInfo* encoder = shard_.map().FindNode(NodeId{request.node_id()});
  const InstanceId encoder_id{encoder != nullptr ? encoder->instance_id() : 0};
  pb::StoredCodingTask task = waiting.task;
  task.mutable_stripe()->set_group_id(ToInteger(group.group_id));
  task.mutable_stripe()->set_source_length(request.length());
  task.set_group_version(group.version);
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    transaction.Delete(GetWaitingPartition(task.failure_count()), EncodeKey(waiting.row_id));
    return attempts_.StartAttempt(transaction, task);
  }));
  shard_.runtime.ReachTracePoint("coding.attempt_started");

  for (size_t index = 0; index < group.member_count(); ++index) {
    const ReplicaGroup member{.group_id = group.GetStorageId(index), .version = group.version};
    *request.add_grants() =
        IssueSegmentGrant(shard_.keyring, SegmentId{task.stripe().stripe_id()}, member, encoder_id);
  }
  const auto response = co_await shard_.storage.CallNode(kEncodeSegment, NodeId{request.node_id()},
                                                         request, {.timeout = kEncodeTimeout});
  if (response) shard_.runtime.ReachTracePoint("coding.segment_encoded");

  bool is_committed = false;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    const ReplicaGroup* current = shard_.map().FindGroup(group.group_id);
    is_committed = response && current != nullptr && current->version == group.version;
    if (is_committed) {
      ASSIGN_OR_RETURN(is_committed, CodingAttempts::TryCommitAttempt(transaction, task));
    }
    return is_committed ? Status() : attempts_.AbortAttempt(transaction, task);
  }));
  if (is_committed) {
    releaser_.AddAttempt(task);
  } else if (!response) {
    kAbortedCount.Increment();
    LOG(kInfo, "cannot code segment_id={}: {}", task.segment_id(), response.error().message);
  }
  shard_.runtime.ReachTracePoint(is_committed ? "coding.attempt_committed"
                                              : "coding.attempt_aborted");
  co_return {};
}

}  // namespace epochfs
