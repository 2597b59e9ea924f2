#include "inspection/whole_inode_source.h"

#include <span>

#include "protocol/directory_cookie.h"
#include "protocol/directory_partition.h"

namespace epochfs {
namespace {

void CheckRouting(const pb::InodeDump& page, pb::InodeDump& whole) {
  for (const pb::DirectoryEntry& entry : page.entries()) {
    if (FindReceivingPartition(page.splits(), entry.name()) != InodeId{} ||
        (page.has_partition() &&
         (!IsInKeyRange(page.partition(), ComputeRoutingKey(entry.name())) ||
          entry.cookie() > page.partition().received_cookie()))) {
      whole.add_partition_problems(fmt::format("name={:?} does not belong in partition={}",
                                               entry.name(), page.attributes().inode()));
    }
  }
}

// Moving an entry changes this count on neither side.
uint64_t CountAddedEntries(const pb::InodeDump& page) {
  uint64_t count = page.entry_count() - page.partition().received_entry_count();
  for (const pb::DirectorySplit& split : page.splits()) count += split.moved_entry_count();
  return count;
}

void AddPartition(const pb::Attributes& partition, pb::InodeDump& whole) {
  pb::Attributes expected = partition;
  CopyReplicatedAttributes(whole.attributes(), expected);
  expected.set_parent(whole.attributes().inode());
  expected.set_is_partition(true);
  if (expected.SerializeAsString() != partition.SerializeAsString()) {
    whole.add_partition_problems(fmt::format(
        "partition={} differs with mode={:o} uid={} gid={} parent={}", partition.inode(),
        partition.mode(), partition.uid(), partition.gid(), partition.parent()));
  }
  AddPartitionAttributes(partition, *whole.mutable_attributes());
}

pb::InodeDump MergePages(std::span<const pb::InodeDump> pages) {
  pb::InodeDump whole;
  *whole.mutable_attributes() = pages.front().attributes();
  *whole.mutable_partition_problems() = pages.front().partition_problems();
  *whole.mutable_missing_partitions() = pages.front().missing_partitions();
  for (const pb::InodeDump& page : pages.subspan(1)) AddPartition(page.attributes(), whole);
  uint64_t max_cookie = UINT64_MAX;
  std::map<std::pair<uint64_t, std::string_view>, const pb::DirectoryEntry*> entries;
  for (const pb::InodeDump& page : pages) {
    CheckRouting(page, whole);
    *whole.add_partition_attributes() = page.attributes();
    whole.set_entry_count(whole.entry_count() + CountAddedEntries(page));
    if (page.next_cursor() != 0) max_cookie = std::min(max_cookie, page.next_cursor());
    for (const auto& entry : page.entries()) entries[{entry.cookie(), entry.name()}] = &entry;
  }
  if (max_cookie != UINT64_MAX) whole.set_next_cursor(max_cookie);
  for (const auto& [key, entry] : entries) {
    if (entry->cookie() <= max_cookie) *whole.add_entries() = *entry;
  }
  return whole;
}

}  // namespace

Task<Result<pb::InodeDump>> WholeInodeSource::DumpInode(InodeId inode_id, uint64_t cursor) {
  CO_ASSIGN_OR_RETURN(pb::InodeDump page, co_await source_.DumpInode(inode_id, cursor));
  if (page.attributes().is_partition()) {
    skipped_partitions_[GetDirectoryId(page.attributes())].insert(inode_id);
    co_return MakeError(ErrorCode::kStale, "inode={} is a partition", inode_id);
  }
  if (page.splits().empty()) co_return page;
  CO_ASSIGN_OR_RETURN(const auto pages, co_await DumpPartitions(std::move(page), cursor));
  co_return MergePages(pages);
}

Task<Result<std::vector<pb::InodeDump>>> WholeInodeSource::DumpPartitions(pb::InodeDump first_page,
                                                                          uint64_t cursor) {
  const InodeId directory{first_page.attributes().inode()};
  std::vector<pb::DirectorySplit> splits(first_page.splits().begin(), first_page.splits().end());
  std::vector<pb::InodeDump> pages;
  pages.push_back(std::move(first_page));
  const auto dump_partition =
      [&](const pb::DirectorySplit& split) -> Task<Result<DirectorySplits>> {
    auto page = co_await source_.DumpPartition(split, cursor);
    if (page) co_return pages.emplace_back(*std::move(page)).splits();
    if (page.error().code != ErrorCode::kStale) co_return std::unexpected(page.error());
    CO_RETURN_IF_ERROR(co_await source_.DumpInode(directory, kMaxCookie));
    pages.front().add_partition_problems(fmt::format("partition={} is missing", split.partition()));
    pages.front().add_missing_partitions(split.partition());
    co_return DirectorySplits();
  };
  CO_RETURN_IF_ERROR(co_await VisitPartitions(std::move(splits), dump_partition));
  co_return pages;
}

Task<Result<std::vector<InodeId>>> WholeInodeSource::ListUnreachablePartitions() {
  std::vector<InodeId> unreachable;
  for (auto [directory, partitions] : skipped_partitions_) {
    const auto erase_reachable = [&]() -> Task<Status> {
      CO_ASSIGN_OR_RETURN(auto first_page, co_await source_.DumpInode(directory, kMaxCookie));
      CO_ASSIGN_OR_RETURN(const auto pages,
                          co_await DumpPartitions(std::move(first_page), kMaxCookie));
      for (const pb::InodeDump& page : pages) partitions.erase(InodeId{page.attributes().inode()});
      co_return {};
    };
    if (const Status status = co_await erase_reachable(); !HasErrorCode(status, ErrorCode::kStale))
      CO_RETURN_IF_ERROR(status);
    for (const InodeId partition : partitions) {
      if (co_await source_.DumpInode(partition, kMaxCookie)) unreachable.push_back(partition);
    }
  }
  co_return unreachable;
}

}  // namespace epochfs
