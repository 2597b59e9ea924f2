#include "cli/cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <filesystem>
#include <set>

#include "base/file_descriptor.h"
#include "base/size.h"
#include "base/text_file.h"
#include "cli/cluster/node_process.h"
#include "config/cluster_layout.h"
#include "config/key_files.h"
#include "map/cluster_id_file.h"

namespace epochfs {
namespace {

constexpr uint32_t kDefaultMetadataServerCount = 4;
constexpr uint32_t kDefaultStorageNodeCount = 6;
constexpr mode_t kConfigFileMode = 0644;

std::string GetConfigPath(const std::string& directory) {
  return fmt::format("{}/{}", directory, kConfigFileName);
}

bool IsExistingPath(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

// Serializes the commands that write the configuration, until the result is destroyed.
Result<FileDescriptor> LockDirectory(const std::string& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() || flock(lock.get(), LOCK_EX) != 0) return MakeSystemError(errno, directory);
  return lock;
}

Status ValidateQuota(uint64_t quota_bytes) {
  if (quota_bytes >= kMinNodeQuota) return {};
  return MakeError(ErrorCode::kInvalidArgument, "--storage-quota must be at least {}, got {}",
                   FormatExactSize(kMinNodeQuota), FormatExactSize(quota_bytes));
}

Result<ClusterConfig> MakeLocalConfig(Runtime& runtime, const LocalClusterSize& size) {
  ClusterConfig config{
      .shard_count = size.metadata_server_count.value_or(kDefaultMetadataServerCount),
      .require_encryption = true};
  HostLayout host =
      MakeLocalHostLayout(config, ChooseLoopbackAddress(runtime.GetRandom(UINT64_MAX)));
  host.storage_quota_bytes = size.storage_quota_bytes.value_or(kDefaultStorageQuota);
  RETURN_IF_ERROR(ValidateQuota(host.storage_quota_bytes));
  RETURN_IF_ERROR(AddNodes(config, host, NodeRole::kEtcd, kEtcdMemberCount));
  RETURN_IF_ERROR(AddNodes(config, host, NodeRole::kMap, kMapServerCount));
  RETURN_IF_ERROR(AddNodes(config, host, NodeRole::kMetadata, config.shard_count));
  RETURN_IF_ERROR(AddNodes(config, host, NodeRole::kStorage,
                           size.storage_node_count.value_or(kDefaultStorageNodeCount)));
  return config;
}

Status CheckExistingSize(const ClusterConfig& config, const LocalClusterSize& size) {
  const auto check_option = [&](std::string_view option, std::optional<uint64_t> requested,
                                uint64_t existing) -> Status {
    if (requested.value_or(existing) == existing) return {};
    return MakeError(
        ErrorCode::kInvalidArgument,
        "{} is {}, but the existing cluster in {} has {}; omit the option to restart it", option,
        *requested, config.path, existing);
  };
  RETURN_IF_ERROR(check_option("--metadata-servers", size.metadata_server_count,
                               config.GetAddresses(NodeRole::kMetadata).size()));
  RETURN_IF_ERROR(check_option("--storage-nodes", size.storage_node_count,
                               config.GetAddresses(NodeRole::kStorage).size()));
  for (const NodeConfig& node : config.nodes) {
    if (node.role != NodeRole::kStorage) continue;
    RETURN_IF_ERROR(check_option("--storage-quota", size.storage_quota_bytes, node.quota_bytes));
  }
  return {};
}

Status GenerateEtcdKeyFiles(const ClusterConfig& config, const std::string& key_directory) {
  return GenerateTlsFiles(GetEtcdTlsFiles(key_directory), config.GetAddresses(NodeRole::kEtcd));
}

Status GenerateKeyFiles(Runtime& runtime, const ClusterConfig& config,
                        const std::string& key_directory,
                        std::optional<uint64_t> cluster_id = std::nullopt) {
  Keyring keyring(Role::kServer, runtime.GetSecureRandomBytes(kKeySize));
  if (cluster_id) keyring.set_cluster_id(*cluster_id);
  RETURN_IF_ERROR(WriteKeyFiles(key_directory, keyring));
  return GenerateEtcdKeyFiles(config, key_directory);
}

// Reads the id from the server key, or from this host's data directories if that key is lost.
// Returns nullopt if those are from a release before 0.2.0, so that the cluster has no id yet.
Result<std::optional<uint64_t>> FindClusterId(const ClusterConfig& config) {
  const Result<Keyring> keyring =
      LoadKeyring(config.ResolvePath(config.key_directory), Role::kServer);
  if (keyring) return keyring->GetClusterId();
  std::set<uint64_t> cluster_ids;
  bool has_server_data = false;
  for (const NodeConfig& node : config.nodes) {
    std::error_code error;
    for (const auto& entry :
         std::filesystem::directory_iterator(config.ResolvePath(node.data_directory), error)) {
      has_server_data |= node.role == NodeRole::kStorage || node.role == NodeRole::kMetadata;
      if (const auto stored = ParseClusterIdFileName(entry.path().filename())) {
        cluster_ids.insert(stored->cluster_id);
      }
    }
  }
  if (cluster_ids.size() == 1) return *cluster_ids.begin();
  if (cluster_ids.empty() && has_server_data) return std::nullopt;
  return MakeError(keyring.error().code,
                   "{}; without it, the data directories on this host must name one cluster, but "
                   "they name {}",
                   keyring.error().message, cluster_ids.size());
}

}  // namespace

Result<ClusterConfig> LoadClusterDirectory(const std::string& directory) {
  return LoadClusterConfig(GetConfigPath(directory));
}

Result<ClusterConfig> CreateClusterDirectory(Runtime& runtime, const std::string& directory,
                                             const ClusterConfig& config) {
  RETURN_IF_ERROR(CreateDirectoryTree(directory));
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  const std::string key_directory = directory + "/" + config.key_directory;
  for (const std::string& path :
       {GetConfigPath(directory), key_directory, directory + "/" + kDefaultDataDirectory}) {
    if (!IsExistingPath(path)) continue;
    return MakeError(ErrorCode::kAlreadyExists, "cannot create a cluster: {} already exists", path);
  }
  RETURN_IF_ERROR(GenerateKeyFiles(runtime, config, key_directory));
  RETURN_IF_ERROR(
      ReplaceTextFile(GetConfigPath(directory), FormatClusterConfig(config), kConfigFileMode));
  return LoadClusterDirectory(directory);
}

Status ReplaceClusterKeys(Runtime& runtime, const std::string& directory, bool is_etcd_only) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(directory));
  for (const NodeConfig& node : config.nodes) {
    if (is_etcd_only && node.role != NodeRole::kEtcd && node.role != NodeRole::kMap) continue;
    ASSIGN_OR_RETURN(const std::optional<pid_t> pid, FindNodePid(config, node));
    if (!pid) continue;
    if (is_etcd_only) {
      return MakeError(ErrorCode::kBusy,
                       "{} is running; stop every etcd member and map server first", node.name);
    }
    return MakeError(ErrorCode::kBusy, "{} is running; run `epochfs cluster down {}` first",
                     node.name, directory);
  }
  const std::string key_directory = config.ResolvePath(config.key_directory);
  if (is_etcd_only) return GenerateEtcdKeyFiles(config, key_directory);
  ASSIGN_OR_RETURN(const std::optional<uint64_t> cluster_id, FindClusterId(config));
  return GenerateKeyFiles(runtime, config, key_directory, cluster_id);
}

Result<ClusterConfig> LoadOrCreateLocalCluster(Runtime& runtime, const std::string& directory,
                                               const LocalClusterSize& size) {
  if (!IsExistingPath(GetConfigPath(directory))) {
    ASSIGN_OR_RETURN(const ClusterConfig new_config, MakeLocalConfig(runtime, size));
    Result<ClusterConfig> created = CreateClusterDirectory(runtime, directory, new_config);
    // A concurrent command may have created the cluster first.
    if (created || !IsExistingPath(GetConfigPath(directory))) return created;
  }
  ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterDirectory(directory));
  RETURN_IF_ERROR(CheckExistingSize(config, size));
  return config;
}

Result<ClusterConfig> AddLocalNode(const std::string& directory, NodeRole role,
                                   std::optional<uint64_t> quota_bytes) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterDirectory(directory));
  HostLayout host = MakeLocalHostLayout(config, GetHost(config.nodes.front().address));
  for (const NodeConfig& node : config.nodes) {
    if (!node.host.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{} describes several hosts; add a [[node]] table to it instead",
                       config.path);
    }
    if (node.role == NodeRole::kStorage) host.storage_quota_bytes = node.quota_bytes;
  }
  host.storage_quota_bytes = quota_bytes.value_or(host.storage_quota_bytes);
  RETURN_IF_ERROR(ValidateQuota(host.storage_quota_bytes));
  RETURN_IF_ERROR(AddNodes(config, host, role, 1));
  // Appending to the text keeps an administrator's comments.
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(config.path));
  RETURN_IF_ERROR(
      ReplaceTextFile(config.path, text + FormatNodeConfig(config.nodes.back()), kConfigFileMode));
  return config;
}

}  // namespace epochfs
