// Clients that hold write grants while some of them are evicted.
#include <algorithm>

#include "bench/results/report.h"
#include "bench/run_context.h"
#include "client_set.h"
#include "map/map_follower.h"
#include "map/map_service_client.h"

namespace epochfs::bench {
namespace {

constexpr size_t kAppendSize = 512;
constexpr Duration kRoundInterval = 1s;

struct WritersArguments : ClientSetOptions {
  double seconds = 30;
  uint32_t eviction_count = 0;
  double eviction_delay_seconds = 5;
  double eviction_interval_seconds = 0;
};

class WritersScenario {
 public:
  WritersScenario(ClientSet& clients, const WritersArguments& arguments)
      : clients_(clients),
        arguments_(arguments),
        writers_(arguments.client_count),
        pool_(clients.runtime, clients.admin_access.keyring),
        administrator_(pool_, clients.admin_access.map_addresses) {}

  Task<> Run() {
    const TimePoint open_time = Clock::now();
    co_await clients_.RunOnEach(writers_.size(), std::bind_front(&WritersScenario::Open, this));
    start_time_ = Clock::now();
    clients_.report["first_write_seconds"] = ToSeconds(start_time_ - open_time);
    TaskScope tasks;
    for (size_t index = 0; index < writers_.size() && clients_.failures.empty(); ++index) {
      tasks.Spawn(RunWriter(index));
      if (index < arguments_.eviction_count) tasks.Spawn(Evict(index));
    }
    co_await tasks.Join();
    co_await clients_.RunOnEach(writers_.size(), std::bind_front(&WritersScenario::Close, this));
    co_await clients_.RunOnEach(writers_.size(), std::bind_front(&WritersScenario::Verify, this),
                                /*client_offset=*/1);
    clients_.report.update({{"eviction_count", eviction_latency_.CountSamples()},
                            {"eviction", DescribeLatency(eviction_latency_)},
                            {"rejoin", DescribeLatency(rejoin_latency_)},
                            {"propagation", DescribeLatency(MeasurePropagation())},
                            {"round", DescribeLatency(round_latency_)}});
  }

 private:
  struct EpochTime {
    Epoch epoch;
    TimePoint time;
  };
  struct Writer {
    InstanceId instance_id{};
    std::string path;
    std::unique_ptr<File> file;
    uint64_t acknowledged_size = 0;
    MapFollower::Subscription subscription;
    std::vector<EpochTime> adopted_epochs;
    std::optional<TimePoint> eviction_time;  // Only the coordinator uses it.
  };

  Task<Status> Open(size_t index, FileSystem& file_system) {
    Writer& writer = writers_[index];
    Client& client = *file_system.GetLibraryClient();
    writer.instance_id = client.instance_id();
    writer.path = clients_.GetPath(ToInteger(writer.instance_id));
    writer.subscription = client.map_follower().Subscribe([&](const MapChange&) {
      writer.adopted_epochs.push_back({client.map_follower().epoch(), Clock::now()});
    });
    CO_ASSIGN_OR_RETURN(writer.file, co_await file_system.CreateFile(writer.path));
    co_return co_await RunRound(index, file_system);
  }

  // One append under the write grant, and two mutations that need the directory's shard.
  Task<Status> RunRound(size_t index, FileSystem& file_system) {
    Writer& writer = writers_[index];
    const uint64_t offset = writer.acknowledged_size;
    CO_RETURN_IF_ERROR(
        co_await writer.file->Write(offset, GenerateContent(index, offset, kAppendSize)));
    writer.acknowledged_size += kAppendSize;
    CO_RETURN_IF_ERROR(co_await file_system.Rename(writer.path, writer.path + ".tmp"));
    co_return co_await file_system.Rename(writer.path + ".tmp", writer.path);
  }

  // Ends at the first error, which only an evicted client may get.
  Task<> RunWriter(size_t index) {
    const TimePoint end_time = start_time_ + FromSeconds(arguments_.seconds);
    co_await clients_.runtime.Sleep(kRoundInterval * index / writers_.size());
    while (Clock::now() < end_time) {
      const TimePoint round_time = Clock::now();
      const Status status = co_await clients_.backend.RunJob(
          index, std::bind_front(&WritersScenario::RunRound, this, index));
      if (const auto eviction_time = writers_[index].eviction_time) {
        if (HasErrorCode(status, ErrorCode::kIo)) co_return co_await Rejoin(index, *eviction_time);
      } else {
        round_latency_.Record(Clock::now() - round_time);
      }
      if (HasErrorCode(status, ErrorCode::kNoSpace)) continue;
      if (!clients_.failures.Check(status)) co_return;
      co_await clients_.runtime.Sleep(kRoundInterval);
    }
  }

  Task<> Evict(size_t index) {
    co_await clients_.runtime.Sleep(FromSeconds(arguments_.eviction_delay_seconds +
                                                arguments_.eviction_interval_seconds * index));
    const TimePoint request_time = Clock::now();
    writers_[index].eviction_time = request_time;
    const Result<Epoch> epoch = co_await administrator_.Blocklist({writers_[index].instance_id});
    if (!epoch) {
      clients_.failures.Check(std::unexpected(epoch.error()));
      co_return;
    }
    eviction_latency_.Record(Clock::now() - request_time);
    if (evictions_.empty() || evictions_.back().epoch != *epoch) {
      evictions_.push_back({*epoch, request_time});
    }
  }

  // Waits until the client's new instance can write the old instance's directory.
  Task<> Rejoin(size_t index, TimePoint eviction_time) {
    const std::string path = writers_[index].path + ".rejoined";
    const auto create_file = [&](size_t, FileSystem& file_system) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await WriteFile(file_system, path, {}, kAppendSize, false));
      co_return co_await file_system.RemoveFile(path);
    };
    co_await clients_.RunOnEach(1, create_file, index);
    rejoin_latency_.Record(Clock::now() - eviction_time);
  }

  Task<Status> Close(size_t index, FileSystem& file_system) {
    Writer& writer = writers_[index];
    writer.file.reset();
    writer.subscription.reset();
    const bool is_evicted = file_system.GetLibraryClient()->instance_id() != writer.instance_id;
    if (is_evicted == (index < arguments_.eviction_count)) co_return {};
    co_return MakeError(ErrorCode::kCorrupt, "instance_id={} has is_evicted={}, expected {}",
                        writer.instance_id, is_evicted, !is_evicted);
  }

  // An eviction may have interrupted a round, whose append and renames are each whole or absent.
  Task<Status> Verify(size_t index, FileSystem& file_system) {
    const Writer& writer = writers_[index];
    const bool is_evicted = index < arguments_.eviction_count;
    std::string path = writer.path;
    if (is_evicted && !co_await file_system.GetSize(path)) path += ".tmp";
    CO_ASSIGN_OR_RETURN(const uint64_t size, RequireExistence(co_await file_system.GetSize(path)));
    const bool has_extra_append = is_evicted && size > writer.acknowledged_size;
    const uint64_t expected_size = writer.acknowledged_size + (has_extra_append ? kAppendSize : 0);
    CO_RETURN_IF_ERROR(co_await VerifyFile(file_system, path, {expected_size, index}));
    co_return co_await file_system.RemoveFile(path);
  }

  // From each eviction request, so with its commit, until each other client has that epoch.
  Histogram MeasurePropagation() const {
    Histogram delays;
    for (size_t index = arguments_.eviction_count; index < writers_.size(); ++index) {
      const std::vector<EpochTime>& adopted_epochs = writers_[index].adopted_epochs;
      for (const auto& [epoch, request_time] : evictions_) {
        const auto adopted = std::ranges::lower_bound(adopted_epochs, epoch, {}, &EpochTime::epoch);
        const TimePoint time = adopted == adopted_epochs.end() ? Clock::now() : adopted->time;
        delays.Record(time - request_time);
      }
    }
    return delays;
  }

  ClientSet& clients_;
  const WritersArguments& arguments_;
  std::vector<Writer> writers_;
  ConnectionPool pool_;
  MapServiceClient administrator_;
  TimePoint start_time_;
  std::vector<EpochTime> evictions_;
  Histogram eviction_latency_;
  Histogram rejoin_latency_;
  Histogram round_latency_;
};

}  // namespace

void AddWritersCommand(Command root) {
  Command command = root.AddCommand("writers", "Evict some of many clients that hold write grants",
                                    "scale_benchmark writers --directory d --evictions 20");
  WritersArguments& arguments = SetScenarioHandler<WritersScenario, WritersArguments>(command);
  command.AddOption("--seconds", &arguments.seconds, "Must outlast the last eviction");
  command.AddOption("--evictions", &arguments.eviction_count, "Clients to evict");
  command.AddOption("--delay", &arguments.eviction_delay_seconds, "Seconds to the first eviction");
  command.AddOption("--interval", &arguments.eviction_interval_seconds, "Seconds between them");
}

}  // namespace epochfs::bench
