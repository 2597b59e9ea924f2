#include "feed/path_resolver.h"

#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <ranges>

#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kMaxCachedLinkCount = 500'000;  // About 50 MiB.
// Requests that only confirm cached names wait this long, so that one serves many batches.
constexpr Duration kMinPollInterval = 5ms;

size_t SumPathBytes(const pb::FeedRecord& record) {
  size_t byte_count = record.path().size() + record.new_path().size();
  for (const std::string& path : record.extra_paths()) byte_count += path.size();
  return byte_count;
}

}  // namespace

Task<Result<pb::FeedRecord*>> PathResolver::AddPaths(std::vector<pb::FeedRecord*> records,
                                                     TimePoint reply_time, size_t max_path_bytes) {
  if (links_.size() > kMaxCachedLinkCount) links_.clear();
  const pb::FeedRecord* const first_record = records.empty() ? nullptr : records.front();
  pb::FeedRecord* end_record = nullptr;
  size_t path_bytes = 0;
  while (!records.empty()) {
    Misses misses;
    for (pb::FeedRecord* record : std::exchange(records, {})) {
      if (path_bytes >= max_path_bytes && record != first_record) {
        end_record = record;
        break;
      }
      if (!TryAddPaths(*record, reply_time, misses)) records.push_back(record);
      path_bytes += SumPathBytes(*record);
    }
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        misses.queries, kMaxShardCount,
        [&](const auto& entry) { return FetchLinks(entry.first, entry.second); }));
  }
  co_return end_record;
}

bool PathResolver::TryAddPaths(pb::FeedRecord& record, TimePoint reply_time, Misses& misses) {
  if (!record.has_caller()) return true;  // No former names were kept at its time.
  const auto build_path = [&](uint64_t directory, std::string_view name, std::string* path) {
    return TryBuildPath({InodeId{directory}, record.time_ns(), reply_time}, name, *path, misses);
  };
  if (record.parent() != 0) {
    const bool has_path = build_path(record.parent(), record.name(), record.mutable_path());
    return (record.new_parent() == 0 ||
            build_path(record.new_parent(), record.new_name(), record.mutable_new_path())) &&
           has_path;
  }
  if (record.link().parent() != 0) {
    bool is_complete =
        build_path(record.link().parent(), record.link().name(), record.mutable_path());
    record.clear_extra_paths();
    for (const pb::Link& link : record.extra_links())
      is_complete &= build_path(link.parent(), link.name(), record.add_extra_paths());
    return is_complete;
  }
  if (record.has_attributes() && !S_ISDIR(record.attributes().mode())) return true;
  return build_path(record.inode(), "", record.mutable_path());
}

// Leaves `path` empty if the name of an ancestor is unknown.
bool PathResolver::TryBuildPath(Query query, std::string_view name, std::string& path,
                                Misses& misses) {
  absl::InlinedVector<std::pair<InodeId, std::string_view>, 16> components;
  if (!name.empty()) components.emplace_back(InodeId{}, name);
  InodeId& directory = query.directory;
  bool is_blocked = false;
  while (directory != kRootInodeId && directory != InodeId{}) {
    if (components.size() > links_.size() + 1) return true;  // A cycle.
    if (misses.blocked_directories.contains(directory)) {
      is_blocked = true;
      break;
    }
    const CachedLink* link = FindLink(query);
    if (!IsConfirmed(link, query)) {
      misses.queries[GetShard(directory)].push_back(query);
      is_blocked = true;
    }
    if (is_blocked) {
      misses.blocked_directories.insert(directory);
    } else {
      components.emplace_back(directory, link->name);
    }
    // An expired name is usually still right, so one pass also finds the misses above it.
    directory = link == nullptr ? InodeId{} : link->parent;
  }
  if (is_blocked) {
    for (const auto& component : components) misses.blocked_directories.insert(component.first);
    return false;
  }
  if (directory != kRootInodeId) return true;
  path = components.empty() ? "/" : "";
  for (const auto& component : std::views::reverse(components)) {
    path.append(1, '/').append(component.second);
  }
  return true;
}

const PathResolver::CachedLink* PathResolver::FindLink(const Query& query) const {
  auto entry = links_.upper_bound({query.directory, query.time_ns});
  if (entry == links_.begin()) return nullptr;
  const auto& [key, link] = *--entry;
  const bool has_ended = link.end_time_ns != 0 && link.end_time_ns <= query.time_ns;
  return key.first != query.directory || has_ended ? nullptr : &link;
}

bool PathResolver::IsConfirmed(const CachedLink* link, const Query& query) {
  if (link == nullptr) return false;
  if (link->end_time_ns != 0 || query.reply_time <= link->request_time) return true;
  const Shard& shard = shards_[GetShard(query.directory)];
  return link->generation == shard.generation && query.reply_time <= shard.request_time;
}

Task<Status> PathResolver::FetchLinks(ShardId shard_id, std::span<const Query> queries) {
  Runtime& runtime = client_.rpc().runtime();
  Shard& shard = shards_[shard_id];
  const auto is_current = [&](const Query& query) {
    const CachedLink* link = FindLink(query);
    return link != nullptr && link->generation == shard.generation;
  };
  if (const Duration delay = shard.request_time + kMinPollInterval - runtime.GetTime();
      delay > 0s && std::ranges::all_of(queries, is_current)) {
    co_await runtime.Sleep(delay);
  }
  // The holder of the mutex also sends the queries of the calls that wait for it.
  shard.pending_queries.insert(shard.pending_queries.end(), queries.begin(), queries.end());
  const uint64_t batch_number = shard.taken_batch_count + 1;
  const Semaphore::Permit permit = co_await shard.mutex.Acquire();
  if (std::exchange(shard.taken_batch_count, batch_number) == batch_number) co_return {};
  const std::vector<Query> pending_queries = std::exchange(shard.pending_queries, {});
  for (auto next = pending_queries.begin(); next != pending_queries.end();) {
    bool is_needed = false;
    pb::GetDirectoryLinksRequest request;
    request.set_shard_id(ToInteger(shard_id));
    for (;
         next != pending_queries.end() && std::cmp_less(request.queries_size(), kMaxLinkQueryCount);
         ++next) {
      if (IsConfirmed(FindLink(*next), *next)) continue;
      is_needed = true;
      if (is_current(*next)) continue;
      pb::GetDirectoryLinksRequest::Query& query = *request.add_queries();
      query.set_directory(ToInteger(next->directory));
      query.set_time_ns(next->time_ns);
    }
    if (!is_needed) break;
    const TimePoint request_time = runtime.GetTime();
    CO_ASSIGN_OR_RETURN(auto response, co_await client_.GetDirectoryLinks(request));
    StoreLinks(shard, response, request_time);
  }
  co_return {};
}

void PathResolver::StoreLinks(Shard& shard, pb::GetDirectoryLinksResponse& response,
                              TimePoint request_time) {
  const std::pair version(response.takeover_epoch(), response.rename_count());
  if (std::exchange(shard.version, version) != version) ++shard.generation;
  shard.request_time = request_time;
  for (auto& interval : *response.mutable_intervals()) {
    pb::Link& link = *interval.mutable_link();
    const InodeId directory{interval.directory()};
    const int64_t end_time_ns = interval.end_time_ns() == 0 ? INT64_MAX : interval.end_time_ns();
    if (link.begin_time_ns() < end_time_ns) {  // A rollback has undone any rename in the interval.
      links_.erase(links_.upper_bound({directory, link.begin_time_ns()}),
                   links_.lower_bound({directory, end_time_ns}));
    }
    links_[{directory, link.begin_time_ns()}] = {.parent = InodeId{link.parent()},
                                                 .name = std::move(*link.mutable_name()),
                                                 .end_time_ns = interval.end_time_ns(),
                                                 .request_time = request_time,
                                                 .generation = shard.generation};
  }
}

}  // namespace epochfs
