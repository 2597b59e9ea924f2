#pragma once

#include <absl/container/flat_hash_set.h>

#include "storage/log/container_set.h"
#include "storage/store/damage_reports.h"
#include "storage/store/segment_writer.h"

namespace epochfs {

// Reads the first block of each container in turn. That exposes a hung disk on an idle node, and
// damage to a header or to the size of a file, which a scrub does not see.
class ContainerChecker {
 public:
  // A pass over 30,000 containers takes about as long as the interval between two scrub passes.
  static constexpr Duration kInterval = 2s;

  ContainerChecker(Runtime& runtime, ContainerSet& containers, const UsageTable& usage,
                   SegmentWriter& writer, DamageReports& damage)
      : runtime_(runtime),
        containers_(containers),
        usage_(usage),
        writer_(writer),
        damage_(damage) {}

  // Waits for kInterval and checks the next container. If it is in use and damaged, requests a
  // scrub and restores its header. Fails if that write fails, or if an open file was deleted or
  // replaced. Without a container, it syncs `probe_file` instead.
  Task<Status> RunOnce(DiskFile& probe_file);

 private:
  void ReportDamage(ContainerId id, std::string_view finding);

  Runtime& runtime_;
  ContainerSet& containers_;
  const UsageTable& usage_;
  SegmentWriter& writer_;
  DamageReports& damage_;
  ContainerId last_id_{};
  absl::flat_hash_set<ContainerId> reported_ids_;  // Each gets only one scrub.
};

}  // namespace epochfs
