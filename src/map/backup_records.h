// The format in which storage nodes and backup files hold the map service's state.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <optional>

#include "base/feature_level.h"
#include "base/ids.h"
#include "base/result.h"
#include "proto/map_state.pb.h"

namespace epochfs {

// Version 2 adds the lineage and fields of the map, which a restore of version 1 would erase.
inline constexpr FormatVersions kBackupFormats{.at_level_1 = 2};

// Keeps the newest record of each key.
class BackupRecordSet {
 public:
  using Records = absl::btree_map<ShardId, pb::BackupRecord>;

  void Add(ShardId key, uint64_t version, std::string value);
  // Fails with kCorrupt, and adds nothing, if a checksum or the format version is wrong.
  Status Merge(const pb::BackupRecords& message);
  pb::BackupRecords ToMessage() const;

  // That of the newest record. It is absent if a release before 0.2.0 wrote them all.
  const std::optional<pb::Lineage>& lineage() const { return lineage_; }
  void set_lineage(pb::Lineage lineage) { lineage_ = std::move(lineage); }
  uint64_t GetCommitNumber() const;

  // The highest of the merged messages. It selects the format version of ToMessage.
  FeatureLevel feature_level() const { return feature_level_; }
  void RaiseFeatureLevel(FeatureLevel level) { feature_level_ = std::max(feature_level_, level); }

  const Records& records() const { return records_; }
  // Returns 0 for a missing key.
  uint64_t GetVersion(ShardId key) const;

 private:
  Records records_;
  std::optional<pb::Lineage> lineage_;
  FeatureLevel feature_level_ = FeatureLevel::kLevel1;
};

}  // namespace epochfs
