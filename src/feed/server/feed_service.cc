#include "feed/server/feed_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/size.h"
#include "feed/consumer_keys.h"
#include "feed/server/clock_exchange.h"
#include "feed/server/feed_tables.h"
#include "feed/server/shard_addition.h"
#include "map/health_problem.h"

namespace epochfs {
namespace {

constexpr uint64_t kMaxLiveReplySize = 1 * kMiB;
// A shard warns once its archive exceeds its share of this fraction of the feed pool's capacity.
constexpr uint64_t kWarningCapacityDivisor = 10;

Status ValidateConsumerName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-").contains(character);
  };
  if (!name.empty() && name.size() <= kMaxConsumerNameLength &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "consumer name \"{}\" must have 1 to {} letters, digits, '.', '_' or '-'",
                   absl::CHexEscape(std::string(name.substr(0, kMaxConsumerNameLength + 1))),
                   kMaxConsumerNameLength);
}

Status CheckCallerKey(const CallContext& context, const pb::FeedCursor& cursor) {
  const std::string key_name = context.key->label.GetDisplayName();
  if (context.role != Role::kConsumer || cursor.key_name().empty() ||
      std::ranges::count(SplitKeyNames(cursor.key_name()), key_name) > 0)
    return {};
  return MakeError(ErrorCode::kNotPermitted,
                   "consumer {0:?} belongs to key={1}, not key={2}; an administrator can pass "
                   "--admin, or run `epochfs feed register {0} --key {1},{2}`",
                   cursor.consumer_name(), cursor.key_name(), key_name);
}

// Checks the key for which an administrator registers a consumer.
Status CheckAssignedKey(const CallContext& context, const std::string& key_name) {
  if (context.role != Role::kConsumer) return CheckKeyNames(key_name);
  return MakeError(ErrorCode::kNotPermitted, "assigning a consumer to a key needs an admin key");
}

// `lease_id` is the last that `instance_id` has held, or 0. After a rollback, the cursor can have
// an earlier lease, whose holder has taken nothing over.
Status CheckLeaseIsNotLost(const pb::FeedCursor& cursor, InstanceId instance_id,
                           uint64_t lease_id) {
  const InstanceId holder_id{cursor.holder_instance_id()};
  if (lease_id == 0 || cursor.lease_id() <= lease_id || holder_id == instance_id) return {};
  return MakeError(ErrorCode::kBusy,
                   "another process (instance_id={}) has taken over consumer {:?} and may have "
                   "acknowledged records that this process has not read",
                   holder_id, cursor.consumer_name());
}

// An upgrade blocklists the instances that may lack its level, but that stops no consumer.
// A reader of release 0.3.0 supports level 2, although its requests have no `feature_level`.
Status CheckReaderLevel(const ClusterMap& map, InstanceId instance_id, uint32_t feature_level) {
  if (DecodeFeatureLevel(feature_level) >= map.feature_level() ||
      !map.IsOutdatedInstance(instance_id))
    return {};
  return MakeError(ErrorCode::kNotPermitted,
                   "instance_id={} was evicted, and may not support the cluster's "
                   "feature_level={}; restart it from the release that the servers run",
                   instance_id, map.feature_level());
}

pb::FeedConsumerResponse MakeConsumerResponse(const ClusterMap& map) {
  pb::FeedConsumerResponse response;
  response.set_shard_epoch(map.shard_epoch());
  return response;
}

}  // namespace

FeedService::FeedService(const ShardContext& shard, std::function<Task<>()> apply_decisions)
    : shard_(shard), apply_decisions_(std::move(apply_decisions)), archiver_(shard) {}

Task<Status> FeedService::Start() {
  CO_RETURN_IF_ERROR(co_await JoinOlderShards(shard_));
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto cursors, FeedCursorTable(transaction).ListCursors());
    for (const pb::FeedCursor& cursor : cursors) {
      const InstanceId holder_id{cursor.holder_instance_id()};
      // A blocklisted holder may still be running, as after a restore of the map.
      if (holder_id != InstanceId{})
        leases_.AcquireLease(cursor.consumer_name(), holder_id, shard_.runtime.GetTime());
    }
    return {};
  });
}

void FeedService::RegisterMethods(const ShardRoutes<FeedService>& routes) {
  routes.Add(kRegisterConsumer, &FeedService::RegisterConsumer);
  routes.Add(kDeregisterConsumer, &FeedService::DeregisterConsumer);
  routes.Add(kAcknowledgeFeed, &FeedService::AcknowledgeFeed);
  routes.Add(kRenewConsumerLease, &FeedService::RenewConsumerLease);
  routes.Add(kReleaseConsumerLease, &FeedService::ReleaseConsumerLease);
  routes.Add(kGetFeedStatus, &FeedService::GetFeedStatus);
  routes.Add(kReadFeed, &FeedService::ReadFeed);
  routes.Add(kExchangeClock, &FeedService::ExchangeClock);
}

Task<Result<pb::FeedConsumerResponse>> FeedService::RegisterConsumer(
    CallContext& context, pb::FeedConsumerRequest& request) {
  CO_RETURN_IF_ERROR(ValidateConsumerName(request.consumer_name()));
  const bool is_assignment = !request.key_name().empty();
  if (is_assignment) CO_RETURN_IF_ERROR(CheckAssignedKey(context, request.key_name()));
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    FeedCursorTable table(transaction);
    ASSIGN_OR_RETURN(std::vector<pb::FeedCursor> cursors, table.ListCursors());
    const auto existing =
        std::ranges::find(cursors, request.consumer_name(), &pb::FeedCursor::consumer_name);
    if (existing != cursors.end()) {
      if (!is_assignment) return CheckCallerKey(context, *existing);
      existing->set_key_name(request.key_name());
      table.PutCursor(*existing);
      return {};
    }
    if (cursors.size() >= kMaxConsumerCount) {
      return MakeError(ErrorCode::kTooLarge, "the limit of {} consumers is reached",
                       kMaxConsumerCount);
    }
    pb::FeedCursor cursor;
    cursor.set_consumer_name(request.consumer_name());
    cursor.set_acknowledged_record(shard_.feed_buffer.last_record());
    cursor.set_key_name(is_assignment ? request.key_name() : context.key->label.GetDisplayName());
    if (request.is_temporary()) cursor.set_owner_instance_id(ToInteger(context.instance_id));
    table.PutCursor(cursor);
    transaction.AddPeekBarrier();
    transaction.OnCommit([this, cursors] { leases_.RetainLeases(cursors); });
    return {};
  }));
  // A rename without consumers has not published its time.
  CO_RETURN_IF_ERROR(co_await PublishClock(shard_));
  co_return MakeConsumerResponse(shard_.map());
}

Task<Result<pb::FeedConsumerResponse>> FeedService::DeregisterConsumer(
    CallContext& context, pb::FeedConsumerRequest& request) {
  CO_RETURN_IF_ERROR(ValidateConsumerName(request.consumer_name()));
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    FeedCursorTable table(transaction);
    const Result<pb::FeedCursor> cursor = table.GetCursor(request.consumer_name());
    if (HasErrorCode(cursor, ErrorCode::kNotFound)) return {};
    RETURN_IF_ERROR(cursor);
    RETURN_IF_ERROR(CheckCallerKey(context, *cursor));
    table.DeleteCursor(request.consumer_name());
    return {};
  }));
  archiver_.NotifyCursorChange();
  co_return MakeConsumerResponse(shard_.map());
}

Task<Result<pb::FeedConsumerResponse>> FeedService::AcknowledgeFeed(
    CallContext& context, pb::AcknowledgeFeedRequest& request) {
  CO_RETURN_IF_ERROR(ValidateConsumerName(request.consumer_name()));
  const TimePoint deadline = shard_.runtime.GetDeadline(kMaxConsumerLeaseWait);
  uint64_t lease_id = 0;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    FeedCursorTable table(transaction);
    ASSIGN_OR_RETURN(pb::FeedCursor cursor, table.GetCursor(request.consumer_name()));
    RETURN_IF_ERROR(CheckCallerKey(context, cursor));
    if (request.through_record() > shard_.feed_buffer.last_record()) {
      return MakeError(ErrorCode::kOutOfRange, "record={} is beyond last_record={} of shard={}",
                       request.through_record(), shard_.feed_buffer.last_record(), shard_.shard_id);
    }
    // A crashed consumer's waiting request must not take the lease from its successor.
    if (context.is_cancelled) return MakeError(ErrorCode::kUnavailable, "the call was cancelled");
    const std::string previous_value = cursor.SerializeAsString();
    RETURN_IF_ERROR(ClaimCursor(transaction, cursor, request, context.instance_id, deadline));
    lease_id = cursor.lease_id();
    cursor.set_acknowledged_record(
        std::max(cursor.acknowledged_record(), request.through_record()));
    cursor.set_index_id(request.index_id());
    if (cursor.key_name().empty() && context.role == Role::kConsumer && !request.is_lease_only())
      cursor.set_key_name(context.key->label.GetDisplayName());
    if (cursor.SerializeAsString() == previous_value) return {};
    RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
    table.PutCursor(cursor);
    return {};
  }));
  archiver_.NotifyCursorChange();
  pb::FeedConsumerResponse response = MakeConsumerResponse(shard_.map());
  response.set_lease_id(lease_id);
  co_return response;
}

Task<Result<pb::FeedConsumerResponse>> FeedService::RenewConsumerLease(
    CallContext& context, pb::FeedConsumerRequest& request) {
  leases_.RenewLease(request.consumer_name(), context.instance_id, shard_.runtime.GetTime());
  co_return MakeConsumerResponse(shard_.map());
}

Task<Result<pb::FeedConsumerResponse>> FeedService::ReleaseConsumerLease(
    CallContext& context, pb::FeedConsumerRequest& request) {
  leases_.ReleaseLease(request.consumer_name(), context.instance_id);
  co_return MakeConsumerResponse(shard_.map());
}

// Waits for the consumer's lease and acquires it. A cursor of an index database needs no lease.
Status FeedService::ClaimCursor(Transaction& transaction, pb::FeedCursor& cursor,
                                const pb::AcknowledgeFeedRequest& request, InstanceId instance_id,
                                TimePoint deadline) {
  const std::string& name = request.consumer_name();
  if (cursor.index_id() != 0) {
    if (cursor.index_id() == request.index_id()) return {};
    return MakeError(
        ErrorCode::kBusy,
        "consumer {:?} belongs to the index database with index_id={}; register another "
        "name or, if that database is obsolete, run `epochfs feed deregister {}`",
        name, cursor.index_id(), name);
  }
  RETURN_IF_ERROR(CheckLeaseIsNotLost(cursor, instance_id, request.lease_id()));
  ASSIGN_OR_RETURN(const TimePoint available_time,
                   leases_.GetAvailableTime(name, instance_id, deadline));
  const TimePoint now = shard_.runtime.GetTime();
  if (now < available_time)
    return transaction.RetryAfter(leases_.WaitForRelease(shard_.runtime, available_time));
  // A transient caller is stored only to fence the previous holder. A holder that consumes records
  // gets a new id too, which fences a successor that a rollback has erased.
  if ((InstanceId{cursor.holder_instance_id()} != instance_id ||
       request.through_record() > cursor.acknowledged_record()) &&
      (!request.is_transient() || cursor.holder_instance_id() != 0)) {
    cursor.set_holder_instance_id(ToInteger(instance_id));
    cursor.set_lease_id(transaction.AllocateId());
  }
  if (!request.is_transient()) {
    transaction.OnCommit(
        [this, &name, instance_id, now] { leases_.AcquireLease(name, instance_id, now); });
  }
  return {};
}

Task<Result<pb::FeedStatus>> FeedService::GetFeedStatus(CallContext& /*context*/,
                                                        pb::GetFeedStatusRequest& request) {
  CO_RETURN_IF_ERROR(
      co_await shard_.map_follower.WaitForEpoch(Epoch{request.min_epoch()}, kMaxFeedWait));
  if (request.should_apply_decisions()) co_await apply_decisions_();
  pb::FeedStatus status;
  status.set_clock_ns(shard_.clock.latest_ns());
  if (request.should_journal_clock()) {
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
      status.set_clock_ns(shard_.clock.GenerateTimestamp());
      transaction.AllocateId();  // Every journal batch has the clock.
      return {};
    }));
  }
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto cursors, FeedCursorTable(transaction).ListCursors());
    ASSIGN_OR_RETURN(const uint64_t archive_bytes, FeedArchiveIndex(transaction).GetArchiveBytes());
    status.set_last_record(shard_.feed_buffer.last_record());
    status.set_shard_epoch(shard_.map().shard_epoch());
    status.set_archive_bytes(archive_bytes);
    status.mutable_cursors()->Assign(cursors.begin(), cursors.end());
    for (pb::FeedCursor& cursor : *status.mutable_cursors())
      cursor.set_lag(shard_.feed_buffer.CountRecordsAfter(cursor.acknowledged_record()));
    return {};
  }));
  co_return status;
}

Task<Result<pb::ReadFeedResponse>> FeedService::ReadFeed(CallContext& context,
                                                         pb::ReadFeedRequest& request) {
  CO_RETURN_IF_ERROR(ValidateConsumerName(request.consumer_name()));
  Runtime& runtime = shard_.runtime;
  const Duration max_wait = std::min<Duration>(request.max_wait_ms() * 1ms, kMaxFeedWait);
  if (max_wait == 0s) co_await apply_decisions_();  // The reader may stop at last_record.
  pb::ReadFeedResponse response;
  response.set_arrival_time_ns(shard_.clock.GenerateTimestamp());
  const auto select_records = [&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(CheckReaderLevel(shard_.map(), context.instance_id, request.feature_level()));
    if (request.start_record() == 0 && request.lease_id() != 0) {
      ASSIGN_OR_RETURN(const pb::FeedCursor cursor,
                       FeedCursorTable(transaction).GetCursor(request.consumer_name()));
      RETURN_IF_ERROR(CheckLeaseIsNotLost(cursor, context.instance_id, request.lease_id()));
    }
    return SelectRecords(transaction, request, response, context.response_payload);
  };
  if (request.start_record() == 0) {
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute(select_records));
    request.set_start_record(response.start_record());
    if (response.start_record() <= response.last_record() || max_wait == 0s) co_return response;
  }
  if (max_wait > 0s && request.start_record() == shard_.feed_buffer.last_record() + 1) {
    co_await runtime.WaitUntil(shard_.feed_buffer.appended(), runtime.GetTime() + max_wait);
  }
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute(select_records));
  co_return response;
}

Task<Result<pb::ExchangeClockResponse>> FeedService::ExchangeClock(
    CallContext& /*context*/, pb::ExchangeClockRequest& request) {
  return AnswerClockExchange(shard_, request);
}

Result<uint64_t> FeedService::ResolveStartRecord(Transaction& transaction,
                                                 const pb::ReadFeedRequest& request) const {
  FeedCursorTable table(transaction);
  const uint64_t start_record = request.start_record();
  if (start_record == 0) {
    ASSIGN_OR_RETURN(const pb::FeedCursor cursor, table.GetCursor(request.consumer_name()));
    return cursor.acknowledged_record() + 1;
  }
  // A record after the consumer's own cursor is retained, so the reply needs no journal round trip.
  ASSIGN_OR_RETURN(const uint64_t acknowledged_record,
                   table.PeekAcknowledgedRecord(request.consumer_name()));
  if (start_record > acknowledged_record) return start_record;
  ASSIGN_OR_RETURN(const pb::FeedCursor lowest, table.FindLowest(shard_.feed_buffer.last_record()));
  if (start_record > lowest.acknowledged_record()) return start_record;
  return MakeError(ErrorCode::kOutOfRange,
                   "record={} of shard={} is not retained; first_retained_record={}", start_record,
                   shard_.shard_id, lowest.acknowledged_record() + 1);
}

Status FeedService::SelectRecords(Transaction& transaction, const pb::ReadFeedRequest& request,
                                  pb::ReadFeedResponse& response, BytesList& payload) const {
  const FeedBuffer& buffer = shard_.feed_buffer;
  ASSIGN_OR_RETURN(const uint64_t start_record, ResolveStartRecord(transaction, request));
  if (start_record > buffer.last_record() + 1) {
    return MakeError(ErrorCode::kOutOfRange, "record={} is beyond next_record={} of shard={}",
                     start_record, buffer.last_record() + 1, shard_.shard_id);
  }
  response.clear_blocks();
  payload.clear();
  response.set_shard_epoch(shard_.map().shard_epoch());
  response.set_start_record(start_record);
  response.set_last_record(buffer.last_record());
  if (start_record > buffer.released_record()) {
    for (FeedChunk& chunk : buffer.GetChunks(start_record, kMaxLiveReplySize)) {
      payload.push_back(std::move(chunk.batch));
    }
    return {};
  }
  ASSIGN_OR_RETURN(pb::FeedArchiveRun run, FeedArchiveIndex(transaction).FindRun(start_record));
  response.set_barrier_epoch(ToInteger(shard_.map().epoch()));
  for (pb::FeedBlock& block : *run.mutable_blocks()) {
    if (block.last_record() >= start_record) *response.add_blocks() = std::move(block);
  }
  shard_.runtime.ReachTracePoint("feed.archive_read");
  return {};
}

void FeedService::AddProblems(pb::ShardReport& report) const {
  const auto& [cursor, archive_bytes] = archiver_.retention();
  const ClusterMap& map = shard_.map();
  const uint64_t warning_bytes =
      map.ComputePoolCapacity(PoolId::kFeed) / kWarningCapacityDivisor / map.shard_count();
  if (cursor.consumer_name().empty() ||
      (archive_bytes <= warning_bytes && !shard_.feed_buffer.is_archive_refused())) {
    return;
  }
  *report.add_problems() = MakeHealthWarning(
      pb::HealthProblem::CONSUMER_LAGGING,
      fmt::format("feed consumer {} is {} records behind on shard {} and holds {}",
                  cursor.consumer_name(),
                  shard_.feed_buffer.CountRecordsAfter(cursor.acknowledged_record()),
                  shard_.shard_id, FormatSize(archive_bytes)),
      fmt::format("resume the consumer, or run `epochfs feed deregister {}`",
                  cursor.consumer_name()));
}

}  // namespace epochfs
