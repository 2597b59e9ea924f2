#pragma once

#include <algorithm>

#include "protocol/metadata_methods.h"

namespace epochfs {

// Decides whether a successor of a session's writer would respect the session's cache grants. It
// waits for the recorded ones until their lease ends, but for the others only briefly. Performs no
// I/O and reads no clock. See journal/dead-client-after-a-failover.md.
class WriterConfirmation {
 public:
  // `takeover_epoch` is that of pb::OpenSessionResponse.
  explicit WriterConfirmation(uint64_t takeover_epoch = 0) : takeover_epoch_(takeover_epoch) {}

  uint64_t takeover_epoch() const { return takeover_epoch_; }
  bool has_unrecorded_grants() const { return recorded_time_ < last_grant_time_; }
  // The unrecorded grants are valid for calls that start before this time.
  TimePoint GetExpiry() const {
    return confirmed_time_ + metadata_methods::kWriterConfirmationValidity;
  }
  bool AreGrantsValid(TimePoint time) const {
    return !has_unrecorded_grants() || time < GetExpiry();
  }

  void ApplyResponse(const pb::ResponseHeader& header, TimePoint send_time, TimePoint now) {
    if (!header.is_writer_confirmed()) return;
    if (header.has_unrecorded_grants()) {
      confirmed_time_ = std::max(confirmed_time_, send_time);
      last_grant_time_ = now;
    } else {
      ConfirmRecording(send_time);
    }
  }
  // The writer has recorded the grants from before `time`. The transaction of each later grant
  // proves that the writer had no serving successor at `time`.
  void ConfirmRecording(TimePoint time) {
    confirmed_time_ = std::max(confirmed_time_, time);
    recorded_time_ = std::max(recorded_time_, time);
  }

 private:
  uint64_t takeover_epoch_;
  TimePoint confirmed_time_ = TimePoint::min();
  TimePoint recorded_time_ = TimePoint::min();
  TimePoint last_grant_time_ = TimePoint::min();  // Of a response that reported unrecorded grants.
};

}  // namespace epochfs
