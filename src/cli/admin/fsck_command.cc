// `epochfs fsck`
#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/admin/admin_client.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "client/paths.h"
#include "inspection/fsck.h"
#include "inspection/link_repairer.h"
#include "inspection/user_totals.h"
#include "map/map_follower.h"
#include "map/reachability/silence_reporter.h"
#include "map/shard_call.h"
#include "protocol/inspection_methods.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

constexpr Duration kProgressInterval = 2s;
constexpr Duration kCallTimeout = 60s;  // Covers a failover and the eviction of a writer.

struct FsckArguments {
  std::string config_path;
  std::string accepted_path;
  bool should_repair = false;
  bool is_json = false;
};

std::string FormatTotals(const FsckReport& report) {
  return fmt::format("{} inodes, {} entries, {} extents and {} of replicas: {} problems",
                     report.inode_count, report.entry_count, report.extent_count,
                     FormatSize(report.verified_replica_bytes), report.problem_count);
}

Task<> PrintProgress(Runtime& runtime, const FsckReport& report) {
  while (true) {
    co_await runtime.Sleep(kProgressInterval);
    fmt::print(stderr, "Checking; so far {}\n", FormatTotals(report));
  }
}

void PrintReport(const FsckReport& report, uint64_t rollback_count, bool is_json) {
  if (is_json) {
    PrintJson({{"inode_count", report.inode_count},
               {"entry_count", report.entry_count},
               {"extent_count", report.extent_count},
               {"undo_row_count", report.undo_row_count},
               {"retained_segment_count", report.retained_segment_count},
               {"verified_replica_bytes", report.verified_replica_bytes},
               {"changed_inode_count", report.changed_inode_count},
               {"pending_replica_count", report.pending_replica_count},
               {"rollback_count", rollback_count},
               {"problem_count", report.problem_count},
               {"problems", report.problems}});
    return;
  }
  for (const std::string& problem : report.problems) fmt::print("{}\n", problem);
  fmt::print("Checked {}\n", FormatTotals(report));
  if (rollback_count > 0) {
    fmt::print(
        "rollback_count={}: the last metadata changes before each `node accept-loss` or incomplete "
        "`map restore` may be lost, which leaves no trace to check\n",
        rollback_count);
  }
  if (!report.mislinked_inodes.empty()) {
    fmt::print("{} inodes disagree with their names; see `epochfs fsck --repair`\n",
               report.mislinked_inodes.size());
  }
  if (report.pending_replica_count > 0) {
    fmt::print("{} replicas are still being copied; `epochfs status --wait` waits for them\n",
               report.pending_replica_count);
  }
  if (report.changed_inode_count > 0) {
    fmt::print("{} inodes changed during the check and were checked only in part\n",
               report.changed_inode_count);
  }
}

// Fails if `file` refers to a lost record, which no acceptance makes readable.
Task<Status> ReadAllExtents(Client& client, FileHandle file, const std::string& path) {
  constexpr uint64_t kReadSize = 8 * kMiB;
  CO_ASSIGN_OR_RETURN(const auto extents, co_await client.ListExtents(file));
  for (const pb::Extent& extent : extents) {
    for (uint64_t position = 0; position < extent.length(); position += kReadSize) {
      const uint64_t offset = extent.offset() + position;
      const uint64_t length = std::min(kReadSize, extent.length() - position);
      const auto data = co_await client.Read(file, offset, length);
      if (data) continue;
      co_return MakeError(ErrorCode::kIo,
                          "{:?} is still unreadable at offset={} length={}: {}; restore the file, "
                          "or overwrite its lost records",
                          path, offset, length, data.error().message);
    }
  }
  co_return {};
}

Task<Status> AcceptLostWrites(AdminConnection& connection, Client& client,
                              const FsckArguments& arguments) {
  const Credentials root;
  const auto file =
      co_await ResolvePath(client, root, arguments.accepted_path, /*should_follow=*/true);
  if (!file) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "--accept-loss={:?}, relative to the root of the file system: {}",
                        arguments.accepted_path, file.error().message);
  }
  const ShardId shard_id = GetShard(InodeId{file->inode()});
  pb::AcceptLostWritesRequest request;
  request.set_shard(ToInteger(shard_id));
  request.set_inode(file->inode());
  const RpcClient rpc = connection.rpc();
  CO_RETURN_IF_ERROR(co_await CallShard(rpc, client.map_follower(), shard_id, kAcceptLostWrites,
                                        request, {.timeout = kCallTimeout}));
  CO_ASSIGN_OR_RETURN(const OpenedFile opened_file,
                      co_await client.Open(root, InodeId{file->inode()}, O_RDONLY));
  const Status status =
      co_await ReadAllExtents(client, opened_file.handle, arguments.accepted_path);
  CO_RETURN_IF_ERROR(client.Close(opened_file.handle));
  co_return status;
}

struct RepairArguments {
  ClusterInodeSource& source;
  const std::set<InodeId>& inode_ids;
};

Task<Status> RepairNames(AdminConnection& connection, Client& client,
                         const RepairArguments& arguments) {
  const auto print_line = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  const RpcClient rpc = connection.rpc();
  co_return co_await RepairLinks(arguments.source, rpc, client, arguments.inode_ids, print_line);
}

Task<Status> RepairQuotas(const RpcClient& rpc, MapFollower& follower) {
  pb::RecountFilesRequest request;
  request.set_shard(ToInteger(kQuotaAuthorityShard));
  const auto response = co_await CallShard(rpc, follower, kQuotaAuthorityShard, kRecountFiles,
                                           request, {.timeout = kCallTimeout});
  if (!response) {
    co_return MakeError(response.error().code,
                        "the names are repaired, but the file counts of quotas may be wrong: {}",
                        response.error().message);
  }
  for (const auto& correction : response->corrections()) {
    fmt::print(stderr, "Changed used_files of the quota of {:?} by {:+}\n", correction.path(),
               correction.file_count());
  }
  co_return {};
}

Task<Status> RepairUserTotals(const RpcClient& rpc, MapFollower& follower,
                              const std::set<ShardId>& shard_ids) {
  for (const ShardId shard_id : shard_ids) {
    CO_ASSIGN_OR_RETURN(const auto differences,
                        co_await VerifyUserTotals(rpc, follower, shard_id, /*should_repair=*/true));
    for (const std::string& difference : differences)
      fmt::print(stderr, "Corrected: {}\n", difference);
  }
  co_return {};
}

Task<Status> RunFsck(AdminConnection& connection, const FsckArguments& arguments) {
  if (!arguments.accepted_path.empty())
    co_return co_await RunWithClient<FsckArguments, AcceptLostWrites>(connection, arguments);
  const RpcClient rpc = connection.rpc();
  CO_ASSIGN_OR_RETURN(const pb::MapUpdate first_map, co_await connection.Call(kWatchMap));
  MapFollower follower(rpc, {.source_addresses = connection.map_service().addresses()});
  follower.Apply(first_map);
  SilenceReporter silence_reporter(rpc, follower);
  ClusterInodeSource source(rpc, follower);
  FsckReport report;
  TaskScope progress;
  progress.Spawn(PrintProgress(rpc.runtime(), report));
  CO_RETURN_IF_ERROR(co_await CheckFileSystem(source, rpc, follower, report));
  if (arguments.should_repair &&
      (!report.mislinked_inodes.empty() || !report.miscounted_shards.empty())) {
    const RepairArguments repair{source, report.mislinked_inodes};
    if (!repair.inode_ids.empty()) {
      CO_RETURN_IF_ERROR(
          (co_await RunWithClient<RepairArguments, RepairNames>(connection, repair)));
    }
    CO_RETURN_IF_ERROR(co_await RepairUserTotals(rpc, follower, report.miscounted_shards));
    report = {};
    CO_RETURN_IF_ERROR(co_await CheckFileSystem(source, rpc, follower, report));
  }
  PrintReport(report, follower.map().rollback_count(), arguments.is_json);
  if (arguments.should_repair && follower.map().rollback_count() > 0)
    CO_RETURN_IF_ERROR(co_await RepairQuotas(rpc, follower));
  if (report.problem_count == 0) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "found {} problems; the first: {}", report.problem_count,
                      report.problems.front());
}

}  // namespace

void AddFsckCommand(Command root) {
  Command fsck = root.AddCommand(
      "fsck", "Check the namespace, link counts, extents, replicas and checksums", "epochfs fsck");
  FsckArguments& arguments = SetAdminHandler(fsck, RunFsck);
  fsck.AddJsonFlag(&arguments.is_json);
  fsck.AddFlag("--repair", &arguments.should_repair,
               "Remove names without inodes, link inodes without names into /lost+found, correct "
               "link counts, parents, the file counts of quotas and the usage by user, and check "
               "again");
  fsck.AddOption("--accept-loss", &arguments.accepted_path,
                 "Instead of checking, make this file readable although it may lack writes");
}

}  // namespace epochfs
