#pragma once

#include <string>

#include "base/feature_level.h"
#include "base/ids.h"
#include "base/result.h"
#include "map/disk_assessment.h"
#include "runtime/runtime.h"

namespace epochfs {

using NodeStarts = google::protobuf::RepeatedPtrField<pb::NodeStart>;

// The file by which a node detects that its disk is empty, an old copy, or another node's.
// A running node advances the progress mark after its writes, and the map records it later.
class DiskIdentity {
 public:
  DiskIdentity(Runtime& runtime, const std::string& data_directory)
      : runtime_(runtime), data_directory_(data_directory), path_(data_directory + "/identity") {}

  // Fails if the directory belongs to another node or has another format version.
  Task<Status> Load(const std::string& node_name);

  void ClearStart() {
    content_.clear_start();
    content_.clear_starts();
  }
  // Durably increments the boot count, to above `node`'s, which is null for a new node. A disk that
  // is not intact stays outdated until RecordStart, so a crash cannot hide that from the map
  // service.
  Task<Status> RecordBoot(uint64_t disk_id, bool is_intact, const pb::NodeInfo* node);
  Task<Status> RecordStart(uint64_t disk_id, uint64_t start_id, NodeStarts earlier_starts,
                           Epoch epoch);
  Task<Status> RecordEpoch(Epoch epoch);
  Task<Status> AdvanceProgressMark();
  // Sets the format version of `level`. A release without that level then refuses the disk.
  Task<Status> RecordFeatureLevel(FeatureLevel level);

  FeatureLevel feature_level() const { return feature_level_; }  // The durable one.
  uint64_t disk_id() const { return content_.disk_id(); }
  uint64_t boot_count() const { return content_.boot_count(); }
  uint64_t progress_mark() const { return GetProgressMark(content_); }
  const pb::DiskIdentity& content() const { return content_; }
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
