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
  // Returns a value in [1, 2^bit_count) of which each binary order of magnitude is equally likely.
  uint64_t DrawLogUniformInteger(uint64_t bit_count) {
    const uint64_t min_value = uint64_t{1} << DrawInteger(bit_count);
    return min_value + DrawInteger(min_value);
  }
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
