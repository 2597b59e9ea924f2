#include "inspection/fsck.h"

#include <sys/stat.h>

#include <map>

#include "inspection/link_checker.h"
#include "inspection/replica_verifier.h"
#include "inspection/share_checker.h"
#include "inspection/snapshot_verifier.h"
#include "inspection/user_totals.h"
#include "inspection/whole_inode_source.h"
#include "runtime/for_each.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

constexpr size_t kSegmentConcurrency = 4;

// The totals over the pages of one inode.
struct InodeSummary {
  void AddPage(const pb::InodeDump& page);
  // Adds the differences between the totals and the inode to `problems`.
  void CompareWith(const pb::InodeDump& dump);

  uint64_t entry_count = 0;
  uint64_t subdirectory_count = 0;
  uint64_t allocated_bytes = 0;
  uint64_t end_offset = 0;
  std::map<uint64_t, pb::Extent> last_extents;  // By segment.
  std::vector<std::string> problems;
};

void InodeSummary::AddPage(const pb::InodeDump& page) {
  problems.insert(problems.end(), page.partition_problems().begin(),
                  page.partition_problems().end());
  for (const pb::DirectoryEntry& entry : page.entries()) {
    ++entry_count;
    if (S_ISDIR(entry.file_type())) ++subdirectory_count;
  }
  for (const pb::Extent& extent : page.extents()) {
    if (extent.offset() < end_offset || extent.length() == 0) {
      problems.push_back(
          fmt::format("the extent at offset={} is empty or overlaps another", extent.offset()));
    }
    end_offset = GetEndOffset(extent);
    allocated_bytes += extent.length();
    pb::Extent& last_extent = last_extents[extent.segment_id()];
    if (extent.segment_offset() >= last_extent.segment_offset()) last_extent = extent;
  }
}

void InodeSummary::CompareWith(const pb::InodeDump& dump) {
  const pb::Attributes& attributes = dump.attributes();
  const auto compare_field = [&](std::string_view name, uint64_t stored, uint64_t expected) {
    if (stored != expected)
      problems.push_back(fmt::format("{}={}; expected {}", name, stored, expected));
  };
  compare_field("entry_count", dump.entry_count(), entry_count);
  compare_field("allocated_bytes", attributes.allocated_bytes(), allocated_bytes);
  if (S_ISDIR(attributes.mode())) {
    compare_field("link_count", attributes.link_count(), 2 + subdirectory_count);
  }
  if (dump.may_have_lost_writes()) {
    problems.emplace_back(
        "any recent write may be lost and read as zeros or older bytes, because it was open in a "
        "group with an accepted loss, or the writeback of a mapping failed");
  }
  if (end_offset > attributes.size()) {
    problems.push_back(
        fmt::format("the extents end at offset={}, beyond size={}", end_offset, attributes.size()));
  }
}

class Checker {
 public:
  Checker(InodeSource& source, const RpcClient& rpc, MapFollower& map_follower, FsckReport& report)
      : source_(source), report_(report), replicas_(rpc, map_follower, report) {}

  Task<Status> CheckAllShards();
  const std::map<ShardId, UserTotals>& user_totals() const { return user_totals_; }

 private:
  // Fails with kStale if the inode is deleted meanwhile.
  Task<Status> CheckInode(InodeId inode_id);
  Task<Status> VerifyReplicas(InodeSummary& summary);

  WholeInodeSource source_;
  FsckReport& report_;
  ReplicaVerifier replicas_;
  LinkChecker links_;
  std::map<ShardId, UserTotals> user_totals_;
};

Task<Status> Checker::CheckAllShards() {
  if (HasErrorCode(co_await source_.DumpInode(kRootInodeId, 0), ErrorCode::kStale)) {
    report_.AddProblem("the root directory is missing");
  }
  CO_ASSIGN_OR_RETURN(
      const int64_t scan_start_ns,
      co_await VisitInodes(source_, [&](InodeId inode_id) { return CheckInode(inode_id); }));
  CO_RETURN_IF_ERROR(co_await VerifySnapshots(source_, replicas_, report_));
  CO_ASSIGN_OR_RETURN(const auto partitions, co_await source_.ListUnreachablePartitions());
  for (const InodeId partition : partitions)
    report_.AddProblem("partition={} is unreachable", partition);
  report_.mislinked_inodes.insert(partitions.begin(), partitions.end());
  co_return co_await links_.ReportMismatches(source_, scan_start_ns, report_);
}

Task<Status> Checker::CheckInode(InodeId inode_id) {
  CO_ASSIGN_OR_RETURN(pb::InodeDump page, co_await source_.DumpInode(inode_id, 0));
  const pb::Attributes attributes = page.attributes();
  ++report_.inode_count;
  links_.AddInode(attributes);
  AddInodeToTotals(attributes, user_totals_[GetShard(inode_id)]);
  for (const uint64_t partition : page.missing_partitions())
    report_.mislinked_inodes.insert(InodeId{partition});
  InodeSummary summary;
  while (true) {
    for (const pb::DirectoryEntry& entry : page.entries()) links_.AddEntry(inode_id, entry);
    summary.AddPage(page);
    report_.entry_count += page.entries_size();
    report_.extent_count += page.extents_size();
    if (page.next_cursor() == 0) break;
    CO_ASSIGN_OR_RETURN(page, co_await source_.DumpInode(inode_id, page.next_cursor()));
  }
  summary.CompareWith(page);
  CO_RETURN_IF_ERROR(co_await VerifyReplicas(summary));
  if (summary.problems.empty()) co_return {};

  CO_ASSIGN_OR_RETURN(page, co_await source_.DumpInode(inode_id, 0));
  if (page.attributes().version() != attributes.version() ||
      page.attributes().content_version() != attributes.content_version()) {
    ++report_.changed_inode_count;
    co_return {};
  }
  for (const std::string& problem : summary.problems) {
    report_.AddProblem("inode={}: {}", inode_id, problem);
  }
  co_return {};
}

Task<Status> Checker::VerifyReplicas(InodeSummary& summary) {
  const auto verify_segment = [&](const auto& element) -> Task<Status> {
    const std::vector<std::string> damage = co_await replicas_.FindDamage(element.second);
    summary.problems.insert(summary.problems.end(), damage.begin(), damage.end());
    co_return {};
  };
  co_return co_await ForEachConcurrently(summary.last_extents, kSegmentConcurrency, verify_segment);
}

}  // namespace

Task<Status> CheckFileSystem(InodeSource& source, const RpcClient& rpc, MapFollower& map_follower,
                             FsckReport& report) {
  Checker checker(source, rpc, map_follower, report);
  CO_RETURN_IF_ERROR(co_await checker.CheckAllShards());
  CO_RETURN_IF_ERROR(co_await CheckUserTotals(rpc, map_follower, checker.user_totals(), report));
  co_return co_await CheckSharedSegments(rpc, map_follower, report);
}

}  // namespace epochfs
