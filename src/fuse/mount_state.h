#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/client.h"
#include "fuse/attributes.h"
#include "fuse/cache_invalidator.h"
#include "fuse/caller.h"
#include "fuse/directory_nodes.h"
#include "fuse/file_attribute_cache.h"
#include "fuse/kernel_session.h"
#include "fuse/kernel_sizes.h"
#include "fuse/lease_expirer.h"
#include "fuse/lookup_history.h"
#include "fuse/own_directory_changes.h"
#include "fuse/page_writes.h"
#include "fuse/rename_prefetcher.h"
#include "fuse/restarted_calls.h"
#include "runtime/busy_poll_policy.h"

namespace epochfs::fuse {

struct DirectoryStream;

// The state that the request handlers of one mount share.
struct MountState {
  MountState(SystemRuntime& runtime, Client& client) : runtime(runtime), client(client) {
    client.SetRequestQueueProbe([this] { return session.HasQueuedRequests(); });
    client.SetReadReleaseHandler(
        [this](InodeId inode) { file_attributes.InvalidateAttributes(inode); });
    client.SetLeaseExpiryHandler(
        [this](const GrantKey& key) { return lease_expirer.ExpireGrant(key); });
  }
  MountState(const MountState&) = delete;
  ~MountState() {
    client.SetRequestQueueProbe(nullptr);
    client.SetReadReleaseHandler(nullptr);
    client.SetLeaseExpiryHandler(nullptr);
  }

  SystemRuntime& runtime;
  Client& client;
  KernelSession session{runtime, *this};
  BusyPollPolicy busy_poll_policy{runtime};
  CredentialCache credential_cache;
  ReportedAttributes reported_attributes;
  FileAttributeCache file_attributes{runtime, session};
  DirectoryNodes directory_nodes;
  LeaseExpirer lease_expirer{runtime, session, directory_nodes};
  OwnDirectoryChanges own_directory_changes{runtime, session, directory_nodes};
  LookupHistoryTable lookup_histories;
  GenerationalMap<pid_t, InodeId, 14'000> capability_queries;  // Each lasts one request.
  RestartedCalls restarted_calls;
  RenamePrefetcher rename_prefetcher{client};
  KernelSizes kernel_sizes{runtime, client, session};
  CacheInvalidator cache_invalidator{runtime, client, session, kernel_sizes};
  PageWrites page_writes{client, cache_invalidator};
  absl::flat_hash_set<FileHandle> io_uring_files;  // The open files that io_uring has polled.
  TimePoint next_refusal_warning_time;

  absl::flat_hash_map<uint64_t, std::shared_ptr<DirectoryStream>> directory_streams;
  uint64_t last_directory_handle = 0;
  // The last stream that each thread opened, until it is closed.
  absl::flat_hash_map<pid_t, std::shared_ptr<DirectoryStream>> directory_streams_by_thread;

  TaskScope delayed_closes;
  TaskScope requests;
};

}  // namespace epochfs::fuse
