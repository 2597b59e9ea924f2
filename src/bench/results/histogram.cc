#include "bench/results/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace epochfs::bench {
namespace {

// Each power of two is divided into 2^kPrecisionBits buckets.
constexpr int kPrecisionBits = 7;

size_t GetBucketIndex(uint64_t value) {
  const size_t shift =
      std::max<int>(std::bit_width(value), kPrecisionBits + 1) - kPrecisionBits - 1;
  return (shift << kPrecisionBits) + (value >> shift);
}

uint64_t GetBucketMaximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
  return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::Record(Duration latency) {
  const size_t index = GetBucketIndex(std::max<int64_t>(latency.count(), 0));
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  max_ = std::max(max_, latency);
}

void Histogram::Merge(const Histogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  max_ = std::max(max_, other.max_);
}

uint64_t Histogram::CountSamples() const {
  return std::reduce(bucket_counts_.begin(), bucket_counts_.end());
}

Duration Histogram::GetQuantile(double quantile) const {
  const auto rank =
      static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(CountSamples())));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(Duration(GetBucketMaximum(index)), max_);
  }
  return max_;
}

}  // namespace epochfs::bench
