#include "bench/bench.h"

#include "bench/directory_tree.h"
#include "bench/mount_backend.h"
#include "bench/part_exchange.h"
#include "bench/progress.h"
#include "bench/workloads.h"

namespace epochfs::bench {
namespace {

Task<> RunWorkload(RunContext& context) {
  return context.options.bench_case.workload == Workload::kMainJob ? RunMainJob(context)
                                                                   : RunPhasedWorkload(context);
}

Task<Status> RunOtherPart(RunContext& context) {
  CO_RETURN_IF_ERROR(co_await JoinFirstPart(context));
  co_await RunWorkload(context);
  co_return co_await ReportToFirstPart(context);
}

Task<Status> RunAllParts(RunContext& context) {
  CO_RETURN_IF_ERROR(co_await StartOtherParts(context));
  co_await RunWorkload(context);
  co_return co_await CollectOtherParts(context);
}

Task<> RunFirstPart(RunContext& context) {
  DirectoryTree tree(context);
  co_await tree.Create();
  Failures& failures = context.result.failures;
  if (failures.empty()) failures.Check(co_await RunAllParts(context));
  co_await tree.Remove();
}

}  // namespace

Task<Result<BenchResult>> RunBench(SystemRuntime& runtime, const BenchOptions& options) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Backend> backend,
                      CreateMountBackend(runtime, options.mount_points));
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
    co_await RunFirstPart(context);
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
