#pragma once

#include "feed/server/feed_service.h"
#include "metadata/clones/clone_service.h"
#include "metadata/clones/share_recovery.h"
#include "metadata/coding/segment_coder.h"
#include "metadata/files/extent_purger.h"
#include "metadata/files/file_service.h"
#include "metadata/files/mount_refresh_service.h"
#include "metadata/files/orphan_table.h"
#include "metadata/files/segment_reference_service.h"
#include "metadata/lifecycle/evictor.h"
#include "metadata/lifecycle/session_service.h"
#include "metadata/locks/lock_service.h"
#include "metadata/namespace/namespace_service.h"
#include "metadata/quotas/quota_authority.h"
#include "metadata/quotas/quota_service.h"
#include "metadata/quotas/space_usage_service.h"
#include "metadata/quotas/user_quota_authority.h"
#include "metadata/quotas/user_usage_service.h"
#include "metadata/sessions/session_monitor.h"
#include "metadata/snapshots/cut_purger.h"
#include "metadata/snapshots/cut_service.h"
#include "metadata/snapshots/exclusion_checker.h"
#include "metadata/snapshots/release_estimator.h"
#include "metadata/snapshots/snapshot_authority.h"
#include "metadata/snapshots/snapshot_inspector.h"
#include "metadata/snapshots/snapshot_reader.h"

namespace epochfs {

// The file system's services on one activation of a shard. Each member uses only earlier ones,
// except in callbacks.
class ActiveShard : public ShardServices {
 public:
  explicit ActiveShard(const ShardContext& shard) : shard_(shard) {}

  static void RegisterMethods(const ShardRoutes<ActiveShard>& routes);
  Task<Status> Start() override;
  void ReportProblems(pb::ShardReport& report) override;
  void SetMemoryBudget(uint64_t grant_bytes, uint64_t listing_bytes) override {
    capabilities_.SetBudget(grant_bytes);
    namespace_service_.SetListingBudget(listing_bytes);
  }

 private:
  const ShardContext& shard_;
  CutTable cuts_{shard_.runtime, shard_.store};
  InodeTable inodes_{shard_.runtime};
  CapabilityTable capabilities_{shard_.runtime, shard_.map(), shard_.takeover_epoch,
                                shard_.grant_budget_bytes};
  SessionTable sessions_{shard_, capabilities_};
  RequestExecutor executor_{shard_, sessions_, capabilities_};

  DeletionQueue deletions_{shard_, inodes_, [this](const pb::StoredInode& inode) {
                             compactor_.ScheduleIfFragmented(inode);
                           }};
  AllowanceTable allowances_{shard_};
  StreamTable streams_{shard_, capabilities_, deletions_, allowances_};
  IncrementalCommits commits_{shard_, cuts_, inodes_, streams_, deletions_};
  OrphanTable orphans_{shard_, inodes_, capabilities_, deletions_};
  LockTable locks_{shard_};
  FileCompactor compactor_{shard_,
                           inodes_,
                           capabilities_,
                           streams_,
                           deletions_,
                           cuts_,
                           [this](uint64_t snapshot_id, InodeId inode_id) {
                             return exclusion_checker_.IsFileHidden(snapshot_id, inode_id);
                           }};
  ExtentPurger purger_{shard_, inodes_, deletions_, compactor_};
  SegmentCoder coder_{shard_, inodes_, deletions_};
  PoolUsageCache pool_usage_{shard_};
  FileOperations files_{shard_.keyring, capabilities_, streams_, orphans_,
                        deletions_,     compactor_,    purger_,  pool_usage_};
  UnclosedFiles unclosed_files_{shard_, inodes_, capabilities_, executor_};
  StreamReclaimer reclaimer_{shard_, inodes_, streams_, commits_, unclosed_files_};
  SessionMonitor monitor_{shard_, sessions_, capabilities_};
  PoisonedFiles poisoned_files_{shard_, inodes_, capabilities_, sessions_, locks_};
  Evictor evictor_{shard_, sessions_, reclaimer_, locks_, poisoned_files_};

  SessionService session_service_{shard_, sessions_, executor_, locks_};
  FileService file_service_{
      shard_,
      {inodes_, capabilities_, executor_, streams_, commits_, files_, compactor_, poisoned_files_}};
  LockService lock_service_{shard_.runtime, inodes_, sessions_,
                            executor_,      locks_,  capabilities_.holder_checks()};
  MountRefreshService mount_refresh_service_{shard_.runtime, inodes_, capabilities_, executor_};
  ShareAuthority share_authority_{shard_, inodes_, deletions_};
  ShareHolder share_holder_{shard_};
  ShareRecovery share_recovery_{shard_, share_authority_, share_holder_};
  CloneService clone_service_{shard_,
                              {inodes_, capabilities_, executor_, files_, deletions_, allowances_,
                               compactor_, share_authority_, share_holder_}};
  SegmentReferenceService segment_reference_service_{shard_, inodes_};
  NamespaceService namespace_service_{shard_,        inodes_, executor_,
                                      capabilities_, files_,  allowances_};
  QuotaService quota_service_{shard_,   inodes_,     capabilities_,
                              orphans_, allowances_, streams_.admitted_writes()};
  QuotaAuthority quota_authority_{shard_};
  UserUsageService user_usage_service_{shard_, inodes_.locks(), allowances_};
  UserQuotaAuthority user_quota_authority_{shard_};
  SpaceUsageService space_usage_service_{shard_, executor_, pool_usage_, quota_authority_.quotas()};
  FeedService feed_service_{shard_, [this] { return inodes_.locks().ApplyDecisions({}); }};
  CutService cut_service_{
      shard_,    cuts_,
      sessions_, capabilities_.holder_checks(),
      commits_,  [this] { return namespace_service_.FinishCrossShardChanges(); }};
  CutPurger cut_purger_{shard_, cuts_, deletions_};
  ExclusionChecker exclusion_checker_{shard_, cuts_, deletions_};
  ReleaseEstimator release_estimator_{shard_, cuts_, inodes_, compactor_};
  SnapshotInspector snapshot_inspector_{shard_, cuts_, exclusion_checker_};
  SnapshotReader snapshot_reader_{shard_, executor_};
  SnapshotAuthority snapshot_authority_{shard_, executor_};
  TaskScope background_tasks_;
};

}  // namespace epochfs
