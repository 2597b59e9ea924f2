#include "metadata/snapshots/snapshot_schedule.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>

#include "protocol/snapshot_methods.h"

namespace epochfs {
namespace {

struct Interval {
  std::string_view name;
  const char* time_format;
};

constexpr std::array<Interval, 5> kIntervals{{{"minutely", "%Y-%m-%dT%H%M"},
                                              {"hourly", "%Y-%m-%dT%H"},
                                              {"daily", "%Y-%m-%d"},
                                              {"weekly", "%G-W%V"},
                                              {"monthly", "%Y-%m"}}};

// Leaves room for manual snapshots, and for each new one until its predecessor is deleted.
constexpr uint64_t kMaxScheduledCount = 2000;
static_assert(kMaxScheduledCount + kIntervals.size() < kMaxSnapshotCount);

}  // namespace

Status ValidateSchedule(const pb::SnapshotSchedule& schedule) {
  uint64_t total_count = 0;
  for (const pb::SnapshotSchedule::Rule& rule : schedule.rules()) {
    if (std::ranges::count(kIntervals, rule.interval(), &Interval::name) == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "interval={:?} is not minutely, hourly, daily, weekly or monthly",
                       rule.interval());
    }
    if (std::ranges::count(schedule.rules(), rule.interval(),
                           &pb::SnapshotSchedule::Rule::interval) > 1) {
      return MakeError(ErrorCode::kInvalidArgument, "interval={} occurs more than once",
                       rule.interval());
    }
    if (rule.retention_count() == 0) {
      return MakeError(ErrorCode::kInvalidArgument, "interval={} must keep at least 1 snapshot",
                       rule.interval());
    }
    total_count += rule.retention_count();
  }
  if (total_count <= kMaxScheduledCount) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the schedule keeps {} snapshots; the limit is {}",
                   total_count, kMaxScheduledCount);
}

std::string MakeScheduledName(std::string_view interval, int64_t time_ns) {
  const char* time_format = std::ranges::find(kIntervals, interval, &Interval::name)->time_format;
  return fmt::format(
      "{}-{}", interval,
      absl::FormatTime(time_format, absl::FromUnixNanos(time_ns), absl::UTCTimeZone()));
}

pb::SnapshotSettings RecordScheduledSnapshot(pb::SnapshotSettings settings,
                                             const pb::Snapshot& snapshot) {
  auto& names = *settings.mutable_last_scheduled_names();
  const auto last_name = std::ranges::find_if(names, [&](const std::string& name) {
    return name.starts_with(snapshot.schedule_interval());
  });
  (last_name == names.end() ? *names.Add() : *last_name) = snapshot.name();
  return settings;
}

}  // namespace epochfs
