#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"

namespace epochfs::bench {

// A latency distribution in log-linear buckets. Merging histograms loses no precision.
class Histogram {
 public:
  Histogram() = default;
  // Restores a histogram from the values of its accessors.
  Histogram(std::vector<uint64_t> bucket_counts, Duration max)
      : bucket_counts_(std::move(bucket_counts)), max_(max) {}

  // A negative `latency` counts as 0.
  void Record(Duration latency);
  void Merge(const Histogram& other);

  uint64_t CountSamples() const;
  // The result is never below the true quantile and less than 1% above it. 0 without samples.
  Duration GetQuantile(double quantile) const;

  const std::vector<uint64_t>& bucket_counts() const { return bucket_counts_; }
  Duration max() const { return max_; }

 private:
  std::vector<uint64_t> bucket_counts_;
  Duration max_{};
};

}  // namespace epochfs::bench
