#include "storage/storage_node.h"

#include "base/metrics.h"
#include "map/backup_mirror.h"
#include "map/key_policy.h"
#include "map/map_relay.h"
#include "map/map_summary.h"
#include "map/reachability/event_loop_monitor.h"
#include "map/server_ping.h"
#include "map/stored_feature_level.h"
#include "runtime/backoff.h"
#include "storage/bad_sectors.h"
#include "storage/coding/stripe_encoder.h"
#include "storage/disk_identity.h"
#include "storage/repair/group_tracker.h"
#include "storage/repair/scrubber.h"
#include "storage/service/storage_service.h"

namespace epochfs {
namespace {

// The share of the memory budget for the buffers of reads, and for those of copies.
constexpr uint64_t kBufferDivisor = 8;
constexpr int kMaxIndexAttemptCount = 2;
// Their file uses the part of the quota that SpaceLimits leaves for fixed files.
constexpr uint64_t kMinQuotaForCommitCopies = 64 * kMiB;
constexpr Duration kEpochPersistInterval = 30s;

const Gauge kUsedBytes("epochfs_storage_used_bytes", "Space of the live records, with overhead.");
const Gauge kAvailableBytes("epochfs_storage_available_bytes", "Space that is left for file data.");
const Gauge kQuotaBytes("epochfs_storage_quota_bytes", "The node's quota.");
const Gauge kCachedBytes("epochfs_storage_cached_bytes", "Memory of the cached reads and writes.");
const Gauge kFullFlag("epochfs_storage_full", "1 while the node refuses file data.");
const Gauge kSegmentCount("epochfs_storage_segments", "Segments stored on the node.");
const Gauge kDamagedSegmentCount("epochfs_storage_damaged_segments",
                                 "Segments with a damaged record that is not repaired yet.");

// One start of a storage node, with its own instance id.
class NodeInstance {
 public:
  NodeInstance(Runtime& runtime, const ServerOptions& server_options,
               const StorageNodeOptions& options)
      : runtime_(runtime), server_options_(server_options), options_(options) {}

  Task<Status> Run(bool is_index_rebuild) {
    CO_RETURN_IF_ERROR(co_await cluster_id_file_.Load());
    CO_RETURN_IF_ERROR(co_await disk_identity_.Load(server_options_.name));
    CO_RETURN_IF_ERROR(co_await store_.Open());
    marked_lsn_ = store_.GetAppliedLsn();
    co_await key_enforcer_.UseMarkerFile(server_options_.data_directory + "/has-keys");
    co_await summary_file_.Load();
    // Committed ranges are readable from here on, even while the map service is unavailable.
    RegisterProbeMethod(server_, rpc_);
    event_loop_.RegisterProbeMethod(server_);
    relay_.RegisterMethods(server_);
    backup_mirror_.RegisterMethods(server_);
    service_.RegisterMethods(server_);
    server_.Register(kEncodeSegment, std::bind_front(&StripeEncoder::EncodeSegment, &encoder_));
    server_.LimitPayloadMemory(buffer_bytes_, kMaxSmallTransferSize);
    // A probe must not take this process for the node's previous instance, which the map trusts.
    server_.set_name(server_options_.name + " before its start");
    CO_RETURN_IF_ERROR(server_.Listen(server_options_.listen_address));
    CO_RETURN_IF_ERROR(co_await JoinCluster(is_index_rebuild));
    summary_file_.StartUpdates();
    group_tracker_.Start();
    co_return co_await RunBackgroundTasks();
  }

 private:
  DiskAssessment AssessDisk(bool has_adoption_marker = false) const {
    return AssessStorageDisk({.node_name = server_options_.name,
                              .history_id = cluster_id_file_.history_id(),
                              .identity = disk_identity_.content(),
                              .store_disk_id = store_.disk_id(),
                              .has_records = store_.usage().record_count() > 0,
                              .has_adoption_marker = has_adoption_marker},
                             follower_.map());
  }

  // Serves the mirror until the map has the disk's history or the disk can take the map's. A
  // restore may need that mirror, because the map can be the wrong one.
  Task<> WaitForMatchingMap() {
    pb::HeartbeatRequest request;
    request.set_other_history_node_name(server_options_.name);
    for (bool is_first = true;; is_first = false) {
      const DiskOrigin origin = AssessDisk().origin;
      if (origin != DiskOrigin::kMapIsReplaced && origin != DiskOrigin::kOtherHistory) co_return;
      if (is_first) {
        LOG(kError,
            "waiting for a restore: data_directory={} has history_id={:016x}, but the map has "
            "history_id={:016x}. If etcd has lost its data, run `epochfs map restore`; if the disk "
            "is of another cluster, restart the node with the right disk or an empty one",
            server_options_.data_directory, cluster_id_file_.history_id().value_or(0),
            follower_.map().history_id());
      }
      request.set_epoch(ToInteger(follower_.epoch()));
      if (origin == DiskOrigin::kMapIsReplaced)
        std::ignore = co_await map_client_.Call(kHeartbeat, request, 1s);
      co_await follower_.WaitForChange(1s);
    }
  }

  std::string GetAdoptionMarkerPath() const {
    return server_options_.data_directory + "/adopt-disk";
  }

  Task<bool> HasAdoptionMarker() {
    co_return (co_await runtime_.disk().ReadFile(GetAdoptionMarkerPath())).has_value();
  }

  // Refuses a disk of the map's history whose records the map does not describe, unless the
  // operator has accepted them.
  Task<Status> CheckDiskMatchesMap() {
    const bool has_marker = co_await HasAdoptionMarker();
    if (AssessDisk(has_marker).origin == DiskOrigin::kClone) {
      if (!has_marker) {
        co_return MakeError(
            ErrorCode::kInvalidArgument,
            "data_directory={} is very old or was used by another cluster, a clone of this one: "
            "the "
            "map lacks its start_id={:016x}; use another disk, or create the file {} "
            "if its records are this cluster's",
            server_options_.data_directory, disk_identity_.start().start_id(),
            GetAdoptionMarkerPath());
      }
      disk_identity_.ClearStart();
    }
    const DiskAssessment assessment = AssessDisk(has_marker);
    if (assessment.origin != DiskOrigin::kOmittedByRestore) co_return {};
    if (has_marker) co_return co_await disk_identity_.RecordEpoch(assessment.restore_source_epoch);
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        "`map restore` took an outdated copy: it had epoch={} and omitted this node, whose "
        "data_directory={} has records up to epoch={}; restore the map again (see \"Loss of etcd\" "
        "in recovery.md), or create the file {} to accept the loss of these records",
        assessment.restore_source_epoch, server_options_.data_directory, disk_identity_.epoch(),
        GetAdoptionMarkerPath());
  }

  // Without the reserves for checkpoints and journals, no session opens and no deletion commits.
  // With an unchanged quota, a full node may be using them, and must start.
  Status CheckLoweredQuota() const {
    const pb::NodeInfo* node = follower_.map().FindNodeByName(server_options_.name);
    const uint64_t limit = SpaceLimits(options_.quota_bytes).GetLiveLimit(pb::SPACE_CLASS_REPAIR);
    if (node == nullptr || options_.quota_bytes >= node->quota_bytes() ||
        store_.GetUsedBytes() <= limit) {
      return {};
    }
    return MakeError(
        ErrorCode::kInvalidArgument,
        "the lowered quota_bytes={} holds at most {} bytes of records, but data_directory={} has "
        "used_bytes={}; start the node with its previous quota_bytes={}, on a disk that is large "
        "enough for it, and delete files or add nodes before you lower `quota`",
        options_.quota_bytes, limit, server_options_.data_directory, store_.GetUsedBytes(),
        node->quota_bytes());
  }

  // Assigns the disk to the map's history. Fails if it has records that may be of another.
  Task<Status> AdoptDisk() {
    co_await WaitForMatchingMap();
    const std::string marker_path = GetAdoptionMarkerPath();
    if (const DiskAssessment assessment = AssessDisk(); !assessment.HasHistoryOfMap()) {
      if (assessment.origin == DiskOrigin::kUnlisted && !co_await HasAdoptionMarker()) {
        co_return MakeError(
            ErrorCode::kInvalidArgument,
            "data_directory={} has records that may belong to another cluster, because the map "
            "does not list its disk_id={:016x}; use another disk, or create the file {} if they "
            "are this cluster's",
            server_options_.data_directory, store_.disk_id(), marker_path);
      }
      CO_RETURN_IF_ERROR(co_await backup_mirror_.MoveAside());
      disk_identity_.ClearStart();
      CO_RETURN_IF_ERROR(co_await disk_identity_.RecordFeatureLevel(FeatureLevel::kLevel1));
      if (disk_identity_.epoch() != Epoch{})
        CO_RETURN_IF_ERROR(co_await disk_identity_.RecordEpoch(Epoch{}));
    }
    CO_RETURN_IF_ERROR(co_await cluster_id_file_.Write(follower_.map().history_id()));
    co_return co_await runtime_.disk().RemoveAll(marker_path);
  }

  // Serves the mirror until the leader has every commit that the disk knows of.
  Task<> WaitForCurrentMap() {
    for (bool has_logged = false;; co_await follower_.WaitForChange(1s)) {
      const bool is_start_lost = AssessDisk().origin == DiskOrigin::kMapIsOutdated;
      const Status status = co_await lineage_guard_.CheckLeader(is_start_lost);
      if (status && !is_start_lost) co_return;
      if (std::exchange(has_logged, true)) continue;
      LOG(kError, "waiting for a map that is as recent as data_directory={}; keep this disk: {}",
          server_options_.data_directory,
          status ? "the map lacks the node's last start" : status.error().message);
    }
  }

  pb::MirrorDisk DescribeDisk() const {
    pb::MirrorDisk disk;
    disk.set_node_name(server_options_.name);
    disk.set_disk_id(disk_identity_.disk_id());
    disk.set_boot_count(disk_identity_.boot_count());
    if (disk_identity_.feature_level() > FeatureLevel::kLevel1) {
      disk.set_feature_level(ToInteger(disk_identity_.feature_level()));
      disk.set_history_id(cluster_id_file_.history_id().value_or(0));
    }
    return disk;
  }

  Task<Status> JoinCluster(bool is_index_rebuild) {
    co_await follower_.WaitForEpoch(Epoch{1});
    CO_RETURN_IF_ERROR(co_await CheckDiskMatchesMap());
    CO_RETURN_IF_ERROR(co_await AdoptDisk());
    if (follower_.epoch() < disk_identity_.epoch()) {
      LOG(kError, "the map service is at epoch={}, behind this node's epoch={}; waiting for it",
          follower_.epoch(), disk_identity_.epoch());
      // The heartbeat halts a service that has lost state, before its epochs overtake this node's.
      pb::HeartbeatRequest request;
      request.set_epoch(ToInteger(disk_identity_.epoch()));
      do {
        std::ignore = co_await map_client_.Call(kHeartbeat, request, 1s);
      } while (!co_await follower_.WaitForEpoch(disk_identity_.epoch(), 1s));
    }
    co_await WaitForCurrentMap();
    co_await WaitForStoredFeatureLevel(follower_, disk_identity_.feature_level(),
                                       server_options_.data_directory);
    CO_RETURN_IF_ERROR(co_await CheckDiskMatchesMap());
    CO_RETURN_IF_ERROR(CheckLoweredQuota());
    service_.MarkDiskAdopted();
    const pb::NodeInfo* node = follower_.map().FindNodeByName(server_options_.name);
    const NodeStarts earlier_starts = node == nullptr ? NodeStarts() : node->starts();
    if (node == nullptr) disk_identity_.ClearStart();  // The map will not list a removed node's.
    const DiskAge age = AssessDisk().age;
    const bool is_reindexed = is_index_rebuild && !store_.may_have_lost_records() &&
                              node != nullptr && age != DiskAge::kOutdated;
    const bool is_disk_intact = age == DiskAge::kCurrent;
    CO_RETURN_IF_ERROR(co_await disk_identity_.RecordBoot(store_.disk_id(), is_disk_intact, node));
    if (!is_disk_intact) {
      runtime_.ReachTracePoint("storage.disk_check_failed");
      LOG(kWarning, "{} is empty, outdated or damaged; its groups are copied from other nodes",
          server_options_.data_directory);
    }
    server_.set_name(server_options_.name);
    Result<Registration> registration;
    do {
      registration =
          co_await map_client_.StartStorageNode(BuildStartRequest(is_disk_intact, is_reindexed));
    } while (!registration && IsTransientError(registration.error().code));
    CO_RETURN_IF_ERROR(registration);
    runtime_.ReachTracePoint("storage.start_committed");
    CO_RETURN_IF_ERROR(co_await disk_identity_.RecordStart(store_.disk_id(), start_id_,
                                                           earlier_starts, registration->epoch));
    co_await follower_.WaitForEpoch(registration->epoch);
    // A restore may have replaced the map since the first call.
    if (!AssessDisk().HasHistoryOfMap()) {
      server_.set_name(server_options_.name + " of another history");
      CO_RETURN_IF_ERROR(co_await AdoptDisk());
      server_.set_name(server_options_.name);
    }
    CO_RETURN_IF_ERROR(co_await PersistFeatureLevel());
    node_epoch_.Start(*registration);
    LOG(kInfo, "started as node_id={} at epoch={} with used_bytes={}", registration->node_id,
        registration->epoch, store_.GetUsedBytes());
    co_return {};
  }

  pb::StartStorageNodeRequest BuildStartRequest(bool is_disk_intact, bool is_reindexed) const {
    pb::StartStorageNodeRequest request;
    request.set_name(server_options_.name);
    request.set_address(server_options_.address);
    request.set_software_version(server_options_.software_version);
    request.set_failure_domain(server_options_.failure_domain);
    request.set_device_class(options_.device_class);
    request.set_quota_bytes(options_.quota_bytes);
    request.set_disk_id(store_.disk_id());
    request.set_boot_count(disk_identity_.boot_count());
    request.set_start_id(start_id_);
    request.set_is_disk_intact(is_disk_intact);
    request.set_is_reindexed(is_reindexed);
    *request.mutable_revocations() = summary_file_.GetRevocations();
    request.set_persisted_epoch(ToInteger(disk_identity_.epoch()));
    return request;
  }

  // Returns the first fatal error.
  Task<Status> RunBackgroundTasks() {
    Status failure;
    Event failed;
    const auto report_failure = [&](Task<Status> task) -> Task<> {
      failure = co_await task;
      failed.Set();
    };
    TaskScope tasks;
    tasks.Spawn(report_failure(store_.WaitForFailure()));
    tasks.Spawn(report_failure(heartbeats_.Run()));
    tasks.Spawn(report_failure(PersistEpochs()));
    tasks.Spawn(ReportFullFlagChanges());
    tasks.Spawn(lineage_guard_.RunUpdates());
    tasks.Spawn(collector_.RunCandidateChecks());
    tasks.Spawn(collector_.RunPasses(options_.collection_interval));
    tasks.Spawn(scrubber_.RunPasses(options_.scrub_interval));
    tasks.Spawn(scrubber_.RunRepairs());
    tasks.Spawn(content_comparer_.RunRechecks());
    co_await failed.Wait();
    co_return failure;
  }

  // Without space on the disk, a later call advances it.
  Task<Status> AdvanceProgressMarkIfWritten() {
    const Lsn lsn = store_.GetAppliedLsn();
    if (lsn == marked_lsn_) co_return {};
    const Status status = co_await disk_identity_.AdvanceProgressMark();
    if (!status) co_return status.error().code == ErrorCode::kNoSpace ? Status{} : status;
    marked_lsn_ = lsn;
    durable_progress_mark_ = disk_identity_.progress_mark();
    co_return {};
  }

  // Without space on the disk, a later call stores it.
  Task<Status> PersistFeatureLevel() {
    const ClusterMap& map = follower_.map();
    if (!AssessDisk().HasHistoryOfMap()) co_return {};
    Status status;
    if (map.feature_level() > disk_identity_.feature_level())
      status = co_await disk_identity_.RecordFeatureLevel(map.feature_level());
    if (status && disk_identity_.feature_level() >= FeatureLevel::kLevel2 &&
        options_.quota_bytes >= kMinQuotaForCommitCopies)
      status = co_await store_.EnableCommitCopies();
    co_return HasErrorCode(status, ErrorCode::kNoSpace) ? Status{} : status;
  }

  Task<bool> WaitForFeatureLevelChange() {
    for (const FeatureLevel level = follower_.map().feature_level();
         follower_.map().feature_level() == level;) {
      co_await follower_.history().epoch_advanced().Wait();
    }
    co_return true;
  }

  // One task makes all changes, because writes of the identity file must not overlap.
  Task<Status> PersistEpochs() {
    while (true) {
      CO_RETURN_IF_ERROR(co_await PersistFeatureLevel());
      co_await runtime_.RunWithTimeout(WaitForFeatureLevelChange(), kEpochPersistInterval);
      CO_RETURN_IF_ERROR(co_await AdvanceProgressMarkIfWritten());
      // The epoch of a restore that has replaced this instance would hide an omitted node.
      if (disk_identity_.epoch() == follower_.epoch() || !node_epoch_.IsCurrentInstance()) continue;
      const Status status = co_await disk_identity_.RecordEpoch(follower_.epoch());
      if (!status && status.error().code != ErrorCode::kNoSpace) co_return status;
    }
  }

  Task<> ReportFullFlagChanges() {
    while (true) {
      co_await store_.full_flag_changed().Wait();
      heartbeats_.ScheduleHeartbeat();
    }
  }

  pb::HeartbeatRequest BuildHeartbeat() {
    pb::HeartbeatRequest request;
    request.set_epoch(ToInteger(node_epoch_.adopted_epoch()));
    pb::StorageReport& report = *request.mutable_storage();
    report.mutable_pool_bytes()->Resize(kPoolCount, 0);
    uint64_t segment_count = 0;
    for (const auto& [group_id, usage] : store_.usage().groups()) {
      report.mutable_pool_bytes()->at(ToInteger(GetPool(group_id))) += usage.payload_bytes;
      report.add_group_ids(ToInteger(group_id));
      report.add_group_bytes(usage.payload_bytes);
      segment_count += usage.segment_count;
    }
    report.set_used_bytes(store_.GetUsedBytes());
    report.set_available_bytes(store_.GetAvailableBytes());
    report.set_is_full(store_.is_full());
    report.set_is_namespace_full(store_.is_namespace_full());
    report.set_damaged_segment_count(store_.damage().segments.size());
    report.set_has_unlocated_damage(scrubber_.HasUnlocatedDamage());
    report.set_has_different_content(content_comparer_.has_differences());
    report.set_progress_mark(durable_progress_mark_);
    group_tracker_.FillReport(report);

    kUsedBytes.Set(static_cast<double>(report.used_bytes()));
    kAvailableBytes.Set(static_cast<double>(report.available_bytes()));
    kQuotaBytes.Set(static_cast<double>(options_.quota_bytes));
    kCachedBytes.Set(static_cast<double>(store_.GetCachedBytes()));
    kFullFlag.Set(report.is_full() ? 1 : 0);
    kSegmentCount.Set(static_cast<double>(segment_count));
    kDamagedSegmentCount.Set(static_cast<double>(report.damaged_segment_count()));
    return request;
  }

  Runtime& runtime_;
  const ServerOptions& server_options_;
  const StorageNodeOptions& options_;
  uint64_t start_id_ = runtime_.GetRandom(UINT64_MAX) + 1;
  uint64_t buffer_bytes_ = options_.memory_budget_bytes / kBufferDivisor;
  Lsn marked_lsn_ = 0;  // The store's, when the progress mark last advanced.
  uint64_t durable_progress_mark_ = 0;

  ClusterIdFile cluster_id_file_{runtime_, server_options_.data_directory,
                                 server_options_.keyring.GetClusterId()};
  DiskIdentity disk_identity_{runtime_, server_options_.data_directory};
  LocalStore store_{
      runtime_,
      {server_options_.data_directory, options_.quota_bytes, options_.memory_budget_bytes}};

  ConnectionPool connections_{runtime_, server_options_.keyring};
  RpcClient rpc_{connections_};
  MapServiceClient map_client_{connections_, server_options_.map_addresses};
  MapFollower follower_{rpc_, {.source_addresses = server_options_.map_addresses}};
  EventLoopMonitor event_loop_{runtime_};
  MapRelay relay_{runtime_, follower_.history()};
  MapSummaryFile summary_file_{follower_, server_options_.data_directory,
                               /*should_list_nodes=*/false};
  BackupMirror backup_mirror_{
      runtime_, server_options_.data_directory, cluster_id_file_, [this] { return DescribeDisk(); },
      [this](const pb::NodeStart& start) {
        return start.start_id() != start_id_ && IsForeignStart(disk_identity_.content(), start);
      }};
  LineageGuard lineage_guard_{map_client_, follower_, server_options_.data_directory};
  NodeEpoch node_epoch_{follower_};
  HeartbeatSender heartbeats_{map_client_, [this] { return BuildHeartbeat(); }};

  OrphanCollector collector_{rpc_, map_client_, follower_.map(), store_};
  ReplicaCopier copier_{rpc_, node_epoch_, store_, buffer_bytes_};
  ContentComparer content_comparer_{rpc_, node_epoch_, store_, collector_};
  Scrubber scrubber_{runtime_, store_, copier_, collector_, content_comparer_};
  RepairThrottle repair_throttle_{runtime_};
  GroupCatchUp catch_up_{runtime_, node_epoch_, copier_, collector_, repair_throttle_};
  MemberComparer comparer_{
      runtime_, node_epoch_, copier_, catch_up_, collector_, heartbeats_, options_.scrub_interval};
  StrayFragmentFinder stray_finder_{store_, collector_};
  ReplicaDeleter deleter_{runtime_, store_, copier_, collector_, lineage_guard_};
  GroupTracker group_tracker_{follower_, node_epoch_,   store_,   catch_up_,
                              comparer_, stray_finder_, deleter_, heartbeats_};
  StripeEncoder encoder_{connections_,      map_client_,      node_epoch_,  store_,
                         content_comparer_, repair_throttle_, buffer_bytes_};

  AppendHandler append_handler_{runtime_,    server_options_.keyring, node_epoch_, store_,
                                heartbeats_, repair_throttle_};
  ReadRelay read_relay_{rpc_, follower_, options_.read_relay.is_enabled ? buffer_bytes_ / 2 : 0};
  StorageService service_{
      runtime_,         node_epoch_,    store_,      append_handler_,     group_tracker_,
      cluster_id_file_, disk_identity_, read_relay_, options_.read_relay, buffer_bytes_};
  RpcServer server_{runtime_, server_options_.keyring, server_options_.name};
  KeyEnforcer key_enforcer_{follower_, server_};
};

}  // namespace

Task<Status> StorageNode::Run() {
  if (options_.quota_bytes < kMinStorageQuota) {
    co_return MakeError(ErrorCode::kInvalidArgument, "quota_bytes={} is below the minimum of {}",
                        options_.quota_bytes, kMinStorageQuota);
  }
  // A rebuild fails the disk check, so a transient read error in the index must not cause one.
  for (int attempt_count = 0; attempt_count < kMaxIndexAttemptCount; ++attempt_count) {
    const Status status = co_await RunInstanceWhenDiskHasSpace(/*is_index_rebuild=*/false);
    if (!HasErrorCode(status, ErrorCode::kCorrupt)) co_return status;
    LOG(kError, "cannot read the index: {}", status.error().message);
    const Status device = co_await CheckDeviceIsReadable(runtime_, server_options_.data_directory);
    if (HasErrorCode(device, ErrorCode::kIo)) co_return device;
  }
  LOG(kError, "rebuilding the index from the containers");
  CO_RETURN_IF_ERROR(
      co_await LocalStore::RemoveIndex(runtime_.disk(), server_options_.data_directory));
  co_return co_await RunInstanceWhenDiskHasSpace(/*is_index_rebuild=*/true);
}

Task<Status> StorageNode::RunInstanceWhenDiskHasSpace(bool is_index_rebuild) {
  for (Backoff backoff(runtime_, 1s, 10s);; co_await backoff.Wait()) {
    const Status status = co_await RunInstance(is_index_rebuild);
    if (!HasErrorCode(status, ErrorCode::kNoSpace)) co_return status;
    LOG(kError, "waiting for free space on the disk of data_directory={}: {}",
        server_options_.data_directory, status.error().message);
  }
}

Task<Status> StorageNode::RunInstance(bool is_index_rebuild) {
  NodeInstance instance(runtime_, server_options_, options_);
  co_return co_await instance.Run(is_index_rebuild);
}

}  // namespace epochfs
