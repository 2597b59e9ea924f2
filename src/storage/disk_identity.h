#pragma once

#include <algorithm>
#include <string>

#include "base/feature_level.h"
#include "base/ids.h"
#include "base/result.h"
#include "proto/map.pb.h"
#include "proto/storage_disk.pb.h"
#include "runtime/runtime.h"

namespace epochfs {

using NodeStarts = google::protobuf::RepeatedPtrField<pb::NodeStart>;

// The file by which a node detects that its disk is empty, an old copy, or another node's.
// The boot count exposes a copy from before the last start. The progress mark, which a running node
// advances after its writes and which the map records later, exposes a copy from after that start.
class DiskIdentity {
 public:
  DiskIdentity(Runtime& runtime, const std::string& data_directory)
      : runtime_(runtime), data_directory_(data_directory), path_(data_directory + "/identity") {}

  // Fails if the directory belongs to another node or has another format version.
  Task<Status> Load(const std::string& node_name);

  // Returns whether the file is the one that `node` last started with. Call it before CheckDisk.
  bool IsCurrent(const pb::NodeInfo& node) const {
    return content_.disk_id() == node.disk_id() && boot_count() >= node.boot_count() &&
           progress_mark() >= node.progress_mark();
  }
  // Returns whether `node` lacks the disk's last start, and no restore explains that.
  bool HasUnlistedStart(const pb::NodeInfo& node) const;
  // Returns whether `map_start` is neither the disk's last start nor an earlier one of its node. If
  // etcd has only lost commits, its map has no such start.
  bool IsForeignStart(const pb::NodeStart& map_start) const;
  void ClearStart() {
    content_.clear_start();
    content_.clear_starts();
  }
  // The disk check. Returns whether the store `disk_id` is the one that `node` last started with,
  // and durably increments the boot count. `node` is null for a new node. A failed check keeps
  // failing until RecordStart, so a crash cannot hide it from the map service.
  Task<Result<bool>> CheckDisk(uint64_t disk_id, const pb::NodeInfo* node);
  Task<Status> RecordStart(uint64_t disk_id, uint64_t start_id, NodeStarts earlier_starts,
                           Epoch epoch);
  Task<Status> RecordEpoch(Epoch epoch);
  Task<Status> AdvanceProgressMark();
  // Sets the format version of `level`. A release without that level then refuses the disk.
  Task<Status> RecordFeatureLevel(FeatureLevel level);

  FeatureLevel feature_level() const { return feature_level_; }  // The durable one.
  uint64_t disk_id() const { return content_.disk_id(); }
  uint64_t boot_count() const { return content_.boot_count(); }
  // Its upper half is the boot count, so it also increases when the disk is replaced.
  uint64_t progress_mark() const { return std::max(content_.progress_mark(), boot_count() << 32); }
  const pb::NodeStart& start() const { return content_.start(); }
  Epoch epoch() const { return Epoch{content_.epoch()}; }

 private:
  Task<Status> WriteFile();

  Runtime& runtime_;
  std::string data_directory_;
  std::string path_;
  pb::DiskIdentity content_;
  FeatureLevel feature_level_ = FeatureLevel::kLevel1;
};

}  // namespace epochfs
