#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "runtime/runtime.h"

namespace epochfs {

struct StoredClusterId {
  uint64_t cluster_id = 0;
  uint64_t history_id = 0;
};

// Returns nullopt unless `file_name` is that of a ClusterIdFile.
std::optional<StoredClusterId> ParseClusterIdFileName(const std::string& file_name);

// The file that names the cluster and the history that a data directory belongs to. Node names,
// epochs and the ids of groups and segments cannot, because they repeat in every cluster.
// It is empty and has the ids in its name, so that damaged data blocks cannot affect it.
class ClusterIdFile {
 public:
  ClusterIdFile(Runtime& runtime, std::string data_directory, uint64_t cluster_id)
      : runtime_(runtime), data_directory_(std::move(data_directory)), cluster_id_(cluster_id) {}

  // Fails if the directory belongs to another cluster. Call it before any other use of the
  // directory.
  Task<Status> Load();
  // Assigns the directory to this cluster and to `history_id`.
  Task<Status> Write(uint64_t history_id);

  // Absent if the directory is new or from a release before 0.2.0.
  std::optional<uint64_t> history_id() const { return history_id_; }

 private:
  std::string GetPath(uint64_t history_id) const;

  Runtime& runtime_;
  std::string data_directory_;
  uint64_t cluster_id_;
  std::optional<uint64_t> history_id_;
};

}  // namespace epochfs
