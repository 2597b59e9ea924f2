#pragma once

#include <array>

namespace epochfs {

// The trace points of an attempt to code a segment, in their order.
inline constexpr std::array kCodingSteps = {
    "coding.attempt_started",       "coding.source_confirmed",     "coding.fragment_synced",
    "coding.fragment_acknowledged", "coding.fragments_stored",     "coding.segment_encoded",
    "coding.attempt_committed",     "coding.checkpoint_committed", "coding.replicas_released"};

}  // namespace epochfs
