#include "client_set.h"

#include <fmt/ranges.h>

#include "bench/backends/library_backend.h"
#include "cli/output.h"

namespace epochfs::bench {

Task<> ClientSet::RunOnEach(size_t count, IndexedJob job, size_t client_offset) {
  const auto run_job = [&](size_t index) -> Task<> {
    failures.Check(co_await backend.RunJob(
        index + client_offset, [&](FileSystem& file_system) { return job(index, file_system); }));
  };
  TaskScope jobs;
  for (size_t index = 0; index < count; ++index) jobs.Spawn(run_job(index));
  co_await jobs.Join();
}

Task<Status> RunWithClients(SystemRuntime& runtime, const ClientSetOptions& options,
                            std::function<Task<>(ClientSet&)> scenario) {
  CO_ASSIGN_OR_RETURN(const auto access, LoadClusterAccess(options.config_path, Role::kClient));
  CO_ASSIGN_OR_RETURN(const auto admin, LoadClusterAccess(options.config_path, Role::kAdmin));
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<Backend> backend,
      co_await StartLibraryBackend(runtime, access, options.client_count, options.thread_count));
  ClientSet clients{.runtime = runtime,
                    .backend = *backend,
                    .directory = options.directory,
                    .admin_access = admin,
                    .report = {{"client_count", options.client_count},
                               {"connect_seconds", ToSeconds(Clock::now() - start_time)}}};
  co_await clients.RunOnEach(1, [&](size_t, FileSystem& file_system) -> Task<Status> {
    co_return IgnoreErrorCode(co_await file_system.MakeDirectory(options.directory),
                              ErrorCode::kAlreadyExists);
  });
  if (clients.failures.empty()) co_await scenario(clients);
  co_await backend->Shutdown();

  clients.report["error_count"] = clients.failures.error_count;
  clients.report["verify_failure_count"] = clients.failures.verify_failure_count;
  PrintJson(clients.report);
  if (clients.failures.empty()) co_return {};
  co_return MakeError(ErrorCode::kIo, "{}", fmt::join(clients.failures.messages, "\n"));
}

}  // namespace epochfs::bench
