#include "cli/cluster/node_resources.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <cerrno>

#include "base/log.h"
#include "base/size.h"
#include "base/text_file.h"
#include "cli/cluster/node_process.h"
#include "config/cluster_layout.h"

namespace epochfs {
namespace {

// A killed predecessor releases its lock only once its disk requests have completed.
constexpr Duration kLockTimeout = 3s;
constexpr Duration kLockRetryInterval = 10ms;
constexpr uint64_t kMinHugePageMemoryBudget = 128 * kMiB;
// The rest of a disk is for the local file system's own metadata.
constexpr uint64_t kMaxQuotaPercent = 95;
constexpr const char* kHugePageVariable = "MIMALLOC_LARGE_OS_PAGES";

}  // namespace

Task<Result<FileDescriptor>> LockDataDirectory(Runtime& runtime,
                                               const std::string& data_directory) {
  CO_RETURN_IF_ERROR(CreateDirectoryTree(data_directory));
  if (access(data_directory.c_str(), W_OK) != 0) {
    co_return MakeSystemError(
        errno, fmt::format("uid={} cannot write to data_directory={}", getuid(), data_directory));
  }
  FileDescriptor lock(open(data_directory.c_str(), O_RDONLY | O_DIRECTORY));
  if (!lock.is_valid()) co_return MakeSystemError(errno, data_directory);
  const TimePoint deadline = runtime.GetTime() + kLockTimeout;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) co_return MakeSystemError(errno, data_directory);
    if (runtime.GetTime() > deadline) {
      co_return MakeError(ErrorCode::kBusy, "another process is using data_directory={}",
                          data_directory);
    }
    co_await runtime.Sleep(kLockRetryInterval);
  }
  co_return lock;
}

Result<uint64_t> LimitQuotaToDisk(uint64_t quota_bytes, const std::string& data_directory) {
  struct statvfs disk{};
  if (statvfs(data_directory.c_str(), &disk) != 0) return MakeSystemError(errno, data_directory);
  const uint64_t disk_bytes = (disk.f_blocks - disk.f_bfree + disk.f_bavail) * disk.f_frsize;
  const uint64_t max_quota_bytes = disk_bytes / 100 * kMaxQuotaPercent;
  if (quota_bytes <= max_quota_bytes) return quota_bytes;
  if (max_quota_bytes < kMinNodeQuota) {
    return MakeError(ErrorCode::kNoSpace, "the disk of data_directory={} has only {}",
                     data_directory, FormatSize(disk_bytes));
  }
  LOG(kWarning, "limiting quota={} to {}, because the disk of data_directory={} has {}",
      FormatSize(quota_bytes), FormatSize(max_quota_bytes), data_directory, FormatSize(disk_bytes));
  return max_quota_bytes;
}

uint64_t GetLocalMemoryBudget(const ClusterConfig& config, const NodeConfig& node) {
  return GetMemoryBudget(config, node, sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
}

// A heap on huge pages never shrinks, which costs a small node as much as its caches. The allocator
// reads its options before main, so such a node executes itself again. See journal/node-memory.md.
Status RestartSmallNodeWithoutHugePages(const ClusterConfig& config, const NodeConfig& node) {
  const bool has_budget = node.role == NodeRole::kStorage || node.role == NodeRole::kMetadata;
  if (!has_budget || GetLocalMemoryBudget(config, node) >= kMinHugePageMemoryBudget ||
      std::getenv(kHugePageVariable) != nullptr) {
    return {};
  }
  setenv(kHugePageVariable, "0", /*replace=*/0);
  return ExecuteProgram(MakeServeCommand(config, node));
}

}  // namespace epochfs
