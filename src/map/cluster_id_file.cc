#include "map/cluster_id_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "runtime/disk.h"

namespace epochfs {

std::optional<StoredClusterId> ParseClusterIdFileName(const std::string& file_name) {
  const std::vector<std::string> fields = absl::StrSplit(file_name, '-');
  StoredClusterId stored;
  if (fields.size() == 3 && fields[0] == "cluster" &&
      absl::SimpleHexAtoi(fields[1], &stored.cluster_id) &&
      absl::SimpleHexAtoi(fields[2], &stored.history_id)) {
    return stored;
  }
  return std::nullopt;
}

Task<Status> ClusterIdFile::Load() {
  CO_RETURN_IF_ERROR(co_await runtime_.disk().CreateDirectories(data_directory_));
  CO_ASSIGN_OR_RETURN(const auto names, co_await runtime_.disk().ListDirectory(data_directory_));
  for (const std::string& name : names) {
    const std::optional<StoredClusterId> stored = ParseClusterIdFileName(name);
    if (!stored) continue;
    if (stored->cluster_id != cluster_id_) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "data_directory={} belongs to another cluster: it has "
                          "cluster_id={:016x}, but server.key has cluster_id={:016x}",
                          data_directory_, stored->cluster_id, cluster_id_);
    }
    if (std::exchange(history_id_, stored->history_id)) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "data_directory={} mixes the files of two clusters", data_directory_);
    }
  }
  co_return {};
}

Task<Status> ClusterIdFile::Write(uint64_t history_id) {
  if (history_id_ == history_id) co_return {};
  Disk& disk = runtime_.disk();
  CO_RETURN_IF_ERROR(co_await (history_id_ ? disk.Rename(GetPath(*history_id_), GetPath(history_id))
                                           : disk.ReplaceFile(GetPath(history_id), "")));
  history_id_ = history_id;
  co_return {};
}

std::string ClusterIdFile::GetPath(uint64_t history_id) const {
  return fmt::format("{}/cluster-{:016x}-{:016x}", data_directory_, cluster_id_, history_id);
}

}  // namespace epochfs
