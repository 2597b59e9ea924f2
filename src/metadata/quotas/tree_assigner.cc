#include "metadata/quotas/tree_assigner.h"

#include "metadata/peers/cross_shard_methods.h"
#include "protocol/inspection_methods.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kConcurrentDirectoryCount = 32;

}  // namespace

Task<Status> TreeAssigner::RunPass(InodeId root, bool is_partly_assigned) {
  linked_files_.clear();
  if (is_partly_assigned) CO_RETURN_IF_ERROR(co_await ScanShards(ToInteger(root)));
  InodeCookies visited_directories;
  const InodeCookies roots = {{ToInteger(root), 0}};
  CO_RETURN_IF_ERROR(co_await AssignInodes(roots));
  while (!unvisited_directories_.empty()) {
    const InodeCookies directories = std::exchange(unvisited_directories_, {});
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
        directories, kConcurrentDirectoryCount,
        [this](const auto& entry) { return VisitDirectory(entry.first, entry.second); }));
    for (const auto& [directory, cookie] : directories) visited_directories[directory] = cookie;
    std::erase_if(unvisited_directories_, [&](const auto& entry) {
      const auto visited = visited_directories.find(entry.first);
      return visited != visited_directories.end() && visited->second >= entry.second;
    });
  }
  co_return {};
}

Task<Status> TreeAssigner::AssignForeignFiles() {
  should_move_foreign_files_ = true;
  return AssignInodes(std::exchange(foreign_files_, {}));
}

Task<Status> TreeAssigner::AssignOrphans(
    std::function<Task<Result<bool>>(uint64_t directory)> is_in_tree) {
  pb::ListOrphansRequest request;
  request.set_quota_id(old_quota_id_);
  InodeCookies orphans;
  for (const ShardId shard_id : ListShardIds()) {
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await CallPeerShard(shard_, shard_id, kListOrphans, request));
    std::map<uint64_t, InodeCookies> orphans_by_directory;
    for (const auto& [inode, directory] : response.last_parents())
      orphans_by_directory[directory][inode] = 0;
    for (auto& [directory, inodes] : orphans_by_directory) {
      CO_ASSIGN_OR_RETURN(const bool should_assign, co_await is_in_tree(directory));
      if (should_assign) orphans.merge(inodes);
    }
  }
  co_return co_await AssignInodes(std::move(orphans));
}

std::vector<ShardId> TreeAssigner::ListShardIds() const {
  std::vector<ShardId> shard_ids(shard_.map().shard_count());
  for (size_t index = 0; index < shard_ids.size(); ++index)
    shard_ids[index] = static_cast<ShardId>(index);
  return shard_ids;
}

Task<Status> TreeAssigner::ScanShards(uint64_t quota_id) {
  const std::vector<ShardId> shard_ids = ListShardIds();
  co_return co_await ForEachConcurrently(
      shard_ids, shard_ids.size(), [&](ShardId shard_id) -> Task<Status> {
        pb::ListInodesRequest request;
        for (uint64_t end_inode = UINT64_MAX; request.begin_inode() < end_inode;) {
          CO_ASSIGN_OR_RETURN(const auto page,
                              co_await CallPeerShard(shard_, shard_id, kListInodes, request));
          if (page.inodes().empty()) co_return {};
          InodeCookies inodes;
          for (const uint64_t inode : page.inodes()) inodes[inode] = 0;
          request.set_begin_inode(inodes.rbegin()->first + 1);
          CO_RETURN_IF_ERROR(co_await AssignInodes(std::move(inodes), quota_id));
          end_inode = std::min(end_inode, page.end_inode());
        }
        co_return {};
      });
}

Task<Status> TreeAssigner::AssignInodes(InodeCookies inodes, uint64_t required_quota_id) {
  std::map<ShardId, pb::AssignQuotaRequest> requests;
  for (const auto& [inode, cookie] : inodes) requests[GetShard(InodeId{inode})].add_inodes(inode);
  co_return co_await ForEachConcurrently(
      requests, requests.size(), [&](auto& entry) -> Task<Status> {
        auto& [shard_id, request] = entry;
        request.set_old_quota_id(old_quota_id_);
        request.set_new_quota_id(new_quota_id_);
        request.set_required_quota_id(required_quota_id);
        request.set_should_move_foreign_files(should_move_foreign_files_);
        CO_ASSIGN_OR_RETURN(const auto response,
                            co_await CallPeerShard(shard_, shard_id, kAssignQuota, request));
        for (const uint64_t directory : response.directories())
          unvisited_directories_[directory] = inodes[directory];
        linked_files_.insert(response.linked_files().begin(), response.linked_files().end());
        link_names_.insert(response.link_names().begin(), response.link_names().end());
        for (const uint64_t file : response.foreign_files()) foreign_files_[file] = 0;
        co_return {};
      });
}

Task<Status> TreeAssigner::VisitDirectory(uint64_t directory, uint64_t min_received_cookie) {
  pb::DumpInodeRequest request;
  request.set_inode(directory);
  request.set_min_received_cookie(min_received_cookie);
  do {
    const auto page =
        co_await CallPeerShard(shard_, GetShard(InodeId{directory}), kDumpInode, request);
    if (HasErrorCode(page, ErrorCode::kStale)) co_return {};
    CO_RETURN_IF_ERROR(page);
    InodeCookies inodes;
    for (const pb::DirectoryEntry& entry : page->entries()) {
      if (!linked_files_.contains(entry.inode())) inodes[entry.inode()] = 0;
    }
    if (page->next_cursor() == 0) {
      for (const pb::DirectorySplit& split : page->splits())
        inodes[split.partition()] = split.moved_cookie();
    }
    CO_RETURN_IF_ERROR(co_await AssignInodes(std::move(inodes)));
    shard_.runtime.ReachTracePoint("quota.page_assigned");
    request.set_cursor(page->next_cursor());
  } while (request.cursor() != 0);
  co_return {};
}

}  // namespace epochfs
