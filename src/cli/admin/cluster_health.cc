#include "cli/admin/cluster_health.h"

#include <fmt/format.h>

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kPollInterval = 250ms;
// Covers the time in which a restarted server listens but the map still shows its last instance.
constexpr Duration kMinRedundantDuration = 1500ms;
constexpr auto kRedundancyProblemCodes =
    std::to_array({pb::HealthProblem::NODE_DOWN, pb::HealthProblem::METADATA_SERVER_DOWN,
                   pb::HealthProblem::ETCD_MEMBER_DOWN, pb::HealthProblem::MAP_SERVER_DOWN,
                   pb::HealthProblem::GROUPS_DEGRADED, pb::HealthProblem::REPORTS_MISSING,
                   pb::HealthProblem::SEGMENTS_DAMAGED, pb::HealthProblem::STANDBY_CATCHING_UP,
                   pb::HealthProblem::DISK_HUNG});

// Returns why no further node may be stopped, or an empty string.
std::string DescribeMissingRedundancy(const Result<pb::ClusterStatus>& status) {
  if (!status) return status.error().message;
  std::vector<std::string_view> messages;
  for (const pb::HealthProblem& problem : status->problems()) {
    if (problem.is_error() || std::ranges::count(kRedundancyProblemCodes, problem.code()) > 0) {
      messages.emplace_back(problem.message());
    }
  }
  if (messages.size() <= 2) return fmt::format("{}", fmt::join(messages, "; "));
  return fmt::format("{}; {}; {} more problems", messages[0], messages[1], messages.size() - 2);
}

}  // namespace

const char* GetHealth(const pb::ClusterStatus& status) {
  if (std::ranges::any_of(status.problems(), &pb::HealthProblem::is_error)) return "error";
  return status.problems().empty() ? "ok" : "warning";
}

Task<Status> WaitUntilRedundant(AdminConnection& connection,
                                std::optional<uint32_t> timeout_seconds) {
  Runtime& runtime = connection.rpc().runtime();
  pb::GetClusterStatusRequest request;
  request.set_should_require_answers(true);
  request.set_is_brief(true);
  const TimePoint start_time = runtime.GetTime();
  TimePoint last_problem_time = start_time;
  for (std::string printed_reason;; co_await runtime.Sleep(kPollInterval)) {
    const TimePoint request_time = runtime.GetTime();
    const auto status = co_await connection.Call(kGetClusterStatus, request);
    if (!status && !IsTransientError(status.error().code))
      co_return std::unexpected(status.error());
    const std::string reason = DescribeMissingRedundancy(status);
    if (reason.empty()) {
      if (request_time - last_problem_time >= kMinRedundantDuration) co_return {};
      continue;
    }
    last_problem_time = runtime.GetTime();
    const Duration elapsed = last_problem_time - start_time;
    if (timeout_seconds && elapsed >= *timeout_seconds * 1s) {
      co_return MakeError(ErrorCode::kTimeout, "after --timeout {}: {}", *timeout_seconds, reason);
    }
    if (std::exchange(printed_reason, reason) != reason) {
      fmt::print(stderr, "{:5.0f} s  {}\n", ToSeconds(elapsed), reason);
    }
  }
}

}  // namespace epochfs
