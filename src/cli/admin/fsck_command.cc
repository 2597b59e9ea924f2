// `epochfs fsck`
#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/admin/admin_connection.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "inspection/fsck.h"
#include "map/map_follower.h"

namespace epochfs {
namespace {

constexpr Duration kProgressInterval = 2s;

struct FsckArguments {
  std::string config_path;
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
  if (report.pending_replica_count > 0) {
    fmt::print("{} replicas are still being copied; `epochfs status --wait` waits for them\n",
               report.pending_replica_count);
  }
  if (report.changed_inode_count > 0) {
    fmt::print("{} inodes changed during the check and were checked only in part\n",
               report.changed_inode_count);
  }
}

Task<Status> RunFsck(AdminConnection& connection, const FsckArguments& arguments) {
  const RpcClient rpc = connection.rpc();
  CO_ASSIGN_OR_RETURN(const pb::MapUpdate first_map, co_await connection.Call(kWatchMap));
  MapFollower follower(rpc, {.source_addresses = connection.map_service().addresses()});
  follower.Apply(first_map);
  ClusterInodeSource source(rpc, follower);
  FsckReport report;
  TaskScope progress;
  progress.Spawn(PrintProgress(rpc.runtime(), report));
  CO_RETURN_IF_ERROR(co_await CheckFileSystem(source, rpc, follower.map(), report));
  PrintReport(report, follower.map().rollback_count(), arguments.is_json);
  if (report.problem_count == 0) co_return {};
  co_return MakeError(ErrorCode::kCorrupt, "found {} problems; the first: {}", report.problem_count,
                      report.problems.front());
}

}  // namespace

void AddFsckCommand(Command root) {
  Command fsck = root.AddCommand(
      "fsck", "Check the namespace, link counts, extents, replicas and checksums", "epochfs fsck");
  fsck.AddJsonFlag(&SetAdminHandler(fsck, RunFsck).is_json);
}

}  // namespace epochfs
