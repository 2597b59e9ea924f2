#include "map/server/restore_sources.h"

#include <absl/container/flat_hash_set.h>

#include "map/cluster_map.h"
#include "map/lineage.h"

namespace epochfs {
namespace {

struct Source {
  // Records without a lineage get the empty one, which precedes every other with history id 0.
  const pb::Lineage& lineage() const { return message->lineage(); }

  const pb::BackupRecords* message;
  bool is_mirror;
  Epoch epoch{};
  bool has_groups = false;
  absl::flat_hash_set<uint64_t> disk_ids;
  size_t vote_count = 0;  // The mirrors of its history.
};

Source DescribeSource(const pb::BackupRecords& message, bool is_mirror) {
  Source source{.message = &message, .is_mirror = is_mirror};
  for (const pb::BackupRecord& record : message.records()) {
    pb::MapBackup backup;
    if (ShardId{record.key()} != kMapServiceAuthority || !backup.ParseFromString(record.value()))
      continue;
    const Result<ClusterMap> map = ClusterMap::ParseSnapshot(backup.snapshot());
    if (!map) continue;
    source.epoch = map->epoch();
    source.has_groups = map->HasGroups();
    for (const auto& [node_id, node] : map->nodes()) source.disk_ids.insert(node.disk_id());
  }
  return source;
}

// Records of a release before 0.2.0 have no ids, but the disk ids in their map are random.
bool IsSameHistory(const Source& left, const Source& right) {
  if (left.lineage().history_id() != right.lineage().history_id()) return false;
  return (left.message->has_lineage() && right.message->has_lineage()) ||
         left.message == right.message || std::ranges::any_of(left.disk_ids, [&](uint64_t id) {
           return right.disk_ids.contains(id);
         });
}

// Whether a shard relies on a commit of `source` that `other` lacks.
bool HasOwnShardCommit(const Source& source, const Source& other) {
  return source.lineage().shard_commit_number() >
         FindLastCommonCommit(source.lineage(), other.lineage());
}

bool IsPreferred(const Source& source, const Source& other, const pb::Lineage& etcd_lineage) {
  const auto is_lost = [&](const Source& which) {
    return !IncludesLineage(etcd_lineage, which.lineage());
  };
  if (!IsSameHistory(source, other)) {
    return std::tuple(source.has_groups, source.vote_count, is_lost(source)) >
           std::tuple(other.has_groups, other.vote_count, is_lost(other));
  }
  if (IncludesLineage(other.lineage(), source.lineage())) return false;
  if (IncludesLineage(source.lineage(), other.lineage())) return true;
  return std::tuple(HasOwnShardCommit(source, other), is_lost(source)) >
         std::tuple(HasOwnShardCommit(other, source), is_lost(other));
}

}  // namespace

Result<BackupRecordSet> MergeRestoreSources(std::span<const pb::BackupRecords> mirrors,
                                            const pb::BackupRecords* backup,
                                            const pb::Lineage& etcd_lineage, bool should_force) {
  std::vector<Source> sources;
  for (const pb::BackupRecords& mirror : mirrors) {
    if (!mirror.records().empty()) sources.push_back(DescribeSource(mirror, /*is_mirror=*/true));
  }
  if (backup != nullptr) {
    RETURN_IF_ERROR(BackupRecordSet().Merge(*backup));
    if (backup->has_lineage() && backup->lineage().cluster_id() != etcd_lineage.cluster_id()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the backup file belongs to another cluster: it has cluster_id={:016x}; "
                       "expected {:016x}",
                       backup->lineage().cluster_id(), etcd_lineage.cluster_id());
    }
    sources.push_back(DescribeSource(*backup, /*is_mirror=*/false));
  }
  BackupRecordSet records;
  if (sources.empty()) return records;
  for (Source& source : sources) {
    source.vote_count = std::ranges::count_if(sources, [&](const Source& other) {
      return other.is_mirror && IsSameHistory(source, other);
    });
  }
  // In this order, a source is compared with a branch only after that branch's newest source.
  std::ranges::sort(sources, std::greater(), [](const Source& source) {
    return std::pair(GetCommitNumber(source.lineage()), source.epoch);
  });
  const Source* chosen = &sources.front();
  for (const Source& source : sources) {
    if (IsPreferred(source, *chosen, etcd_lineage)) chosen = &source;
  }
  for (const Source& source : sources) {
    if (!IsSameHistory(source, *chosen)) {
      if (source.is_mirror) continue;
      return MakeError(ErrorCode::kInvalidArgument,
                       "the backup file belongs to another cluster than the storage nodes' copies; "
                       "omit it");
    }
    if (IncludesLineage(chosen->lineage(), source.lineage())) {
      RETURN_IF_ERROR(records.Merge(*source.message));
    } else if (HasOwnShardCommit(source, *chosen) && !should_force) {
      return MakeError(ErrorCode::kBusy,
                       "shards have used two different states after commit_number={}; pass --force "
                       "to accept the loss of the changes in one of them",
                       FindLastCommonCommit(source.lineage(), chosen->lineage()));
    }
  }
  return records;
}

}  // namespace epochfs
