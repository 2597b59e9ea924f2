#include "map/server/symptom_tracker.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr int kMinRecurringEpisodeCount = 3;
// Also bounds how long the health stays `warning` after the last episode.
constexpr Duration kMaxEpisodeGap = 20s;
// The evidence misses an episode now and then, which doubles a gap.
constexpr int kGapFactor = 2;
constexpr Duration kGapMargin = 5s;

}  // namespace

void SymptomTracker::RecordPresence(pb::HealthProblem problem, bool has_reached_limit,
                                    Duration now) {
  // The reports of one outage need not overlap.
  if (!is_present_ && (empty() || now - start_time_ > kConfirmationDelay)) {
    if (!empty()) longest_gap_ = std::max(longest_gap_, now - end_time_);
    ++episode_count_;
    start_time_ = now;
  }
  problem_ = std::move(problem);
  now_ = end_time_ = now;
  is_present_ = true;
  limit_time_ = has_reached_limit ? std::optional(limit_time_.value_or(now)) : std::nullopt;
}

void SymptomTracker::RecordAbsence(Duration now) {
  now_ = now;
  is_present_ = false;
  limit_time_.reset();
  if (!empty() && now - end_time_ > kMaxEpisodeGap) *this = {};
}

std::optional<pb::HealthProblem> SymptomTracker::GetProblem() const {
  if (limit_time_ && now_ - *limit_time_ >= kConfirmationDelay) return problem_;
  if (episode_count_ < kMinRecurringEpisodeCount ||
      now_ - end_time_ > kGapFactor * longest_gap_ + kGapMargin) {
    return std::nullopt;
  }
  pb::HealthProblem problem = problem_;
  problem.mutable_message()->append(", intermittently");
  return problem;
}

}  // namespace epochfs
