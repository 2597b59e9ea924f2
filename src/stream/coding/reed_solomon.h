// The Reed-Solomon code of stripes: a systematic Cauchy code over GF(2^8). Part of the disk format.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "map/replica_group.h"

namespace epochfs {

// A range of one fragment. Indexes below the code's data_count are those of the data fragments.
struct FragmentRange {
  size_t index = 0;
  Bytes data;
};

// Returns the size of each fragment of a stripe. The data fragments are consecutive parts of the
// source, padded with zeros.
constexpr uint64_t GetFragmentSize(StripeCode code, uint64_t source_length) {
  return (source_length + code.data_count - 1) / code.data_count;
}

// Returns the same range of the fragments `indexes`, in that order. It both encodes and decodes.
// Requires code.data_count `sources` with different indexes and one size.
std::vector<Bytes> ComputeFragments(StripeCode code, std::span<const FragmentRange> sources,
                                    std::span<const size_t> indexes);

// Returns whether the first code.data_count `fragments` determine the others as they are.
bool AreFragmentsConsistent(StripeCode code, std::span<const FragmentRange> fragments);

}  // namespace epochfs
