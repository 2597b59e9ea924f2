#include "map/map_summary.h"

#include "base/checksum.h"
#include "base/log.h"
#include "runtime/disk.h"

namespace epochfs {
namespace {

// Limits the writes while many storage nodes start.
constexpr Duration kMinWriteInterval = 200ms;

uint32_t ComputeChecksum(pb::MapSummary summary) {
  summary.clear_checksum();
  return ComputeCrc32c(summary.SerializeAsString());
}

std::string SerializeWithoutEpoch(pb::MapSummary summary) {
  summary.clear_epoch();
  summary.clear_checksum();
  return summary.SerializeAsString();
}

}  // namespace

pb::MapSummary SummarizeMap(const ClusterMap& map) {
  pb::MapSummary summary;
  summary.set_history_id(map.history_id());
  summary.set_epoch(ToInteger(map.epoch()));
  if (map.feature_level() > FeatureLevel::kLevel1)
    summary.set_feature_level(ToInteger(map.feature_level()));
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_lost()) continue;
    pb::NodeInfo& entry = *summary.add_nodes();
    entry.set_node_id(node.node_id());
    entry.set_name(node.name());
    entry.set_address(node.address());
    entry.set_disk_id(node.disk_id());
    entry.set_boot_count(node.boot_count());
    *entry.mutable_starts() = node.starts();
  }
  return summary;
}

Task<> MapSummaryFile::Load() {
  const Result<std::string> content = co_await follower_.runtime().disk().ReadFile(path_);
  if (HasErrorCode(content, ErrorCode::kNotFound)) co_return;
  if (!content || !summary_.ParseFromString(*content) ||
      summary_.checksum() != ComputeChecksum(summary_)) {
    LOG(kWarning, "ignoring the damaged file {}", path_);
    summary_.Clear();
  }
}

void MapSummaryFile::StartUpdates() {
  if (subscription_) return;
  subscription_ = follower_.Subscribe([this](const MapChange& change) {
    const bool has_listed_changes =
        !change.node_ids.empty() ||
        follower_.map().feature_level() > DecodeFeatureLevel(summary_.feature_level());
    if (!change.has_key_changes && (!should_list_nodes_ || !has_listed_changes)) return;
    is_update_needed_ = true;
    update_needed_.NotifyAll();
  });
  updates_.Spawn(RunUpdates());
}

pb::StoredRevocations MapSummaryFile::GetRevocations() const {
  pb::StoredRevocations revocations;
  revocations.set_history_id(summary_.history_id());
  *revocations.mutable_keys() = summary_.revoked_shared_keys();
  return revocations;
}

bool MapSummaryFile::UpdateSummary() {
  const ClusterMap& map = follower_.map();
  // The summary is then the evidence of a rollback of etcd.
  if (summary_.history_id() == map.history_id() && Epoch{summary_.epoch()} > map.epoch())
    return false;
  pb::MapSummary summary = should_list_nodes_ ? SummarizeMap(map) : pb::MapSummary();
  for (const auto& [name, key] : map.keys()) {
    if (key.creation_epoch() != 0) continue;  // The map lists a shared key only if it is revoked.
    summary.set_history_id(map.history_id());
    summary.set_epoch(ToInteger(map.epoch()));
    *summary.add_revoked_shared_keys() = key;
  }
  if (SerializeWithoutEpoch(summary) == SerializeWithoutEpoch(summary_)) return false;
  summary.set_checksum(ComputeChecksum(summary));
  summary_ = std::move(summary);
  return true;
}

Task<> MapSummaryFile::RunUpdates() {
  Runtime& runtime = follower_.runtime();
  for (bool is_written = true;; co_await runtime.Sleep(kMinWriteInterval)) {
    while (is_written && !is_update_needed_) co_await update_needed_.Wait();
    if (std::exchange(is_update_needed_, false) && UpdateSummary()) is_written = false;
    if (is_written) continue;
    is_written =
        (co_await runtime.disk().ReplaceFile(path_, summary_.SerializeAsString())).has_value();
  }
}

}  // namespace epochfs
