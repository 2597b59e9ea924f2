// Creates many files, to grow shards, storage nodes or the feed's backlog.
#include <sys/stat.h>

#include <ranges>

#include "bench/results/report.h"
#include "bench/run_context.h"
#include "client/paths.h"
#include "client_set.h"
#include "map/map_follower.h"
#include "runtime/for_each.h"

namespace epochfs::bench {
namespace {

constexpr uint64_t kFilesPerDirectory = 1000;
constexpr size_t kConcurrencyPerDirectory = 32;
constexpr size_t kLookupWorkersPerClient = 4;
constexpr Duration kProgressInterval = 10s;

struct PopulateArguments : ClientSetOptions {
  uint64_t file_count = 1'000'000;
  uint64_t size_bytes = 0;
  double seconds = 1e7;
  double lookup_seconds = 10;
  bool should_remove = false;
  double files_per_s = 0;  // 0 is unlimited.
};

class PopulateScenario {
 public:
  PopulateScenario(ClientSet& clients, const PopulateArguments& arguments)
      : clients_(clients), arguments_(arguments) {}

  Task<> Run() {
    TaskScope progress;
    progress.Spawn(PrintProgress());
    co_await clients_.RunOnEach(arguments_.client_count,
                                std::bind_front(&PopulateScenario::FillDirectories, this));
    progress.Cancel();
    const double seconds = ToSeconds(Clock::now() - start_time_);
    clients_.report.update({{"file_count", created_count_.load()},
                            {"files_per_s", static_cast<double>(created_count_) / seconds}});
    if (arguments_.should_remove || created_count_ == 0 || !clients_.failures.empty()) co_return;

    std::vector<Histogram> latencies(arguments_.client_count * kLookupWorkersPerClient);
    co_await clients_.RunOnEach(latencies.size(), [&](size_t index, FileSystem& file_system) {
      return VerifyRandomFiles(file_system, index, latencies[index]);
    });
    Histogram total;
    for (const Histogram& histogram : latencies) total.Merge(histogram);
    clients_.report.update({{"random_reads_per_s",
                             static_cast<double>(total.CountSamples()) / arguments_.lookup_seconds},
                            {"random_read", DescribeLatency(total)}});
  }

 private:
  static std::string GetFileName(uint64_t number) {
    return fmt::format("{}{:016x}.bam", kPopulateFilePrefix, GetRandomWord(0, number));
  }

  TimePoint GetDueTime(uint64_t file_index) const {
    if (arguments_.files_per_s == 0) return start_time_;
    return start_time_ + FromSeconds(static_cast<double>(file_index) / arguments_.files_per_s);
  }

  Task<Status> FillDirectories(size_t /*client_index*/, FileSystem& file_system) {
    while (Clock::now() < end_time_ && GetDueTime(scheduled_count_) < end_time_) {
      const uint64_t first_number = next_number_.fetch_add(kFilesPerDirectory);
      if (first_number >= arguments_.file_count) break;
      const std::string directory = clients_.GetPath(first_number / kFilesPerDirectory);
      CO_RETURN_IF_ERROR(co_await file_system.MakeDirectory(directory));
      auto numbers = std::views::iota(
          first_number, std::min(first_number + kFilesPerDirectory, arguments_.file_count));
      CO_RETURN_IF_ERROR(
          co_await ForEachConcurrently(numbers, kConcurrencyPerDirectory, [&](uint64_t number) {
            return CreateFile(file_system, directory + "/" + GetFileName(number), number);
          }));
    }
    co_return {};
  }

  Task<Status> CreateFile(FileSystem& file_system, std::string path, uint64_t number) {
    if (const TimePoint due_time = GetDueTime(scheduled_count_++); due_time > Clock::now()) {
      if (due_time >= end_time_) co_return {};
      Runtime& runtime = file_system.GetLibraryClient()->map_follower().runtime();
      co_await runtime.Sleep(due_time - Clock::now());
    }
    if (const uint64_t size = arguments_.size_bytes; size > 0) {
      CO_RETURN_IF_ERROR(co_await WriteFile(file_system, path, {size, number}, size, false));
    } else {  // One request, without a write grant.
      Client& client = *file_system.GetLibraryClient();
      const Credentials root;
      CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client, root, path));
      CO_RETURN_IF_ERROR(co_await client.MakeNode(root, entry.parent, entry.name, S_IFREG | 0644));
    }
    if (arguments_.should_remove) {
      CO_RETURN_IF_ERROR(co_await file_system.Rename(path, path + ".done"));
      CO_RETURN_IF_ERROR(co_await file_system.RemoveFile(path + ".done"));
    }
    ++created_count_;
    co_return {};
  }

  Task<Status> VerifyRandomFiles(FileSystem& file_system, uint64_t seed, Histogram& latencies) {
    const TimePoint end_time = Clock::now() + FromSeconds(arguments_.lookup_seconds);
    for (uint64_t index = 0; Clock::now() < end_time; ++index) {
      const uint64_t number = GetRandomWord(seed + 1, index) % created_count_;
      const std::string path =
          clients_.GetPath(number / kFilesPerDirectory) + "/" + GetFileName(number);
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await VerifyFile(file_system, path, {arguments_.size_bytes, number}));
      latencies.Record(Clock::now() - start_time);
    }
    co_return {};
  }

  Task<> PrintProgress() {
    while (true) {
      const uint64_t previous_count = created_count_;
      co_await clients_.runtime.Sleep(kProgressInterval);
      fmt::print(stderr, "{:5.0f} s  created files: {} ({}/s)\n",
                 ToSeconds(Clock::now() - start_time_), created_count_.load(),
                 (created_count_ - previous_count) / (kProgressInterval / 1s));
    }
  }

  ClientSet& clients_;
  const PopulateArguments& arguments_;
  const TimePoint start_time_ = Clock::now();
  const TimePoint end_time_ = start_time_ + FromSeconds(arguments_.seconds);
  std::atomic<uint64_t> next_number_ = 0;
  std::atomic<uint64_t> scheduled_count_ = 0;
  std::atomic<uint64_t> created_count_ = 0;
};

}  // namespace

void AddPopulateCommand(Command root) {
  Command command = root.AddCommand("populate", "Create files, then verify random ones",
                                    "scale_benchmark populate --directory d --files 1000000");
  PopulateArguments& arguments = SetScenarioHandler<PopulateScenario, PopulateArguments>(command);
  command.AddOption("--files", &arguments.file_count, "Files to create");
  command.AddSizeOption("--size", &arguments.size_bytes, "Bytes of each file");
  command.AddOption("--seconds", &arguments.seconds, "Ends the creation earlier");
  command.AddOption("--read-seconds", &arguments.lookup_seconds, "Duration of the random reads");
  const Option remove =
      command.AddFlag("--remove", &arguments.should_remove, "Rename and remove each file at once");
  command.AddOption("--rate", &arguments.files_per_s, "Files per second; 0 is unlimited")
      .SetDependentOn(remove);
}

}  // namespace epochfs::bench
