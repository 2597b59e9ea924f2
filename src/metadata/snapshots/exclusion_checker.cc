#include "metadata/snapshots/exclusion_checker.h"

#include "metadata/peers/cut_methods.h"
#include "metadata/snapshots/cut_purger.h"
#include "metadata/versions/snapshot_view.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kSegmentsPerBatch = 256;
constexpr size_t kMaxCachedDirectoryCount = 65536;
constexpr size_t kMaxAncestorsPerRequest = 64;
// Ends the walk in a cycle, which only a damaged namespace has.
constexpr size_t kMaxRequestsPerWalk = 65536;
constexpr Duration kBatchDelay = 500ms;
constexpr Duration kRetryDelay = 10s;
constexpr Duration kRequestTimeout = 10s;

}  // namespace

void ExclusionChecker::RegisterMethods(const ShardRoutes<ExclusionChecker>& routes) {
  routes.Add(kCheckExclusion, &ExclusionChecker::CheckExclusion);
}

Task<> ExclusionChecker::Run() {
  while (true) {
    const std::vector<uint64_t> snapshot_ids = co_await cuts_.WaitForUncheckedSegments();
    for (const uint64_t snapshot_id : snapshot_ids) {
      const Status status = co_await CheckSnapshot(snapshot_id);
      if (status) continue;
      LOG(kInfo, "shard={} will retry the exclusions of snapshot_id={}: {}", shard_.shard_id,
          snapshot_id, status.error().message);
      co_await shard_.runtime.Sleep(kRetryDelay);
      cuts_.RequestExclusionCheck(snapshot_id);
    }
    co_await shard_.runtime.Sleep(kBatchDelay);
  }
}

Task<Status> ExclusionChecker::CheckSnapshot(uint64_t snapshot_id) {
  std::string begin_key;
  while (cuts_.FindLiveCut(snapshot_id) != nullptr) {
    std::vector<RetainedSegment> segments;
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(
          segments, ListRetainedSegments(transaction, snapshot_id, begin_key, kSegmentsPerBatch));
      return {};
    }));
    std::erase_if(segments, [](const RetainedSegment& segment) { return segment.is_checked; });
    if (segments.empty()) break;
    begin_key = segments.back().EncodeRowKey() + '\0';
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        segments, kSegmentsPerBatch,
        [&](const RetainedSegment& segment) { return CheckSegment(snapshot_id, segment); }));
  }
  co_return {};
}

Task<Status> ExclusionChecker::CheckSegment(uint64_t snapshot_id, const RetainedSegment& segment) {
  const Result<bool> is_hidden = co_await IsFileHidden(snapshot_id, segment.inode_id);
  if (!is_hidden && IsTransientError(is_hidden.error().code))
    co_return std::unexpected(is_hidden.error());
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    if (cuts_.FindLiveCut(snapshot_id) == nullptr) return {};
    // A clone may have referred to the segment meanwhile.
    ASSIGN_OR_RETURN(const bool is_listed, HasRetainedRow(transaction, snapshot_id, segment));
    if (!is_listed) return {};
    transaction.DeclareDataRemoval();
    RETURN_IF_ERROR(transaction.ReserveSpace());
    transaction.DeferWrites();
    if (!is_hidden.value_or(false)) {
      MarkChecked(transaction, snapshot_id, segment);
      return {};
    }
    transaction.OnCommit([this] { shard_.runtime.ReachTracePoint("snapshot.segment_excluded"); });
    return PassRetainedSegments(transaction, deletions_, std::span(&segment, 1));
  });
}

Task<Result<bool>> ExclusionChecker::IsFileHidden(uint64_t snapshot_id, InodeId inode_id) {
  SnapshotView view(shard_.runtime, snapshot_id);
  std::optional<pb::StoredInode> inode;
  CO_RETURN_IF_ERROR(co_await view.Execute(shard_.store, [&](Transaction& snapshot) -> Status {
    ASSIGN_OR_RETURN(inode, snapshot_inodes_.Find(snapshot, inode_id));
    return {};
  }));
  if (!inode || inode->attributes().link_count() == 0) co_return true;
  if (inode->attributes().link_count() > 1 || inode->link().parent() == 0) co_return false;
  co_return co_await IsDirectoryExcluded(snapshot_id, InodeId{inode->link().parent()});
}

Task<Result<bool>> ExclusionChecker::IsDirectoryExcluded(uint64_t snapshot_id,
                                                         InodeId directory_id) {
  std::vector<InodeId> visited_ids;
  bool is_excluded = false;
  while (directory_id != InodeId{} && visited_ids.size() < kMaxRequestsPerWalk) {
    if (const auto cached = excluded_directories_.find({snapshot_id, directory_id});
        cached != excluded_directories_.end()) {
      is_excluded = cached->second;
      break;
    }
    visited_ids.push_back(directory_id);
    pb::CheckExclusionRequest request;
    request.set_snapshot_id(snapshot_id);
    request.set_directory(ToInteger(directory_id));
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await CallPeerShard(shard_, GetShard(directory_id), kCheckExclusion,
                                               request, kRequestTimeout));
    is_excluded = response.is_excluded();
    directory_id = InodeId{response.next_directory()};
  }
  if (excluded_directories_.size() >= kMaxCachedDirectoryCount) excluded_directories_.clear();
  for (const InodeId id : visited_ids) excluded_directories_[{snapshot_id, id}] = is_excluded;
  co_return is_excluded;
}

Task<Result<pb::CheckExclusionResponse>> ExclusionChecker::CheckExclusion(
    CallContext& /*call*/, const pb::CheckExclusionRequest& request) {
  // The caller may have its cut before this shard.
  if (cuts_.pending_snapshot_id() == request.snapshot_id())
    co_await cuts_.WaitUntilFinished(request.snapshot_id());
  SnapshotView view(shard_.runtime, request.snapshot_id());
  pb::CheckExclusionResponse response;
  CO_RETURN_IF_ERROR(co_await view.Execute(shard_.store, [&](Transaction& snapshot) -> Status {
    response.Clear();
    InodeId directory_id{request.directory()};
    for (size_t count = 0;
         count < kMaxAncestorsPerRequest && GetShard(directory_id) == shard_.shard_id; ++count) {
      ASSIGN_OR_RETURN(const auto directory, snapshot_inodes_.Load(snapshot, directory_id));
      response.set_is_excluded(directory.attributes().is_excluded_from_snapshots());
      if (response.is_excluded() || directory_id == kRootInodeId) return {};
      directory_id = InodeId{directory.attributes().parent()};
    }
    response.set_next_directory(ToInteger(directory_id));
    return {};
  }));
  co_return response;
}

}  // namespace epochfs
