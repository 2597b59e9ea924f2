#include "bench/bench.h"

#include <deque>

#include "bench/backends/library_backend.h"
#include "bench/backends/mount_backend.h"
#include "bench/backends/posix_file_system.h"
#include "bench/consumers/checking_consumer.h"
#include "bench/epoch_churn.h"
#include "bench/part_exchange.h"
#include "bench/results/progress.h"
#include "bench/workloads/directory_tree.h"
#include "bench/workloads/workloads.h"

namespace epochfs::bench {
namespace {

// The roles that a run needs. It reads no other key file.
struct ClusterRoles {
  std::optional<ClusterAccess> client;
  std::optional<ClusterAccess> consumer;
  std::optional<ClusterAccess> admin;
};

Result<ClusterRoles> LoadClusterRoles(const BenchOptions& options) {
  bool is_epochfs = true;
  for (const std::string& mount_point : options.mount_points) {
    ASSIGN_OR_RETURN(const std::string type, GetFileSystemType(mount_point));
    is_epochfs &= type == "fuse.epochfs";
  }
  if (!is_epochfs && options.epochs_per_minute > 0) {
    return MakeError(ErrorCode::kInvalidArgument, "--epochs-per-minute requires EpochFS mounts");
  }
  const auto load_access = [&](Role role) -> Result<ClusterAccess> {
    if (!options.config_path.empty()) return LoadClusterAccess(options.config_path, role);
    return MakeError(ErrorCode::kInvalidArgument,
                     "on EpochFS, --config is required unless {} is set",
                     kConfigEnvironmentVariable);
  };
  ClusterRoles roles;
  if (options.mount_points.empty()) {
    ASSIGN_OR_RETURN(roles.client, load_access(Role::kClient));
  }
  if (!is_epochfs || options.part_index != 0) return roles;
  if (options.bench_case.workload == Workload::kMainJob && options.consumer_count > 0) {
    ASSIGN_OR_RETURN(roles.consumer, load_access(Role::kConsumer));
  }
  if (options.epochs_per_minute > 0) {
    ASSIGN_OR_RETURN(roles.admin, load_access(Role::kAdmin));
  }
  return roles;
}

Task<Result<std::unique_ptr<Backend>>> StartBackend(SystemRuntime& runtime,
                                                    const BenchOptions& options,
                                                    const ClusterRoles& roles) {
  if (!roles.client)
    co_return CreateMountBackend(runtime, options.mount_points, options.open_mount);
  co_return co_await StartLibraryBackend(runtime, *roles.client, options.client_count,
                                         options.thread_count, options.has_private_connections);
}

Task<> RunWorkload(RunContext& context) {
  return context.options.bench_case.workload == Workload::kMainJob ? RunMainJob(context)
                                                                   : RunPhasedWorkload(context);
}

Task<Status> RunOtherPart(RunContext& context) {
  CO_RETURN_IF_ERROR(co_await JoinFirstPart(context));
  co_await RunWorkload(context);
  co_return co_await ReportToFirstPart(context);
}

Task<Status> RunAllParts(RunContext& context, const ClusterRoles& roles, BenchResult& result) {
  CO_RETURN_IF_ERROR(co_await StartOtherParts(context));
  std::optional<EpochChurn> churn;
  if (roles.admin) churn.emplace(context.runtime, *roles.admin, context.options);
  co_await RunWorkload(context);
  if (churn) result.epochs_per_minute = churn->GetEpochsPerMinute();
  co_return co_await CollectOtherParts(context);
}

Task<> RunFirstPart(RunContext& context, const ClusterRoles& roles, BenchResult& result) {
  Failures& failures = context.result.failures;
  DirectoryTree tree(context);
  co_await tree.Create();
  const TaskPlanner planner(context.seed, context.options.GetSharedDirectoryProbability());
  std::deque<CheckingConsumer> consumers;
  while (roles.consumer && failures.empty() && consumers.size() < context.options.consumer_count) {
    consumers.emplace_back(
        context.runtime, fmt::format("bench-{:016x}-{}", context.seed, consumers.size()), planner);
    failures.Check(co_await consumers.back().Start(*roles.consumer));
  }

  if (failures.empty()) failures.Check(co_await RunAllParts(context, roles, result));

  context.StartStep("finished consumers");
  for (CheckingConsumer& consumer : consumers) {
    result.consumers.push_back(co_await consumer.Finish(context.result.task_histories));
    ++context.step_item_count;
  }
  if (failures.abandoned_task_count == 0) co_await tree.Remove();
}

}  // namespace

Task<Result<BenchResult>> RunBench(SystemRuntime& runtime, const BenchOptions& options) {
  CO_ASSIGN_OR_RETURN(const ClusterRoles roles, LoadClusterRoles(options));
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Backend> backend,
                      co_await StartBackend(runtime, options, roles));
  RunContext context{.runtime = runtime,
                     .backend = *backend,
                     .options = options,
                     .seed = runtime.GetRandom(UINT64_MAX),
                     .result = {.client_count = backend->client_count()}};
  TaskScope monitors;
  monitors.Spawn(ReportProgress(context));
  monitors.Spawn(HandleTerminationSignals(context));

  BenchResult result;
  if (options.part_index == 0) {
    co_await RunFirstPart(context, roles, result);
  } else {
    context.result.failures.Check(co_await RunOtherPart(context));
  }
  if (context.is_stop_requested) {
    context.result.failures.Check(MakeError(ErrorCode::kInterrupted, "interrupted by a signal"));
  }
  co_await backend->Shutdown();
  result.total = std::move(context.result);
  co_return result;
}

}  // namespace epochfs::bench
