#pragma once

#include <cstdint>
#include <random>

#include "base/units.h"

namespace epochfs {

struct DurationRange {
  Duration min;
  Duration max;
};

// The seeded generator behind every random choice of one simulation.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : generator_(seed) {}

  // Returns a value in [0, bound).
  uint64_t DrawInteger(uint64_t bound) { return generator_() % bound; }
  bool DrawBoolean(double probability) {
    return probability > 0 && std::bernoulli_distribution(probability)(generator_);
  }
  Duration DrawDuration(DurationRange range) {
    return range.min + Duration(DrawInteger((range.max - range.min).count() + 1));
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace epochfs
