#include "metadata/active_shard.h"

#include "feed/server/clock_exchange.h"
#include "metadata/tables/inode_count.h"

namespace epochfs {
namespace {

// An unavailable shard must not delay a takeover. Its clock is collected when it returns.
constexpr Duration kClockCollectionTimeout = 100ms;

}  // namespace

void ActiveShard::RegisterMethods(const ShardRoutes<ActiveShard>& routes) {
  SessionService::RegisterMethods(routes.Select(&ActiveShard::session_service_));
  Evictor::RegisterMethods(routes.Select(&ActiveShard::evictor_));
  FileService::RegisterMethods(routes.Select(&ActiveShard::file_service_));
  UnclosedFiles::RegisterMethods(routes.Select(&ActiveShard::unclosed_files_));
  LockService::RegisterMethods(routes.Select(&ActiveShard::lock_service_));
  MountRefreshService::RegisterMethods(routes.Select(&ActiveShard::mount_refresh_service_));
  SegmentReferenceService::RegisterMethods(routes.Select(&ActiveShard::segment_reference_service_));
  ShareAuthority::RegisterMethods(routes.Select(&ActiveShard::share_authority_));
  ShareHolder::RegisterMethods(routes.Select(&ActiveShard::share_holder_));
  CloneService::RegisterMethods(routes.Select(&ActiveShard::clone_service_));
  SpaceUsageService::RegisterMethods(routes.Select(&ActiveShard::space_usage_service_));
  NamespaceService::RegisterMethods(routes.Select(&ActiveShard::namespace_service_));
  QuotaService::RegisterMethods(routes.Select(&ActiveShard::quota_service_));
  QuotaAuthority::RegisterMethods(routes.Select(&ActiveShard::quota_authority_));
  UserUsageService::RegisterMethods(routes.Select(&ActiveShard::user_usage_service_));
  UserQuotaAuthority::RegisterMethods(routes.Select(&ActiveShard::user_quota_authority_));
  CutService::RegisterMethods(routes.Select(&ActiveShard::cut_service_));
  ExclusionChecker::RegisterMethods(routes.Select(&ActiveShard::exclusion_checker_));
  ReleaseEstimator::RegisterMethods(routes.Select(&ActiveShard::release_estimator_));
  SnapshotInspector::RegisterMethods(routes.Select(&ActiveShard::snapshot_inspector_));
  SnapshotReader::RegisterMethods(routes.Select(&ActiveShard::snapshot_reader_));
  SnapshotAuthority::RegisterMethods(routes.Select(&ActiveShard::snapshot_authority_));
  FeedService::RegisterMethods(routes.Select(&ActiveShard::feed_service_));
}

Task<Status> ActiveShard::Start() {
  if (shard_.clock.latest_ns() != 0) {  // A new shard has no predecessor.
    background_tasks_.Spawn(CollectClocksForTakeover(shard_));
    if (!background_tasks_.empty())
      co_await RunUntil(background_tasks_.Join(), shard_.runtime.Sleep(kClockCollectionTimeout));
  }
  CO_RETURN_IF_ERROR(co_await cuts_.LoadCuts());
  CO_RETURN_IF_ERROR(co_await share_recovery_.Start());
  CO_RETURN_IF_ERROR(co_await feed_service_.Start());
  CO_RETURN_IF_ERROR(co_await sessions_.LoadSessions());
  CO_RETURN_IF_ERROR(co_await streams_.LoadWriteGrants(sessions_));
  CO_RETURN_IF_ERROR(co_await locks_.LoadLocks(sessions_));
  CO_RETURN_IF_ERROR(co_await unclosed_files_.LoadFiles());
  CO_RETURN_IF_ERROR(co_await orphans_.LoadOrphans());
  CO_RETURN_IF_ERROR(co_await namespace_service_.Start());
  CO_RETURN_IF_ERROR(co_await quota_authority_.Start());
  CO_RETURN_IF_ERROR(co_await user_usage_service_.Start());
  CO_RETURN_IF_ERROR(co_await user_quota_authority_.Start());
  CO_RETURN_IF_ERROR(co_await snapshot_authority_.Start());
  CO_RETURN_IF_ERROR(co_await commits_.Start());
  evictor_.Start();
  background_tasks_.Spawn(monitor_.Run());
  background_tasks_.Spawn(unclosed_files_.Run());
  background_tasks_.Spawn(locks_.Run());
  background_tasks_.Spawn(orphans_.Run());
  background_tasks_.Spawn(deletions_.Run());
  background_tasks_.Spawn(compactor_.Run());
  background_tasks_.Spawn(purger_.Run());
  background_tasks_.Spawn(cut_purger_.Run());
  background_tasks_.Spawn(exclusion_checker_.Run());
  background_tasks_.Spawn(coder_.Run());
  background_tasks_.Spawn(share_authority_.RunAudits());
  background_tasks_.Spawn(share_holder_.Run());
  background_tasks_.Spawn(pool_usage_.Run());
  background_tasks_.Spawn(CountExistingInodes(shard_));
  co_return Status{};
}

void ActiveShard::ReportProblems(pb::ShardReport& report) {
  monitor_.AddProblems(report);
  evictor_.AddProblems(report);
  feed_service_.AddProblems(report);
  snapshot_authority_.AddProblems(report);
}

}  // namespace epochfs
