#include "map/map_history.h"

#include "base/metrics.h"
#include "base/units.h"

namespace epochfs {
namespace {

// Ten minutes at 200 epochs a minute. Beyond kMaxDeltaBytes a snapshot is the smaller update.
constexpr size_t kMaxDeltaCount = 2000;
constexpr size_t kMaxDeltaBytes = kMiB;

const Counter kSentSnapshotCount("epochfs_map_snapshots_sent_total", "Map snapshots sent.");
const Counter kSentDeltaCount("epochfs_map_deltas_sent_total", "Map deltas sent.");
const Counter kSentBytes("epochfs_map_sent_bytes_total", "Bytes of map snapshots and deltas sent.");

}  // namespace

Status MapHistory::Apply(const pb::MapUpdate& update, MapChange& change) {
  if (!update.snapshot().empty()) {
    ASSIGN_OR_RETURN(ClusterMap snapshot, ClusterMap::ParseSnapshot(update.snapshot()));
    if (snapshot.epoch() > epoch()) {
      AccumulateChange(snapshot.ComputeDeltaFrom(map_), change);
      map_ = std::move(snapshot);
      deltas_.clear();
      delta_bytes_ = 0;
      epoch_advanced_.NotifyAll();
    }
  }
  uint64_t delta_epoch = update.first_delta_epoch();
  for (const std::string& serialized : update.deltas()) {
    const uint64_t next_epoch = ToInteger(epoch()) + 1;
    if (delta_epoch++ != next_epoch) continue;
    pb::MapDelta delta;
    if (!delta.ParseFromString(serialized) || delta.epoch() != next_epoch) {
      return MakeError(ErrorCode::kCorrupt, "malformed map delta for epoch={}", next_epoch);
    }
    RETURN_IF_ERROR(map_.ApplyDelta(delta));
    AccumulateChange(delta, change);
    if (should_retain_deltas_) RetainDelta(serialized);
    epoch_advanced_.NotifyAll();
  }
  return {};
}

pb::MapUpdate MapHistory::BuildUpdate(Epoch known_epoch) {
  pb::MapUpdate update;
  if (known_epoch >= epoch()) return update;
  if (known_epoch == Epoch{} || ToInteger(epoch()) - ToInteger(known_epoch) > deltas_.size()) {
    if (cached_snapshot_epoch_ != epoch()) {
      cached_snapshot_ = map_.SerializeSnapshot();
      cached_snapshot_epoch_ = epoch();
    }
    update.set_snapshot(cached_snapshot_);
    kSentSnapshotCount.Increment();
  } else {
    const auto delta_count = static_cast<int>(ToInteger(epoch()) - ToInteger(known_epoch));
    update.set_first_delta_epoch(ToInteger(known_epoch) + 1);
    update.mutable_deltas()->Add(deltas_.end() - delta_count, deltas_.end());
    kSentDeltaCount.Increment(delta_count);
  }
  kSentBytes.Increment(static_cast<double>(update.ByteSizeLong()));
  return update;
}

void MapHistory::RetainDelta(const std::string& delta) {
  deltas_.push_back(delta);
  delta_bytes_ += delta.size();
  while (deltas_.size() > kMaxDeltaCount || delta_bytes_ > kMaxDeltaBytes) {
    delta_bytes_ -= deltas_.front().size();
    deltas_.pop_front();
  }
}

}  // namespace epochfs
