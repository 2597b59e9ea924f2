// Measures one storage node's local store on a real disk, without a network.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <ranges>

#include "bench/results/histogram.h"
#include "runtime/for_each.h"
#include "runtime/system_runtime.h"
#include "storage/storage_node.h"
#include "storage/store/local_store.h"

namespace epochfs {
namespace {

constexpr uint32_t kGroupCount = 100;

struct Options {
  LocalStoreOptions store{.quota_bytes = StorageNodeOptions().quota_bytes,
                          .memory_budget_bytes = StorageNodeOptions().memory_budget_bytes};
  size_t record_size = 4 * kKiB;
  size_t writer_count = 1;
  uint64_t segment_count = 10'000;
  uint64_t retained_count = UINT64_MAX;
};

SegmentKey GetKey(uint64_t number) {
  return {static_cast<GroupId>(number % kGroupCount), SegmentId{number}};
}

Task<Status> WriteSegment(LocalStore& store, SegmentKey key, Bytes payload) {
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store.LoadSegment(key));
  const Record record{.payload = payload, .checksums = ComputeBlockChecksums(payload.view())};
  CO_ASSIGN_OR_RETURN(const CommitPtr commit, co_await store.RetryWhileBlocked([&] {
    return store.Append(*segment, record, pb::SPACE_CLASS_FILE_DATA, LogKind::kData);
  }));
  co_return co_await WaitForCommit(commit);
}

void PrintResult(const Options& options, const bench::Histogram& latencies, double seconds) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto count = static_cast<double>(options.segment_count);
  const double payload_bytes = count * static_cast<double>(options.record_size);
  fmt::print(
      "appends_per_s={:.0f} mib_per_s={:.0f} p50_us={} p99_us={} max_us={} "
      "cpu_us_per_append={:.1f} "
      "write_amplification={:.3f} max_resident_mib={}\n",
      count / seconds, payload_bytes / kMiB / seconds, latencies.GetQuantile(0.5) / 1us,
      latencies.GetQuantile(0.99) / 1us, latencies.max() / 1us,
      static_cast<double>(std::clock()) / count,
      static_cast<double>(usage.ru_oublock) * 512 / payload_bytes, usage.ru_maxrss / kKiB);
}

Task<Status> RunBenchmark(Runtime& runtime, const Options& options) {
  TimePoint start_time = runtime.GetTime();
  LocalStore store(runtime, options.store);
  CO_RETURN_IF_ERROR(co_await store.Open());
  fmt::print("open_ms={} record_count={}\n", (runtime.GetTime() - start_time) / 1ms,
             store.usage().record_count());

  const Bytes payload = Bytes::FromString(runtime.GetSecureRandomBytes(options.record_size));
  // Above the ids of earlier runs in the same directory.
  const uint64_t first_number = runtime.GetWallTimeNs() / 1000;
  auto indexes = std::views::iota(uint64_t{0}, options.segment_count);
  bench::Histogram latencies;
  start_time = runtime.GetTime();
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      indexes, options.writer_count, [&](uint64_t index) -> Task<Status> {
        const TimePoint append_time = runtime.GetTime();
        CO_RETURN_IF_ERROR(co_await WriteSegment(store, GetKey(first_number + index), payload));
        latencies.Record(runtime.GetTime() - append_time);
        if (index < options.retained_count) co_return {};
        const std::array expired = {GetKey(first_number + index - options.retained_count)};
        co_return co_await store.DeleteSegments(expired);
      }));
  PrintResult(options, latencies, ToSeconds(runtime.GetTime() - start_time));
  co_return {};
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  epochfs::Options options;
  CLI::App app("Appends segments of one record to the local store in a directory.");
  const CLI::AsSizeValue as_size(/*kb_is_1000=*/false);
  app.add_option("directory", options.store.directory)->required();
  app.add_option("--quota", options.store.quota_bytes)
      ->transform(as_size)
      ->check(CLI::Range(epochfs::kMinStorageQuota, UINT64_MAX));
  app.add_option("--memory", options.store.memory_budget_bytes)->transform(as_size);
  app.add_option("--record-size", options.record_size)
      ->transform(as_size)
      ->check(CLI::Range(size_t{1}, epochfs::kMaxRecordSize));
  app.add_option("--writers", options.writer_count, "Concurrent appends")
      ->check(CLI::PositiveNumber);
  app.add_option("--segments", options.segment_count, "Segments to write");
  app.add_option("--retain", options.retained_count, "Delete all but this many recent segments");
  CLI11_PARSE(app, argc, argv);

  const auto runtime = epochfs::SystemRuntime::Create();
  const epochfs::Status status = runtime->Run(RunBenchmark(*runtime, options));
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}
