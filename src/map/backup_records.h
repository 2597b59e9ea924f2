// The format in which storage nodes and backup files hold the map service's state.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "proto/map_state.pb.h"

namespace epochfs {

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

  const Records& records() const { return records_; }
  // Returns 0 for a missing key.
  uint64_t GetVersion(ShardId key) const;

 private:
  Records records_;
  std::optional<pb::Lineage> lineage_;
};

}  // namespace epochfs
