#include "bench/results/bench_result.h"

#include <algorithm>
#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<epochfs::bench::Histogram> {
  static void to_json(json& value, const epochfs::bench::Histogram& histogram) {
    value = {{"bucket_counts", histogram.bucket_counts()}, {"max_ns", histogram.max().count()}};
  }
  static void from_json(const json& value, epochfs::bench::Histogram& histogram) {
    histogram = {value.at("bucket_counts"), epochfs::Duration(value.at("max_ns").get<int64_t>())};
  }
};

namespace epochfs::bench {
namespace {

constexpr uint64_t kMaxMessageCountPerKind = 5;
constexpr int kFormatVersion = 3;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PhaseResult, file_count, byte_count, seconds, server_cpu_seconds,
                                   latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Failures, error_count, no_space_count, verify_failure_count,
                                   abandoned_task_count, messages)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TaskHistory, started_count, failed_sequences)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CallStatistics, total_seconds, latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartResult, client_count, write, read, intervals, failures,
                                   task_histories, calls)

void PhaseResult::Merge(const PhaseResult& other) {
  file_count += other.file_count;
  byte_count += other.byte_count;
  seconds = std::max(seconds, other.seconds);
  server_cpu_seconds += other.server_cpu_seconds;
  latency.Merge(other.latency);
}

bool Failures::Check(const Status& status) {
  if (status) return true;
  if (status.error().code == ErrorCode::kNoSpace) ++no_space_count;
  uint64_t& count = status.error().code == ErrorCode::kCorrupt ? verify_failure_count : error_count;
  if (++count <= kMaxMessageCountPerKind) messages.push_back(status.error().message);
  return false;
}

void Failures::Merge(const Failures& other) {
  error_count += other.error_count;
  no_space_count += other.no_space_count;
  verify_failure_count += other.verify_failure_count;
  abandoned_task_count += other.abandoned_task_count;
  messages.insert(messages.end(), other.messages.begin(), other.messages.end());
}

void PartResult::Merge(const PartResult& other) {
  client_count += other.client_count;
  write.Merge(other.write);
  read.Merge(other.read);
  intervals.resize(std::max(intervals.size(), other.intervals.size()));
  for (size_t index = 0; index < other.intervals.size(); ++index) {
    intervals[index].Merge(other.intervals[index]);
  }
  failures.Merge(other.failures);
  std::ranges::copy(other.task_histories, std::back_inserter(task_histories));
  for (const auto& [name, statistics] : other.calls) {
    calls[name].total_seconds += statistics.total_seconds;
    calls[name].latency.Merge(statistics.latency);
  }
}

std::string SerializePartResult(const PartResult& result) {
  nlohmann::json value = result;
  value["version"] = kFormatVersion;
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<PartResult> ParsePartResult(std::string_view text) {
  try {
    const nlohmann::json value = nlohmann::json::parse(text);
    if (value.at("version") == kFormatVersion) return value.get<PartResult>();
    return MakeError(ErrorCode::kInvalidArgument, "a part's result has version={}, expected {}",
                     value.at("version").dump(), kFormatVersion);
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kCorrupt, "a part's result is malformed: {}", error.what());
  }
}

Failures BenchResult::CollectFailures() const {
  Failures failures = total.failures;
  for (const ConsumerResult& consumer : consumers) failures.Merge(consumer.failures);
  return failures;
}

}  // namespace epochfs::bench
