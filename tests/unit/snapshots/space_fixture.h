#pragma once

#include "base/metrics.h"
#include "unit/snapshots/snapshot_fixture.h"

namespace epochfs {

// A cluster of two shards on small nodes, and the means to fill it.
class SpaceFixture : public SnapshotFixture {
 public:
  static constexpr uint64_t kFileSize = 512 * kKiB;

  explicit SpaceFixture(size_t node_count = 3, uint64_t seed = 1)
      : SnapshotFixture({.storage_node_count = node_count, .storage = {.quota_bytes = 16 * kMiB}},
                        seed) {}

  bool IsFull(PoolId pool_id = PoolId::kData) { return cluster().map().pool(pool_id).is_full(); }
  bool WaitUntilNotFull(PoolId pool_id = PoolId::kData);
  pb::ClusterStatus GetStatus();
  // Of all replicas and fragments of file data.
  uint64_t GetRawBytes() { return GetStatus().pool_raw_bytes(ToInteger(PoolId::kData)); }
  // Of all writes to the journals so far.
  static double GetJournalBytes() {
    return GetMetricTotals().at("epochfs_shard_journal_bytes_total");
  }

  void SetQuota(uint64_t quota_bytes);
  // Codes the existing files of kFileSize now, and later ones after the delay. Those of FillPool
  // are too small.
  void CodeFiles(uint64_t later_delay_seconds = 86400);
  std::vector<std::string> WriteFiles(const std::string& prefix, size_t file_count,
                                      uint64_t size = kFileSize);
  void TruncateFiles(const std::vector<std::string>& paths, uint64_t size);
  void RemoveFiles(const std::vector<std::string>& paths);
  // Writes small files until the data pool stays full.
  std::vector<std::string> FillPool();
  // Returns 0 or an errno.
  int SetLargeXattr(const std::string& path, int index);
  // Sets attributes of `path` until the metadata pool stays full.
  void FillMetadataPool(const std::string& path);

 private:
  size_t filler_count_ = 0;
};

}  // namespace epochfs
