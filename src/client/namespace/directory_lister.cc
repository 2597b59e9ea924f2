#include "client/namespace/directory_lister.h"

#include <queue>

#include "protocol/directory_cookie.h"
#include "protocol/listing_block.h"

namespace epochfs {
namespace {

// The partitions share this many entries per page, which bounds the memory of an open directory.
constexpr size_t kMaxPageEntryCount = 131072;

// Returns the entries after `cookie`, whose names it moves out of `response`.
Result<DirectoryPage> DecodePage(pb::ReadDirectoryResponse& response, uint64_t cookie) {
  DirectoryPage page{.parent = InodeId{response.directory().attributes().parent()},
                     .is_end = response.is_end()};
  size_t max_entry_count = response.entries_size();
  for (const pb::ListingBlock& block : response.blocks())
    max_entry_count += GetMaxEntryCount(block);
  page.entries.reserve(max_entry_count);
  for (pb::DirectoryEntry& entry : *response.mutable_entries()) {
    page.entries.push_back({.name = std::move(*entry.mutable_name()),
                            .inode = InodeId{entry.inode()},
                            .file_type = entry.file_type(),
                            .cookie = entry.cookie()});
  }
  for (const pb::ListingBlock& block : response.blocks()) {
    RETURN_IF_ERROR(VisitListingBlock(block, [&](const EntryView& entry) {
      if (entry.cookie <= cookie) return;
      page.entries.emplace_back(std::string(entry.name), entry.inode_id, entry.file_type,
                                entry.cookie);
    }));
  }
  return page;
}

// Returns the range of cookies that all `pages` cover, with the parent of the first. An entry that
// moved during the calls may be in two of them.
DirectoryPage MergePages(std::deque<DirectoryPage>& pages) {
  if (pages.size() == 1) return std::move(pages.front());
  using Run = std::span<DirectoryPage::Entry>;
  const auto is_later = [](Run left, Run right) {
    return std::tie(left.front().cookie, left.front().name) >
           std::tie(right.front().cookie, right.front().name);
  };
  std::priority_queue<Run, std::vector<Run>, decltype(is_later)> runs;
  DirectoryPage merged{.parent = pages.front().parent, .is_end = true};
  uint64_t max_cookie = kMaxCookie;
  size_t entry_count = 0;
  for (DirectoryPage& page : pages) {
    if (page.entries.empty()) continue;
    runs.emplace(page.entries);
    entry_count += page.entries.size();
    merged.is_end &= page.is_end;
    if (!page.is_end) max_cookie = std::min(max_cookie, page.entries.back().cookie);
  }
  merged.entries.reserve(entry_count);
  while (!runs.empty() && runs.top().front().cookie <= max_cookie) {
    const Run run = runs.top();
    runs.pop();
    if (merged.entries.empty() || merged.entries.back().cookie != run.front().cookie ||
        merged.entries.back().name != run.front().name) {
      merged.entries.push_back(std::move(run.front()));
    }
    if (run.size() > 1) runs.push(run.subspan(1));
  }
  return merged;
}

}  // namespace

PageShares DividePage(const SplitCache& splits, InodeId partition, uint32_t entry_count) {
  PageShares shares;
  for (const pb::DirectorySplit& split : splits.GetSplits(partition)) {
    entry_count = std::max(entry_count / 2, 1U);
    shares.merge(DividePage(splits, InodeId{split.partition()}, entry_count));
  }
  shares[partition] = entry_count;
  return shares;
}

Task<Result<DirectoryPage>> ReadPartitionPages(const pb::ReadDirectoryRequest& request,
                                               std::vector<pb::DirectorySplit> splits,
                                               PartitionReader send_request) {
  const InodeId directory{request.inode()};
  splits.insert(splits.begin(), MakeRootSplit(directory));
  const size_t known_partition_count = splits.size();

  std::deque<DirectoryPage> pages;
  const auto read_partition =
      [&](const pb::DirectorySplit& split) -> Task<Result<DirectorySplits>> {
    DirectoryPage& page = pages.emplace_back();
    pb::ReadDirectoryRequest partition_request = request;
    partition_request.set_inode(split.partition());
    partition_request.set_min_received_cookie(split.moved_cookie());
    partition_request.set_max_entry_count(kMaxPageEntryCount /
                                          std::max(known_partition_count, pages.size()));
    CO_ASSIGN_OR_RETURN(auto response, co_await send_request(std::move(partition_request)));
    CO_ASSIGN_OR_RETURN(page, DecodePage(response, request.cookie()));
    co_return response.directory().splits();
  };
  const Status status = co_await VisitPartitions(std::move(splits), read_partition);
  if (HasErrorCode(status, ErrorCode::kStale) && pages.size() > 1) {
    // A removal deletes all partitions atomically, so only a rollback leaves the first one.
    const pb::DirectorySplit root_split = MakeRootSplit(directory);
    CO_RETURN_IF_ERROR(co_await read_partition(root_split));
    co_return MakeError(ErrorCode::kIo,
                        "directory={} lacks a partition: {}; run `epochfs fsck --repair`",
                        directory, status.error().message);
  }
  CO_RETURN_IF_ERROR(status);
  co_return MergePages(pages);
}

Task<Result<DirectoryPage>> ReadDirectoryPage(ShardSessions& sessions, InodeCache& cache,
                                              pb::ReadDirectoryRequest request) {
  const auto permit = co_await sessions.page_queries().AcquirePermit(InodeId{request.inode()});
  std::vector<pb::DirectorySplit> splits = cache.splits().ListAllSplits(InodeId{request.inode()});
  std::erase_if(splits, [](const auto& split) { return split.moved_cookie() < kMaxCookie; });
  const PageShares shares =
      DividePage(cache.splits(), InodeId{request.inode()}, kMaxPageEntryCount);
  const auto send_request =
      [&](pb::ReadDirectoryRequest partition_request) -> Task<Result<pb::ReadDirectoryResponse>> {
    if (const auto share = shares.find(InodeId{partition_request.inode()}); share != shares.end())
      partition_request.set_max_entry_count(share->second);
    CO_ASSIGN_OR_RETURN(auto reply,
                        co_await sessions.GetSession(InodeId{partition_request.inode()})
                            .Query(metadata_methods::kReadDirectory, partition_request));
    cache.ApplyListing(reply.message, reply.stamp);
    co_return std::move(reply.message);
  };
  co_return co_await ReadPartitionPages(request, std::move(splits), send_request);
}

}  // namespace epochfs
