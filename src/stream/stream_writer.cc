#include "stream/stream_writer.h"

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <list>

#include "base/checksum.h"
#include "base/metrics.h"
#include "map/accepted_loss.h"
#include "map/cluster_map.h"
#include "runtime/for_each.h"
#include "stream/segment_appender.h"
#include "stream/spare_segments.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

// Bounds the bytes that one resend repeats, and the tail that recovery may have to copy.
constexpr uint64_t kMaxInFlightBytes = 8 * kMiB;
// An abandoned copy keeps its space until the write commits. So once timeouts have duplicated this
// much of one write, it waits for slow replicas rather than fill a small pool with its own copies.
constexpr uint64_t kMaxDuplicatedBytes = kMaxInFlightBytes / 2;
constexpr Duration kMinResendTimeout = 250ms;
// Applies to a small record if a replica was suspect before the segment's first append.
constexpr Duration kMinSuspectResendTimeout = 10ms;
constexpr int kMaxTimeoutDoublingCount = 4;
// How often a stalled segment is compared with the map and the retry budget again.
constexpr Duration kStallCheckInterval = 50ms;
constexpr Duration kSpaceRetryInterval = 1s;
constexpr int kMaxStandbyCount = 3;
// A move to another group costs handshakes and a spare, and the estimates of delays are noisy.
constexpr Duration kGroupComparisonInterval = 3s;
constexpr Duration kGroupDelayMargin = 500us;
constexpr Duration kProgressTimeout = 3s;
static_assert(kMaxInFlightBytes + 2 * WriteData::kChunkSize <= WriteData::kMaxLoadedSize);
static_assert(WriteData::kChunkSize % kMaxRecordSize == 0);

const Counter kAbandonedSegmentCount(
    "epochfs_stream_abandoned_segments_total",
    "Segments whose pending records were resent to another group.");
const Counter kSlowSegmentCount("epochfs_stream_slow_segments_total",
                                "Segments sealed early because one replica was slow.");
const Counter kHedgedAppendCount(
    "epochfs_stream_hedged_appends_total",
    "Small appends also sent to a second group because a replica was slow.");
const Counter kDeferredResendCount("epochfs_stream_deferred_resends_total",
                                   "Resends that a budget postponed.");

bool IsEarlierRecord(const PendingRecord& left, const PendingRecord& right) {
  return std::pair(left.header.sequence(), left.header.part_index()) <
         std::pair(right.header.sequence(), right.header.part_index());
}

// Returns whether no other segment could accept the append either.
bool IsFatalAppendError(ErrorCode code) {
  return code == ErrorCode::kBlocklisted || code == ErrorCode::kNotPermitted ||
         code == ErrorCode::kUnauthenticated || code == ErrorCode::kInvalidArgument;
}

}  // namespace

// One task, which runs only while a write is pending, makes every decision.
// Invariant: a part that is not durable is in unsent_records_ or in exactly one segment that is not
// redundant. Redundant segments may have more copies of it, and any copy can make it durable.
class StreamWriter::Impl {
 public:
  Impl(StorageClient& storage, SegmentAllocator& allocator, StreamId stream_id,
       std::vector<pb::SegmentGrant> grants, StreamWriterOptions options)
      : storage_(storage),
        stream_id_(stream_id),
        options_(options),
        spares_(storage, allocator, std::move(grants), options.spare_count, changed_) {}

  Task<Result<StreamWrite>> Write(uint64_t offset, int64_t mtime_ns, WriteData data,
                                  pb::SpaceClass space_class) {
    CO_RETURN_IF_ERROR(status_);
    if (data.empty()) co_return MakeError(ErrorCode::kInvalidArgument, "a write has 0 bytes");
    const auto pending = std::make_shared<PendingWrite>();
    StreamWrite& write = pending->write;
    write.sequence = ++last_sequence_;
    write.mtime_ns = mtime_ns;
    write.extents.resize((data.size() + kMaxRecordSize - 1) / kMaxRecordSize);
    pending->group_versions.resize(write.extents.size());
    pending->remaining_part_count = write.extents.size();
    pending_writes_.emplace_hint(pending_writes_.end(), write.sequence, pending);
    if (!data.is_lazy()) EnqueueParts(write, offset, /*start=*/0, data.bytes(), space_class);
    // A refusal that arrived after the previous write's end may be arbitrarily old.
    if (pending_writes_.size() == 1) spares_.ClearFullNodes();
    if (driver_.empty()) driver_.Spawn(DriveWrites());
    if (data.is_lazy()) co_await LoadParts(write, offset, data, space_class);

    if (status_) co_await pending->finished.Wait();
    if (write.sequence > acknowledged_sequence_) co_return std::unexpected(status_.error());
    write.CoalesceExtents();
    co_return std::move(write);
  }

  // Recovery fences at least one replica of each segment that was not finished when it began.
  Task<Status> CheckUnfenced(Duration timeout) {
    if (segments_.empty() || !segments_.back().is_active()) {
      co_return MakeError(ErrorCode::kUnavailable, "stream_id={} has no active segment",
                          stream_id_);
    }
    const pb::SegmentGrant grant = segments_.back().appender.grant();
    const GroupMembers replicas = segments_.back().appender.replicas();
    const auto check_replica = [&](NodeId node_id) -> Task<Status> {
      pb::AppendRequest request;
      *request.mutable_grant() = grant;
      request.set_epoch(ToInteger(storage_.GetEpoch()));
      request.set_node_id(ToInteger(node_id));
      CO_RETURN_IF_ERROR(
          co_await storage_.CallNode(kCheckWriter, node_id, request, {.timeout = timeout}));
      co_return {};
    };
    co_return co_await ForEachConcurrently(replicas, kReplicaCount, check_replica);
  }

  void SealSegment() {
    slow_segment_count_ = 0;
    for (OpenSegment& segment : segments_) segment.is_sealed = true;
  }

  void EnableHedging(Duration min_delay) { min_hedge_delay_ = min_delay; }

  void Abort(Error error) {
    if (!status_) return;
    status_ = std::unexpected(std::move(error));
    for (const OpenSegment& segment : segments_) {
      closed_segments_.push_back({GetSentLength(segment.appender), /*max_sequence=*/UINT64_MAX});
    }
    segments_.clear();
    unsent_records_.clear();
    for (const auto& [sequence, pending] : pending_writes_) pending->finished.NotifyAll();
    pending_writes_.clear();
    step_ended_.NotifyAll();
    changed_.NotifyAll();
  }

  void Resume() {
    CHECK(!status_, "stream_id={}", stream_id_);
    status_ = {};
    last_sequence_ = acknowledged_sequence_;
    in_flight_bytes_ = duplicated_bytes_ = 0;
    for (ClosedSegment& segment : closed_segments_) segment.max_sequence = acknowledged_sequence_;
  }

  std::vector<SegmentId> TakeFinishedSegments(uint64_t committed_sequence) {
    std::vector<SegmentId> segment_ids = spares_.TakeDiscardedSegments();
    std::erase_if(closed_segments_, [&](const ClosedSegment& segment) {
      if (segment.max_sequence > committed_sequence) return false;
      segment_ids.push_back(segment.sent.segment_id);
      return true;
    });
    return segment_ids;
  }

  std::vector<SentLength> ListSentLengths() const {
    std::vector<SentLength> lengths;
    lengths.reserve(closed_segments_.size() + segments_.size());
    for (const ClosedSegment& segment : closed_segments_) lengths.push_back(segment.sent);
    for (const OpenSegment& segment : segments_) lengths.push_back(GetSentLength(segment.appender));
    return lengths;
  }

  const Status& status() const { return status_; }
  uint64_t last_sequence() const { return last_sequence_; }
  uint64_t acknowledged_sequence() const { return acknowledged_sequence_; }
  uint64_t hedge_count() const { return hedge_count_; }
  bool IsLargeWriteProgressing() const {
    return !pending_writes_.empty() &&
           (is_loading_ || storage_.runtime().GetTime() < progress_deadline_);
  }
  const SpareSegments& spares() const { return spares_; }

 private:
  struct PendingWrite {
    StreamWrite write;                                // With one extent for each part.
    absl::InlinedVector<uint64_t, 1> group_versions;  // One for each extent.
    size_t remaining_part_count = 0;
    Condition finished;
  };
  struct OpenSegment {
    OpenSegment(Impl& writer, pb::SegmentGrant grant, GroupMembers replicas)
        : was_healthy(writer.spares_.GetHealth(grant) == SegmentHealth::kHealthy),
          appender(writer.storage_, std::move(grant), replicas, writer.options_.lane,
                   writer.options_.slow_replica_policy, writer.changed_) {}

    // Only the last segment can be active.
    bool is_active() const { return !is_sealed && !appender.is_redundant(); }
    // It lost a hedge and has caught up, so it can become active again.
    bool is_standby() const {
      return !is_sealed && appender.is_redundant() && !appender.has_pending_records();
    }

    bool was_healthy;
    bool is_sealed = false;
    SegmentAppender appender;
  };
  using SegmentList = std::list<OpenSegment>;
  struct ClosedSegment {
    SentLength sent;
    uint64_t max_sequence;
  };

  static SentLength GetSentLength(const SegmentAppender& appender) {
    return {SegmentId{appender.grant().segment_id()}, appender.length()};
  }

  Task<> LoadParts(const StreamWrite& write, uint64_t offset, const WriteData& data,
                   pb::SpaceClass space_class) {
    for (size_t start = 0; start < data.size(); start += WriteData::kChunkSize) {
      while (!unsent_records_.empty()) co_await step_ended_.Wait();
      if (!status_) co_return;
      is_loading_ = true;
      const Result<Bytes> chunk = co_await data.LoadChunk(start);
      is_loading_ = false;
      if (!chunk) {
        while (pending_writes_.size() > 1) co_await step_ended_.Wait();
        Abort(chunk.error());
      }
      if (status_) EnqueueParts(write, offset, start, *chunk, space_class);
    }
  }

  // `data` begins `start` bytes after the write's `offset`.
  void EnqueueParts(const StreamWrite& write, uint64_t offset, size_t start, const Bytes& data,
                    pb::SpaceClass space_class) {
    for (size_t position = 0; position < data.size(); position += kMaxRecordSize) {
      const uint32_t index = (start + position) / kMaxRecordSize;
      PendingRecord& record = unsent_records_.emplace_back();
      record.payload = data.Slice(position, kMaxRecordSize);
      record.checksum = ComputeCrc32c(record.payload.view());
      record.space_class = space_class;
      record.header.set_stream_id(ToInteger(stream_id_));
      record.header.set_sequence(write.sequence);
      record.header.set_part_index(index);
      record.header.set_part_count(write.extents.size());
      record.header.set_offset(offset + index * kMaxRecordSize);
      record.header.set_mtime_ns(write.mtime_ns);
    }
    changed_.NotifyAll();
  }

  Task<> DriveWrites() {
    while (status_) {
      Status status = RunStep();
      step_ended_.NotifyAll();
      if (HasErrorCode(status, ErrorCode::kNoSpace) && options_.should_wait_for_space) {
        storage_.runtime().ReachTracePoint("stream.waiting_for_space");
        co_await storage_.runtime().Sleep(kSpaceRetryInterval);
        spares_.ClearFullNodes();
        continue;
      }
      if (!status) {
        storage_.runtime().ReachTracePoint("stream.failed");
        Abort(std::move(status).error());
      }
      if (pending_writes_.empty()) break;
      if (segments_.empty()) {
        co_await changed_.Wait();
      } else {
        co_await storage_.runtime().WaitUntil(changed_, GetNextCheckTime());
      }
    }
    // Not in Abort, which the allocator may call from inside the request.
    if (!status_) spares_.CancelRequest();
  }

  Status RunStep() {
    for (OpenSegment& segment : segments_) CollectDurableRecords(segment.appender);
    RETURN_IF_ERROR(AcknowledgeWrites());
    for (OpenSegment& segment : segments_) {
      SegmentAppender& appender = segment.appender;
      if (!appender.has_pending_records()) continue;
      if (std::ranges::all_of(appender.pending_records(),
                              std::bind_front(&Impl::IsDurable, this))) {
        appender.set_is_redundant(true);
      }
      RETURN_IF_ERROR(HandleStall(segment));
    }
    HedgeIfDue();
    RETURN_IF_ERROR(SendRecords());
    CloseDrainedSegments();
    return {};
  }

  // Returns whether any copy of `record` has three replicas.
  bool IsDurable(const PendingRecord& record) const {
    const pb::RecordHeader& header = record.header;
    return header.sequence() <= acknowledged_sequence_ ||
           pending_writes_.at(header.sequence())->write.extents[header.part_index()].length() > 0;
  }

  void CollectDurableRecords(SegmentAppender& appender) {
    for (const PendingRecord& record : appender.TakeDurableRecords()) {
      in_flight_bytes_ -= record.payload.size();
      if (IsDurable(record)) continue;
      PendingWrite& pending = *pending_writes_.at(record.header.sequence());
      pb::Extent& extent = pending.write.extents[record.header.part_index()];
      extent.set_offset(record.header.offset());
      extent.set_length(record.payload.size());
      extent.set_segment_id(appender.grant().segment_id());
      extent.set_group_id(appender.grant().group_id());
      extent.set_segment_offset(record.segment_offset);
      pending.group_versions[record.header.part_index()] = appender.grant().group_version();
      pending.write.service_time = std::max(pending.write.service_time, record.service_time);
      --pending.remaining_part_count;
      if (pending.write.extents.size() > kMaxInFlightBytes / kMaxRecordSize)
        progress_deadline_ = storage_.runtime().GetDeadline(kProgressTimeout);
      timeout_doubling_count_ = 0;
      spares_.ClearFullNodes();
    }
  }

  // A record or commit whose writer_epoch follows a loss tells recovery that no later acknowledged
  // write is lost. But a later write can have become durable earlier, in the lost group.
  Status CheckNotLost(const PendingWrite& pending) const {
    for (size_t index = 0; index < pending.group_versions.size(); ++index) {
      const uint32_t group_id = pending.write.extents[index].group_id();
      if (!MayHaveLostFileData(storage_.map(), group_id, pending.group_versions[index])) continue;
      return MakeError(ErrorCode::kIo, "a loss in group_id={} was accepted during the write",
                       group_id);
    }
    return {};
  }

  Status AcknowledgeWrites() {
    while (!pending_writes_.empty() && pending_writes_.begin()->second->remaining_part_count == 0) {
      RETURN_IF_ERROR(CheckNotLost(*pending_writes_.begin()->second));
      ++acknowledged_sequence_;
      duplicated_bytes_ = 0;
      pending_writes_.begin()->second->finished.NotifyAll();
      pending_writes_.erase(pending_writes_.begin());
    }
    return {};
  }

  Duration GetResendTimeout(const OpenSegment& segment) const {
    const bool is_small = segment.appender.pending_records().front().is_small();
    const Duration timeout = storage_.GetAppendLatency(is_small).GetTimeout(
        segment.was_healthy || !is_small ? kMinResendTimeout : kMinSuspectResendTimeout);
    return timeout * (1 << timeout_doubling_count_);
  }

  TimePoint GetStallTime(const OpenSegment& segment) const {
    return segment.appender.GetProgressTime() + GetResendTimeout(segment);
  }

  // A large record may only be in a long queue, so its nodes are asked after half of the timeout.
  TimePoint GetProbeTime(const OpenSegment& segment) const {
    if (segment.appender.pending_records().front().is_small()) return TimePoint::max();
    return segment.appender.GetProgressTime() + GetResendTimeout(segment) / 2;
  }

  TimePoint GetNextCheckTime() const {
    const TimePoint now = storage_.runtime().GetTime();
    TimePoint check_time = now + kMinResendTimeout;
    for (const OpenSegment& segment : segments_) {
      if (!segment.appender.has_pending_records()) continue;
      const TimePoint deadline = segment.appender.status()
                                     ? std::min(GetProbeTime(segment), GetStallTime(segment))
                                     : segment.appender.resend_time();
      check_time = std::min(check_time, deadline > now ? deadline : now + kStallCheckInterval);
    }
    return std::min(check_time, hedge_check_time_);
  }

  // Returns nullopt unless the last segment has small records that wait for a straggler.
  std::optional<TimePoint> GetHedgeTime() const {
    if (!min_hedge_delay_ || segments_.empty()) return std::nullopt;
    const SegmentAppender& appender = segments_.back().appender;
    if (appender.is_redundant() || !appender.has_pending_records() || !appender.status() ||
        appender.pending_bytes() > kMaxSmallTransferSize) {
      return std::nullopt;
    }
    return appender.GetHedgeTime(
        std::max(*min_hedge_delay_, storage_.append_hedge_policy().GetDelay()));
  }

  void HedgeIfDue() {
    hedge_check_time_ = GetHedgeTime().value_or(TimePoint::max());
    const TimePoint now = storage_.runtime().GetTime();
    if (now < hedge_check_time_) return;
    hedge_check_time_ = now + kStallCheckInterval;
    SegmentAppender& appender = segments_.back().appender;
    const std::vector<NodeId> stragglers = appender.GetBlockingNodes();
    const auto standby = FindFastStandby(stragglers);
    // The spares are a reserve for an outage of the allocator.
    const pb::SegmentGrant* spare =
        spares_.is_replenished() ? spares_.FindHedgeSpare(stragglers) : nullptr;
    if ((standby == segments_.end() && spare == nullptr) ||
        !storage_.append_hedge_policy().TryStartHedge(appender.pending_bytes())) {
      return;
    }
    storage_.runtime().ReachTracePoint("stream.append_hedged");
    kHedgedAppendCount.Increment();
    ++hedge_count_;
    appender.ReportStragglers();
    appender.set_is_redundant(true);
    unsent_records_.merge(PendingRecordList(appender.pending_records()), IsEarlierRecord);
    if (!ActivateStandby(standby) && spare != nullptr) OpenSpare(spares_.TakeSpare(*spare));
  }

  // Returns whether a lack of space may be why a stalled segment has no alternative.
  bool MayLackSpace(const pb::SegmentGrant& grant, SegmentHealth health) const {
    if (spares_.is_pool_full()) return true;
    return health == SegmentHealth::kDown &&
           (spares_.has_full_nodes() ||
            storage_.map().pool(GetPool(GroupId{grant.group_id()})).is_full());
  }

  // Abandons `segment` if it can never accept its records, or if it is stalled and a healthy spare
  // exists. A stalled segment without an alternative is kept and retried, unless space is short:
  // the repair of its group needs space too, and the pending write would block the deletion of its
  // file. The request for the next segment then decides between waiting and kNoSpace.
  Status HandleStall(OpenSegment& segment) {
    SegmentAppender& appender = segment.appender;
    const Status& status = appender.status();
    const TimePoint now = storage_.runtime().GetTime();
    if (status && now >= GetProbeTime(segment)) appender.ProbeQueues();
    if (status && now < GetStallTime(segment)) return {};
    if (!status && IsFatalAppendError(status.error().code)) return status;

    for (const NodeId node_id : appender.GetBlockingNodes()) {
      if (HasErrorCode(status, ErrorCode::kNoSpace)) spares_.AddFullNode(node_id);
      if (!HasErrorCode(status, ErrorCode::kVersionMismatch)) storage_.MarkSuspect(node_id);
    }
    if (appender.is_redundant()) {
      AbandonSegment(segment);
      return {};
    }
    const SegmentHealth health = spares_.GetHealth(appender.grant());
    const bool is_unusable =
        health == SegmentHealth::kUnusable || (!status && !IsTransientError(status.error().code));
    const bool is_only_slow = status && health < SegmentHealth::kDown;
    const bool should_fail =
        !options_.should_wait_for_space && MayLackSpace(appender.grant(), health);
    if (!is_unusable && !should_fail && !spares_.HasHealthySpare()) {
      spares_.RequestReplacement();
      if (!status && now >= appender.resend_time()) appender.Resend();
    } else if (is_only_slow && (duplicated_bytes_ >= kMaxDuplicatedBytes ||
                                !storage_.retry_budget().TryConsume(now))) {
      kDeferredResendCount.Increment();
    } else {
      if (is_only_slow && timeout_doubling_count_ < kMaxTimeoutDoublingCount) {
        ++timeout_doubling_count_;
      }
      const uint64_t abandoned_bytes = AbandonSegment(segment);
      if (is_only_slow) duplicated_bytes_ += abandoned_bytes;
    }
    return {};
  }

  // Returns the size of its pending records.
  uint64_t AbandonSegment(OpenSegment& segment) {
    storage_.runtime().ReachTracePoint("stream.segment_abandoned");
    kAbandonedSegmentCount.Increment();
    segment.is_sealed = true;
    const uint64_t size = segment.appender.pending_bytes();
    in_flight_bytes_ -= size;
    PendingRecordList records = segment.appender.Abandon();
    if (!segment.appender.is_redundant()) unsent_records_.merge(records, IsEarlierRecord);
    return size;
  }

  Status SendRecords() {
    while (!unsent_records_.empty() && IsDurable(unsent_records_.front())) {
      unsent_records_.pop_front();
    }
    if (unsent_records_.empty()) return {};
    SealUnhealthySegment();
    SealSlowSegment();
    while (!unsent_records_.empty() && in_flight_bytes_ < kMaxInFlightBytes) {
      if ((segments_.empty() || !segments_.back().is_active()) && !OpenNextSegment()) {
        const Status status = spares_.RequestRequired();
        // The records in flight already have their space, so they finish first.
        return HasErrorCode(status, ErrorCode::kNoSpace) && in_flight_bytes_ > 0 ? Status{}
                                                                                 : status;
      }
      PendingRecord& record = unsent_records_.front();
      record.header.set_acknowledged_sequence(acknowledged_sequence_);
      if (!storage_.map().pool(PoolId::kData).accepted_losses().empty()) {
        record.header.set_writer_epoch(ToInteger(storage_.GetEpoch()));
      }
      in_flight_bytes_ += record.payload.size();
      OpenSegment& segment = segments_.back();
      segment.appender.AppendFirst(unsent_records_);
      segment.is_sealed = segment.appender.length() >= options_.segment_size ||
                          segment.appender.record_count() >= kMaxSegmentRecordCount;
    }
    spares_.Replenish();
    return {};
  }

  // Leaves a segment that another request has shown to be failing, without a timeout of its own.
  void SealUnhealthySegment() {
    if (segments_.empty()) return;
    const SegmentHealth health = spares_.GetHealth(segments_.back().appender.grant());
    if (health == SegmentHealth::kUnusable ||
        (health != SegmentHealth::kHealthy && spares_.HasHealthySpare())) {
      segments_.back().is_sealed = true;
    }
  }

  // Returns whether a comparison is due, and other writers' reports clearly favor a spare's group.
  bool CheckForFasterSpare(const OpenSegment& segment) {
    const TimePoint now = storage_.runtime().GetTime();
    if (now < next_comparison_time_) return false;
    next_comparison_time_ = now + kGroupComparisonInterval;
    const pb::SegmentGrant* spare = spares_.FindHedgeSpare({});
    return spare != nullptr && IsSlowerThan(segment, *spare);
  }

  bool IsSlowerThan(const OpenSegment& segment, const pb::SegmentGrant& spare) const {
    return spares_.GetDelay(segment.appender.grant()) >
           spares_.GetDelay(spare) * 5 / 4 + kGroupDelayMargin;
  }

  // The segment's pending records finish there, so nothing is sent twice.
  void SealSlowSegment() {
    if (slow_segment_count_ == options_.slow_replica_policy.max_segment_count || segments_.empty())
      return;
    OpenSegment& segment = segments_.back();
    if (!segment.is_active()) return;
    if (!segment.appender.has_slow_replica() && !CheckForFasterSpare(segment)) return;
    // The spares are a reserve for an outage of the allocator.
    if (!spares_.is_replenished() || !spares_.HasHealthySpare()) return;
    storage_.runtime().ReachTracePoint("stream.slow_segment_sealed");
    kSlowSegmentCount.Increment();
    ++slow_segment_count_;
    segment.is_sealed = true;
    const pb::SegmentGrant& spare = *spares_.FindHedgeSpare({});
    for (OpenSegment& other : segments_) other.is_sealed |= IsSlowerThan(other, spare);
  }

  SegmentList::iterator FindFastStandby(std::span<const NodeId> excluded_nodes) {
    return std::ranges::find_if(segments_, [&](const OpenSegment& segment) {
      const pb::SegmentGrant& grant = segment.appender.grant();
      return segment.is_standby() && !segment.appender.has_slow_replica() &&
             spares_.GetHealth(grant) == SegmentHealth::kHealthy &&
             spares_.CountMembers(grant, excluded_nodes) == 0 &&
             spares_.CountMembers(grant, storage_.GetSlowNodes()) == 0;
    });
  }

  // Returns false if `standby` is the end of segments_.
  bool ActivateStandby(SegmentList::iterator standby) {
    if (standby == segments_.end()) return false;
    standby->appender.set_is_redundant(false);
    segments_.splice(segments_.end(), segments_, standby);
    return true;
  }

  void OpenSpare(pb::SegmentGrant grant) {
    const ReplicaGroup* group = storage_.FindGroup(GroupId{grant.group_id()});
    CHECK(group != nullptr, "group_id={}", grant.group_id());
    segments_.emplace_back(*this, std::move(grant), group->node_ids);
  }

  bool OpenNextSegment() {
    if (ActivateStandby(FindFastStandby({}))) return true;
    if (std::optional<pb::SegmentGrant> grant = spares_.TakeBest()) {
      OpenSpare(*std::move(grant));
      return true;
    }
    return ActivateStandby(std::ranges::find_if(segments_, &OpenSegment::is_standby));
  }

  void CloseDrainedSegments() {
    if (std::ranges::count_if(segments_, &OpenSegment::is_standby) > kMaxStandbyCount) {
      std::ranges::find_if(segments_, &OpenSegment::is_standby)->is_sealed = true;
    }
    segments_.remove_if([&](const OpenSegment& segment) {
      const SegmentAppender& appender = segment.appender;
      if (!segment.is_sealed || appender.has_pending_records()) return false;
      closed_segments_.push_back({GetSentLength(appender), appender.max_sequence()});
      return true;
    });
  }

  StorageClient& storage_;
  StreamId stream_id_;
  StreamWriterOptions options_;
  Status status_;
  uint64_t last_sequence_ = 0;
  uint64_t acknowledged_sequence_ = 0;
  uint64_t in_flight_bytes_ = 0;
  uint64_t duplicated_bytes_ = 0;  // By timeouts, since the last acknowledged write.
  int timeout_doubling_count_ = 0;
  uint32_t slow_segment_count_ = 0;
  std::optional<Duration> min_hedge_delay_;  // Set if hedging is enabled.
  TimePoint hedge_check_time_ = TimePoint::max();
  TimePoint next_comparison_time_;
  uint64_t hedge_count_ = 0;
  bool is_loading_ = false;
  TimePoint progress_deadline_;
  Condition changed_;
  Condition step_ended_;
  absl::btree_map<uint64_t, std::shared_ptr<PendingWrite>> pending_writes_;  // By sequence number.
  PendingRecordList unsent_records_;
  std::vector<ClosedSegment> closed_segments_;
  SpareSegments spares_;
  SegmentList segments_;
  TaskScope driver_;
};

StreamWriter::StreamWriter(StorageClient& storage, SegmentAllocator& allocator, StreamId stream_id,
                           std::vector<pb::SegmentGrant> grants, StreamWriterOptions options)
    : impl_(std::make_unique<Impl>(storage, allocator, stream_id, std::move(grants), options)) {}

StreamWriter::~StreamWriter() = default;

Task<Result<StreamWrite>> StreamWriter::Write(uint64_t offset, int64_t mtime_ns, WriteData data,
                                              pb::SpaceClass space_class) {
  return impl_->Write(offset, mtime_ns, std::move(data), space_class);
}

Task<Status> StreamWriter::CheckUnfenced(Duration timeout) { return impl_->CheckUnfenced(timeout); }

void StreamWriter::EnableHedging(Duration min_delay) { impl_->EnableHedging(min_delay); }

void StreamWriter::SealSegment() { impl_->SealSegment(); }

void StreamWriter::Abort(Error error) { impl_->Abort(std::move(error)); }

void StreamWriter::Resume() { impl_->Resume(); }

const Status& StreamWriter::status() const { return impl_->status(); }

uint64_t StreamWriter::last_sequence() const { return impl_->last_sequence(); }

uint64_t StreamWriter::acknowledged_sequence() const { return impl_->acknowledged_sequence(); }

uint64_t StreamWriter::hedge_count() const { return impl_->hedge_count(); }

bool StreamWriter::IsLargeWriteProgressing() const { return impl_->IsLargeWriteProgressing(); }

std::vector<SegmentId> StreamWriter::GetUnusedSegments() const {
  return impl_->spares().GetSegmentIds();
}

std::vector<SentLength> StreamWriter::ListSentLengths() const { return impl_->ListSentLengths(); }

std::vector<SegmentId> StreamWriter::TakeFinishedSegments(uint64_t committed_sequence) {
  return impl_->TakeFinishedSegments(committed_sequence);
}

}  // namespace epochfs
