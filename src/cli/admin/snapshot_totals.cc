#include "cli/admin/snapshot_totals.h"

#include "base/size.h"
#include "protocol/inspection_methods.h"
#include "protocol/snapshot_methods.h"

namespace epochfs {
namespace {

constexpr Duration kTotalsTimeout = 300ms;

}  // namespace

Task<std::optional<pb::SnapshotTotals>> FetchSnapshotTotals(RpcClient rpc, const ClusterMap& map) {
  if (map.feature_level() < FeatureLevel::kLevel2) co_return pb::SnapshotTotals();
  const pb::ShardAssignment* shard = map.FindShard(kSnapshotAuthorityShard);
  if (shard == nullptr || shard->active().address().empty()) co_return std::nullopt;
  pb::GetSnapshotTotalsRequest request;
  request.set_shard(ToInteger(kSnapshotAuthorityShard));
  const auto totals = co_await rpc.Call(kGetSnapshotTotals, shard->active().address(), request,
                                        {.timeout = kTotalsTimeout});
  co_return totals ? std::optional(*totals) : std::nullopt;
}

nlohmann::ordered_json DescribeSnapshotTotals(const std::optional<pb::SnapshotTotals>& totals) {
  using Json = nlohmann::ordered_json;
  if (!totals) return {};
  const bool is_empty = totals->snapshot_count() == 0;
  return {{"count", totals->snapshot_count()},
          {"oldest", is_empty ? Json() : Json(totals->oldest_name())},
          {"newest", is_empty ? Json() : Json(totals->newest_name())},
          {"retained_bytes", totals->retained_bytes()}};
}

void PrintSnapshotTotals(const std::optional<pb::SnapshotTotals>& totals) {
  if (!totals || totals->snapshot_count() == 0) return;
  fmt::print("Snapshots: {} (newest {:?}), which retain {} of deleted data\n",
             totals->snapshot_count(), totals->newest_name(), FormatSize(totals->retained_bytes()));
}

}  // namespace epochfs
