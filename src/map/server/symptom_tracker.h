#pragma once

#include <optional>

#include "base/units.h"
#include "proto/map_service.pb.h"

namespace epochfs {

// When a fault starts or ends, its reports arrive over more than a second.
inline constexpr Duration kConfirmationDelay = 2s;

// Decides when `epochfs status` names one symptom of one server: while it has been at its limit for
// kConfirmationDelay, or while it recurs. A recurring symptom is also named between its episodes,
// so it does not make the health alternate. Performs no I/O.
class SymptomTracker {
 public:
  // Call one of these two at each tick. An episode is a time in which the symptom is present.
  void RecordPresence(pb::HealthProblem problem, bool has_reached_limit, Duration now);
  void RecordAbsence(Duration now);

  // Returns the problem as of the last of those calls, or nullopt if it is not to be named.
  std::optional<pb::HealthProblem> GetProblem() const;
  // True if it remembers no episode, like a new object.
  bool empty() const { return episode_count_ == 0; }

 private:
  pb::HealthProblem problem_;
  Duration now_{};
  std::optional<Duration> limit_time_;  // Since when the symptom has been at its limit.
  int episode_count_ = 0;               // Of those that follow one another closely.
  Duration longest_gap_{};              // Between two of those.
  // Of the last episode.
  Duration start_time_{};
  Duration end_time_{};
  bool is_present_ = false;
};

}  // namespace epochfs
