#include "inspection/snapshot_verifier.h"

#include "runtime/for_each.h"

namespace epochfs {
namespace {

using PreservedFile = pb::CheckSnapshotRowsResponse::File;

constexpr size_t kFileConcurrency = 32;

bool HasSegment(const pb::CheckSnapshotRowsResponse& page, uint64_t segment_id) {
  return std::ranges::any_of(page.files(), [&](const PreservedFile& file) {
    return std::ranges::count(file.extents(), segment_id, &pb::Extent::segment_id) > 0;
  });
}

Task<Status> VerifyShard(InodeSource& source, ShardId shard_id, ReplicaVerifier& replicas,
                         FsckReport& report) {
  for (pb::SnapshotRowCursor cursor;;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await source.CheckSnapshotRows(shard_id, cursor));
    report.undo_row_count += page.undo_row_count();
    report.retained_segment_count += page.retained_segment_count();
    for (const std::string& problem : page.problems())
      report.AddProblem("shard={}: {}", shard_id, problem);

    std::vector<std::pair<uint64_t, std::string>> damage;  // With its segment.
    const auto verify_file = [&](const PreservedFile& file) -> Task<Status> {
      for (const pb::Extent& extent : file.extents()) {
        for (const std::string& problem : co_await replicas.FindDamage(extent)) {
          damage.emplace_back(extent.segment_id(),
                              fmt::format("snapshot={:?} inode={}: {}", file.snapshot_name(),
                                          file.inode(), problem));
        }
      }
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await ForEachConcurrently(page.files(), kFileConcurrency, verify_file));
    if (!damage.empty()) {
      // The snapshot may have been deleted meanwhile.
      CO_ASSIGN_OR_RETURN(const auto new_page, co_await source.CheckSnapshotRows(shard_id, cursor));
      for (const auto& [segment_id, problem] : damage) {
        if (HasSegment(new_page, segment_id)) report.AddProblem("{}", problem);
      }
    }
    if (!page.has_next_cursor()) co_return {};
    cursor = page.next_cursor();
  }
}

}  // namespace

Task<Status> VerifySnapshots(InodeSource& source, ReplicaVerifier& replicas, FsckReport& report) {
  std::vector<Task<Status>> shards;
  shards.reserve(source.GetShardCount());
  for (uint32_t index = 0; index < source.GetShardCount(); ++index)
    shards.push_back(VerifyShard(source, ShardId{index}, replicas, report));
  return WaitForAllToSucceed(std::move(shards));
}

}  // namespace epochfs
