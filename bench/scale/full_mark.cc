// Writers that fill the data pool, each with one write in flight until it gets ENOSPC.
#include <atomic>

#include "bench/results/report.h"
#include "bench/run_context.h"
#include "client_set.h"
#include "map/map_follower.h"

namespace epochfs::bench {
namespace {

constexpr size_t kWriteSize = 8 * kKiB;

struct FullMarkArguments : ClientSetOptions {
  uint32_t files_per_client = 8;
  double start_unix_time = 0;
  double seconds = 30;
};

class FullMarkScenario {
 public:
  FullMarkScenario(ClientSet& clients, const FullMarkArguments& arguments)
      : clients_(clients),
        arguments_(arguments),
        writers_(size_t{arguments.client_count} * arguments.files_per_client) {}

  Task<> Run() {
    co_await clients_.RunOnEach(writers_.size(), std::bind_front(&FullMarkScenario::Open, this));
    const Duration wall_time(clients_.runtime.GetWallTimeNs());
    co_await clients_.runtime.Sleep(FromSeconds(arguments_.start_unix_time) - wall_time);
    end_time_ = Clock::now() + FromSeconds(arguments_.seconds);

    TaskScope reader;
    reader.Spawn(ReadUntilEnd());
    co_await clients_.RunOnEach(writers_.size(), std::bind_front(&FullMarkScenario::Fill, this));
    co_await clients_.RunOnEach(writers_.size(), std::bind_front(&FullMarkScenario::Verify, this),
                                /*client_offset=*/1);
    co_await reader.Join();  // Keeps the pool full until every process has had its outcomes.
    co_await clients_.RunOnEach(writers_.size(), [&](size_t index, FileSystem& file_system) {
      return file_system.RemoveFile(writers_[index].path);
    });
    ReportOutcomes();
  }

 private:
  struct Writer {
    std::string path;
    std::unique_ptr<File> file;
    MapFollower::Subscription subscription;
    uint64_t acknowledged_size = 0;
    Duration max_latency{};
    // Of the write that was in flight when this process first saw the flag.
    std::optional<Duration> outcome_delay;
    bool is_outcome_success = false;
  };

  static bool IsPoolFull(const Client& client) {
    return client.map_follower().map().pool(PoolId::kData).is_full();
  }

  Task<Status> Open(size_t index, FileSystem& file_system) {
    Writer& writer = writers_[index];
    const Client& client = *file_system.GetLibraryClient();
    const std::string directory = clients_.GetPath(ToInteger(client.instance_id()));
    CO_RETURN_IF_ERROR(
        IgnoreErrorCode(co_await file_system.MakeDirectory(directory), ErrorCode::kAlreadyExists));
    writer.path = fmt::format("{}/{}", directory, index);
    writer.subscription = client.map_follower().Subscribe([this, &client](const MapChange&) {
      TimePoint unset_time = TimePoint::max();
      if (IsPoolFull(client)) flag_time_.compare_exchange_strong(unset_time, Clock::now());
    });
    CO_ASSIGN_OR_RETURN(writer.file, co_await file_system.CreateFile(writer.path));
    co_return {};
  }

  Task<Status> Fill(size_t index, FileSystem& /*file_system*/) {
    Writer& writer = writers_[index];
    const MapFollower::Subscription subscription = std::move(writer.subscription);
    const std::unique_ptr<File> file = std::move(writer.file);
    while (file && Clock::now() < end_time_) {
      const uint64_t offset = writer.acknowledged_size;
      const TimePoint start_time = Clock::now();
      const Status status =
          co_await file->Write(offset, GenerateContent(index, offset, kWriteSize));
      const TimePoint now = Clock::now();
      writer.max_latency = std::max(writer.max_latency, now - start_time);
      if (const TimePoint flag_time = flag_time_; start_time <= flag_time && flag_time <= now) {
        writer.outcome_delay = now - flag_time;
        writer.is_outcome_success = status.has_value();
      }
      if (!status) co_return IgnoreErrorCode(status, ErrorCode::kNoSpace);
      writer.acknowledged_size += kWriteSize;
    }
    co_return MakeError(ErrorCode::kTimeout, "{}: no ENOSPC within seconds={}", writer.path,
                        arguments_.seconds);
  }

  Task<Status> Verify(size_t index, FileSystem& file_system) {
    const Writer& writer = writers_[index];
    CO_RETURN_IF_ERROR(
        co_await VerifyFile(file_system, writer.path, {writer.acknowledged_size, index}));
    if (IsPoolFull(*file_system.GetLibraryClient())) ++verified_while_full_count_;
    co_return {};
  }

  // Each read is by another client than the previous one, so that it reaches the servers.
  Task<> ReadUntilEnd() {
    const FilePlan plan{.size = kWriteSize};
    const std::string path = writers_.front().path + ".reference";
    co_await clients_.RunOnEach(1, [&](size_t, FileSystem& file_system) {
      return WriteFile(file_system, path, plan, kWriteSize, false);
    });
    const auto verify_file = [&](size_t, FileSystem& file_system) {
      return VerifyFile(file_system, path, plan);
    };
    for (size_t client_index = 1; Clock::now() < end_time_; ++client_index) {
      const TimePoint start_time = Clock::now();
      co_await clients_.RunOnEach(1, verify_file, client_index);
      read_latency_.Record(Clock::now() - start_time);
      co_await clients_.runtime.Sleep(100ms);
    }
  }

  void ReportOutcomes() {
    Histogram outcome_delays;
    Histogram max_latencies;
    uint64_t success_count = 0;
    uint64_t written_bytes = 0;
    for (const Writer& writer : writers_) {
      if (writer.outcome_delay) outcome_delays.Record(*writer.outcome_delay);
      max_latencies.Record(writer.max_latency);
      success_count += writer.is_outcome_success ? 1 : 0;
      written_bytes += writer.acknowledged_size;
    }
    clients_.report.update({{"in_flight_count", outcome_delays.CountSamples()},
                            {"in_flight_success_count", success_count},
                            {"written_bytes", written_bytes},
                            {"verified_while_full_count", verified_while_full_count_.load()},
                            {"outcome", DescribeLatency(outcome_delays)},
                            {"longest_write", DescribeLatency(max_latencies)},
                            {"read", DescribeLatency(read_latency_)}});
  }

  ClientSet& clients_;
  const FullMarkArguments& arguments_;
  std::vector<Writer> writers_;
  TimePoint end_time_;
  std::atomic<TimePoint> flag_time_ = TimePoint::max();
  std::atomic<uint64_t> verified_while_full_count_ = 0;
  Histogram read_latency_;
};

}  // namespace

void AddFullMarkCommand(Command root) {
  Command command = root.AddCommand("full-mark", "Write until the data pool's quota is reached",
                                    "scale_benchmark full-mark --directory d --clients 4000");
  FullMarkArguments& arguments = SetScenarioHandler<FullMarkScenario, FullMarkArguments>(command);
  command.AddOption("--files", &arguments.files_per_client, "Of each client").SetRange(1, 10'000);
  command.AddOption("--start-time", &arguments.start_unix_time, "Seconds since 1970");
  command.AddOption("--seconds", &arguments.seconds, "From the start until the deletion");
}

}  // namespace epochfs::bench
