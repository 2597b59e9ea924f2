#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <filesystem>

#include "client/client.h"
#include "fuse/cache/attributes.h"
#include "fuse/cache/inode_updater.h"
#include "fuse/cache/kernel_acls.h"
#include "fuse/cache/kernel_link_counts.h"
#include "fuse/cache/kernel_sizes.h"
#include "fuse/cache/table_responder.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/caller/credential_cache.h"
#include "fuse/caller/io_uring_tracker.h"
#include "fuse/caller/split_reads.h"
#include "fuse/caller/split_writes.h"
#include "fuse/locks/lock_owners.h"
#include "fuse/names/create_barrier.h"
#include "fuse/names/directory_gate.h"
#include "fuse/names/directory_mover.h"
#include "fuse/names/directory_nodes.h"
#include "fuse/names/directory_timeouts.h"
#include "fuse/names/file_nodes.h"
#include "fuse/names/rename_barrier.h"
#include "fuse/names/snapshot_nodes.h"
#include "fuse/ops/kernel_cache_updater.h"
#include "fuse/ops/listing_budget.h"
#include "fuse/ops/table_updates.h"
#include "fuse/pages/hidden_connection.h"
#include "fuse/pages/page_cache.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

// The state that the request handlers of one mount share.
struct MountState {
  MountState(SystemRuntime& runtime, Client& client) : runtime(runtime), client(client) {
    client.SetRequestQueueProbe([this] { return hidden_connection.HasQueuedRequests(); });
    client.SetRequestQueueBarrier([this] { return dispatcher.WaitForQueuedReleases(); });
    // A close takes effect before the thread's next call, although two connections report it.
    dispatcher.SetBatchHandler([this](bool has_table_hits) {
      if (has_table_hits) this->client.RecordExportedCall();
      if (page_cache.IsAwaitingHiddenRelease()) hidden_connection.ReceiveRequests();
    });
    client.SetReadReleaseHandler([this](InodeId inode) { kernel_acls.InvalidateAcls(inode); });
    client.SetDirectoryObserver(&kernel_acls);
    client.SetExportObserver(&directory_timeouts);
    client.SetEvictionHandler([this](const std::shared_ptr<void>& guard) {
      reply_table.InvalidateAllRows();
      directory_timeouts.RecordEviction();
      for (const KernelNode node : file_nodes.RecordEviction())
        kernel_sizes.SetEvicted(node, true, guard);
      kernel_acls.RecordEviction();
      page_cache.RecordEviction(guard);
      kernel_cache_updater.RecordEviction();
    });
  }
  MountState(const MountState&) = delete;
  ~MountState() {
    client.SetRequestQueueProbe(nullptr);
    client.SetRequestQueueBarrier(nullptr);
    client.SetReadReleaseHandler(nullptr);
    client.SetDirectoryObserver(nullptr);
    client.SetExportObserver(nullptr);
    client.SetEvictionHandler(nullptr);
  }

  SystemRuntime& runtime;
  Client& client;
  std::filesystem::path mount_point;
  dev_t device = 0;
  bool has_write_privileges = false;  // Without them, no change and no writable open is admitted.
  bool are_clones_enabled = false;
  ReplyTable reply_table;
  TableResponder table_responder{reply_table, GetProcInspector()};
  DirectoryGate directory_gate{runtime};
  CallerColocation colocation{runtime, GetProcInspector()};
  RequestDispatcher dispatcher{runtime, colocation,
                               [this](InodeId inode) { return directory_gate.IsContended(inode); },
                               &table_responder};
  // A thread may be blocked on a page of this mount until `session` is destroyed.
  // CallerContext limits each user's share.
  WorkerPool caller_workers{runtime, /*max_thread_count=*/16'384};
  // A thread may wait for a request to this mount until then.
  WorkerPool path_walkers{runtime, /*max_thread_count=*/16};
  KernelSession session{dispatcher, *this};
  CallerContext callers{runtime, GetProcInspector(), WorkerReference(&caller_workers)};
  CredentialCache credential_cache{callers.inspector};
  ReportedAttributes reported_attributes{&reply_table};
  KernelAcls kernel_acls{session, reply_table};
  DirectoryNodes directory_nodes{&reply_table};
  FileNodes file_nodes;
  SnapshotNodes snapshot_nodes;
  LockOwners lock_owners;
  absl::flat_hash_set<FileHandle>
      flushed_files;  // Open, and without a write since their last flush.
  // They remove outdated entries, so that the kernel forgets their nodes.
  BlockingCalls entry_invalidations{runtime, /*max_thread_count=*/2};
  RenameBarrier rename_barrier{callers, [this] { return session.HasQueuedRequests(); },
                               [this](KernelNode directory) { HoldWalks(*this, directory); }};
  CreateBarrier create_barrier{callers, rename_barrier};
  SplitReads split_reads;
  SplitWrites split_writes{SplitWrites::ReadMaxRequestPageCount()};
  InodeUpdater inode_updater{runtime, session};
  KernelSizes kernel_sizes{callers, client, inode_updater, reply_table};
  IoUringTracker io_uring_tracker;
  PageLeaseTable page_leases;
  DirectoryTimeouts directory_timeouts{callers, client, reply_table,
                                       [this] { ApplyAllHits(*this); }};
  ProcMappingScanner mapping_scanner{runtime};
  HiddenConnection hidden_connection{runtime, *this, session, colocation};
  PageCache page_cache{runtime,
                       client,
                       hidden_connection,
                       mapping_scanner,
                       page_leases,
                       [this](KernelNode node, uint64_t size) {
                         return kernel_sizes.FollowGrowth(node, size, /*should_drop_pages=*/true);
                       }};
  KernelCacheUpdater kernel_cache_updater{*this};
  KernelLinkCounts kernel_link_counts{
      callers, client, reported_attributes, reply_table,
      std::bind_front(&InodeUpdater::RaiseLinkCount, &inode_updater)};
  DirectoryMover directory_mover{
      runtime, client, directory_nodes,
      std::bind_front(WalkPathOnWorker, WorkerReference(&path_walkers), std::cref(mount_point))};
  bool has_refused_caller = false;

  ListingBudget listing_budget;
  absl::flat_hash_map<uint64_t, std::shared_ptr<DirectoryStream>> directory_streams;
  absl::flat_hash_map<uint64_t, KernelNode> open_directories;  // Both have handles as keys.
  uint64_t last_directory_handle = 0;

  PendingOperations abandoned_requests;  // Answered for a killed caller. The keys are handles.
  TaskScope delayed_closes;
  TaskScope requests;
};

}  // namespace epochfs::fuse
