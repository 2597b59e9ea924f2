#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <span>

#include "feed/feed_client.h"
#include "proto/feed_record.pb.h"

namespace epochfs {

// Computes the paths that records had at their times, in any order of records and shards. It asks
// the shards for the names of directories, and keeps a bounded cache of the answers with the time
// intervals in which they hold. See journal/feed-paths.md.
class PathResolver {
 public:
  explicit PathResolver(FeedClient& client) : client_(client) {}

  // Sets `path` and `new_path`, where they exist. The records must be unacknowledged, and committed
  // by the local time `reply_time`. Calls may overlap, and a failed call may be repeated.
  // Depths have no limit, so it stops once the paths have `max_path_bytes`. It then returns the
  // first incomplete record, which is never the first of all, and otherwise nullptr.
  Task<Result<pb::FeedRecord*>> AddPaths(std::vector<pb::FeedRecord*> records, TimePoint reply_time,
                                         size_t max_path_bytes = SIZE_MAX);

 private:
  struct Query {
    InodeId directory{};
    int64_t time_ns = 0;
    TimePoint reply_time;
  };
  // A name without an end time holds only for the records that were committed before it was
  // requested. Comparing local times for that is safe even if a failover sets a shard's clock back.
  struct CachedLink {
    InodeId parent{};
    std::string name;
    int64_t end_time_ns = 0;
    TimePoint request_time;
    uint64_t generation = 0;  // While it equals the shard's, the shard's request_time applies.
  };
  struct Shard {
    std::pair<uint64_t, uint64_t> version;  // The takeover epoch and the rename count.
    uint64_t generation = 0;                // Increases with each change of `version`.
    TimePoint request_time;                 // Of the last answered request.
    std::vector<Query> pending_queries;
    uint64_t taken_batch_count = 0;  // How often a call has taken pending_queries.
    Semaphore mutex{1};
  };
  // What one pass over the records could not find in the cache.
  struct Misses {
    absl::flat_hash_set<InodeId> blocked_directories;
    std::map<ShardId, std::vector<Query>> queries;
  };

  // Each returns false after a miss.
  bool TryAddPaths(pb::FeedRecord& record, TimePoint reply_time, Misses& misses);
  bool TryBuildPath(Query query, std::string_view name, std::string& path, Misses& misses);

  // Returns the cached name for the query's time, which may need a confirmation, or nullptr.
  const CachedLink* FindLink(const Query& query) const;
  bool IsConfirmed(const CachedLink* link, const Query& query);
  Task<Status> FetchLinks(ShardId shard_id, std::span<const Query> queries);
  void StoreLinks(Shard& shard, pb::GetDirectoryLinksResponse& response, TimePoint request_time);

  FeedClient& client_;
  absl::btree_map<std::pair<InodeId, int64_t>, CachedLink> links_;  // By directory and begin time.
  std::map<ShardId, Shard> shards_;
};

}  // namespace epochfs
