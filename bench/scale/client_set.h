#pragma once

#include <nlohmann/json.hpp>

#include "bench/backends/backend.h"
#include "bench/results/bench_result.h"
#include "bench/workloads/file_operations.h"
#include "cli/command.h"
#include "client/client.h"
#include "config/cluster_config.h"

namespace epochfs::bench {

using Json = nlohmann::ordered_json;

// Begins the name of each file of `populate`.
inline constexpr std::string_view kPopulateFilePrefix = "sample-";

struct ClientSetOptions {
  std::string config_path;
  std::string directory;
  uint32_t client_count = 100;
  uint32_t thread_count = 4;
};

// The library clients of one scenario, and its results. Jobs may use only constant members.
struct ClientSet {
  using IndexedJob = std::function<Task<Status>(size_t, FileSystem&)>;

  // Runs `job` for each index below `count` at once, on client index + `client_offset`.
  Task<> RunOnEach(size_t count, IndexedJob job, size_t client_offset = 0);
  std::string GetPath(auto name) const { return fmt::format("{}/{}", directory, name); }

  SystemRuntime& runtime;
  Backend& backend;
  const std::string directory;  // Exists; several processes may share it.
  const ClusterAccess admin_access;
  Failures failures;
  Json report;
};

// Starts the clients, runs `scenario` and prints its report. Fails if the scenario had a failure.
Task<Status> RunWithClients(SystemRuntime& runtime, const ClientSetOptions& options,
                            std::function<Task<>(ClientSet&)> scenario);

// Adds a command whose handler runs Scenario(client_set, arguments).Run().
template <typename Scenario, typename Arguments>
Arguments& SetScenarioHandler(Command command) {
  Arguments& arguments = command.SetHandler(+[](SystemRuntime& runtime, const Arguments& parsed) {
    return RunWithClients(runtime, parsed, [&](ClientSet& clients) -> Task<> {
      co_await Scenario(clients, parsed).Run();
    });
  });
  command.AddConfigOption(&arguments.config_path);
  command.AddOption("--directory", &arguments.directory, "Relative to the root").SetRequired();
  command.AddOption("--clients", &arguments.client_count, "Library clients").SetRange(2, 100'000);
  command.AddOption("--threads", &arguments.thread_count, "Their event loops").SetRange(1, 256);
  return arguments;
}

void AddBarrierCommand(Command root);
void AddConsumeCommand(Command root);
void AddFullMarkCommand(Command root);
void AddPopulateCommand(Command root);
void AddWatchCommand(Command root);
void AddWritersCommand(Command root);

}  // namespace epochfs::bench
