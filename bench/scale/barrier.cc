// The latency of one client's other files while many of its grants wait for a withheld map.
#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "bench/results/report.h"
#include "client_set.h"
#include "map/map_follower.h"
#include "map/map_service_client.h"
#include "runtime/for_each.h"

namespace epochfs::bench {
namespace {

constexpr FilePlan kFilePlan{.size = 100};
constexpr size_t kConcurrency = 256;
constexpr Duration kSettlingTime = 3s;

struct BarrierArguments : ClientSetOptions {
  uint32_t grant_count = 10'000;
  uint32_t probe_count = 1000;
  uint32_t round_count = 3;
};

// Client 0 holds the grants, and client 1 writes their files at a newer epoch.
class BarrierScenario {
 public:
  BarrierScenario(ClientSet& clients, const BarrierArguments& arguments)
      : clients_(clients), arguments_(arguments) {}

  Task<> Run() {
    for (uint32_t round = 0; round < arguments_.round_count && clients_.failures.empty(); ++round) {
      co_await RunStep(0, &BarrierScenario::SuspendMap);
      co_await RunStep(1, &BarrierScenario::WriteAtNewEpoch);
      co_await RunStep(0, &BarrierScenario::MeasureRound);
    }
    clients_.report["rounds"] = rounds_;
  }

 private:
  Task<> RunStep(size_t client_index, Task<Status> (BarrierScenario::*step)(FileSystem&)) {
    clients_.failures.Check(
        co_await clients_.backend.RunJob(client_index, std::bind_front(step, this)));
  }

  Task<Status> ForEachFile(size_t concurrency, std::function<Task<Status>(std::string)> function) {
    auto indexes = std::views::iota(0U, arguments_.grant_count);
    co_return co_await ForEachConcurrently(
        indexes, concurrency, [&](uint32_t index) { return function(clients_.GetPath(index)); });
  }

  Task<Status> SuspendMap(FileSystem& file_system) {
    CO_RETURN_IF_ERROR(IgnoreErrorCode(
        co_await file_system.MakeDirectory(clients_.GetPath("other")), ErrorCode::kAlreadyExists));
    file_system.GetLibraryClient()->map_follower().SetSuspended(true);
    co_return {};
  }

  Task<Status> WriteAtNewEpoch(FileSystem& file_system) {
    MapFollower& follower = file_system.GetLibraryClient()->map_follower();
    ConnectionPool pool(follower.runtime(), clients_.admin_access.keyring);
    MapServiceClient instance(pool, clients_.admin_access.map_addresses);
    MapServiceClient administrator(pool, clients_.admin_access.map_addresses);
    CO_RETURN_IF_ERROR(co_await instance.RegisterInstance());
    CO_ASSIGN_OR_RETURN(const Epoch epoch,
                        co_await administrator.Blocklist({instance.identity().instance_id}));
    co_await follower.WaitForEpoch(epoch);
    co_return co_await ForEachFile(kConcurrency, [&](std::string path) -> Task<Status> {
      co_return co_await WriteFile(file_system, path, kFilePlan, kFilePlan.size, false);
    });
  }

  Task<Status> MeasureRound(FileSystem& file_system) {
    MapFollower& follower = file_system.GetLibraryClient()->map_follower();
    const absl::Cleanup resume = [&] { follower.SetSuspended(false); };
    CO_ASSIGN_OR_RETURN(const Histogram before, co_await ProbeOtherFiles(file_system));

    uint32_t held_count = arguments_.grant_count;
    Status read_status;
    TaskScope reads;
    reads.Spawn([&]() -> Task<> {
      read_status = co_await ForEachFile(held_count, [&](std::string path) -> Task<Status> {
        const absl::Cleanup count_completion = [&] { --held_count; };
        co_return co_await VerifyFile(file_system, path, kFilePlan);
      });
    });
    CO_ASSIGN_OR_RETURN(const Histogram during, co_await ProbeOtherFiles(file_system));
    if (held_count != arguments_.grant_count) {
      co_return MakeError(ErrorCode::kCorrupt, "held_count={} without the map, expected {}",
                          held_count, arguments_.grant_count);
    }

    const TimePoint resume_time = Clock::now();
    follower.SetSuspended(false);
    co_await reads.Join();
    CO_RETURN_IF_ERROR(read_status);
    rounds_.push_back({{"without_held_grants", DescribeLatency(before)},
                       {"with_held_grants", DescribeLatency(during)},
                       {"completion_seconds", ToSeconds(Clock::now() - resume_time)}});
    co_return co_await ForEachFile(kConcurrency, [&](std::string path) -> Task<Status> {
      co_return co_await file_system.RemoveFile(path);
    });
  }

  // Returns the latencies from create to close.
  Task<Result<Histogram>> ProbeOtherFiles(FileSystem& file_system) {
    co_await file_system.GetLibraryClient()->map_follower().runtime().Sleep(kSettlingTime);
    const std::string path = clients_.GetPath("other/probe");
    Histogram latencies;
    for (uint32_t index = 0; index < arguments_.probe_count; ++index) {
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await WriteFile(file_system, path, kFilePlan, kFilePlan.size, false));
      latencies.Record(Clock::now() - start_time);
      CO_RETURN_IF_ERROR(co_await file_system.RemoveFile(path));
    }
    co_return latencies;
  }

  ClientSet& clients_;
  const BarrierArguments& arguments_;
  Json rounds_;
};

}  // namespace

void AddBarrierCommand(Command root) {
  Command command = root.AddCommand("barrier", "Hold many grants of one client at their barrier",
                                    "scale_benchmark barrier --directory d --grants 10000");
  BarrierArguments& arguments = SetScenarioHandler<BarrierScenario, BarrierArguments>(command);
  command.AddOption("--grants", &arguments.grant_count, "Files whose reads are held");
  command.AddOption("--probes", &arguments.probe_count, "Other files of each measurement");
  command.AddOption("--rounds", &arguments.round_count, "Pairs of measurements");
}

}  // namespace epochfs::bench
