// The code of stripes.
#include "stream/coding/reed_solomon.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace epochfs {
namespace {

std::vector<FragmentRange> Encode(StripeCode code, std::string_view data) {
  const size_t size = data.size() / code.data_count;
  std::vector<FragmentRange> fragments;
  fragments.reserve(code.fragment_count());
  for (size_t index = 0; index < code.data_count; ++index)
    fragments.push_back({index, Bytes::Copy(data.substr(index * size, size))});
  std::vector<size_t> indexes(code.parity_count);
  std::iota(indexes.begin(), indexes.end(), code.data_count);
  for (const Bytes& parity : ComputeFragments(code, fragments, indexes))
    fragments.push_back({fragments.size(), parity});
  return fragments;
}

TEST(ReedSolomonTest, EverySufficientSubsetGivesAllFragments) {
  std::mt19937 generator(1);
  for (const StripeCode code : {StripeCode{12, 3}, {6, 3}, {4, 2}, {3, 2}}) {
    for (const size_t size : {1, 31, 64, 1001}) {
      std::string data(code.data_count * size, '\0');
      for (char& byte : data) byte = static_cast<char>(generator());
      const std::vector<FragmentRange> fragments = Encode(code, data);
      std::vector<size_t> indexes(code.fragment_count());
      std::iota(indexes.begin(), indexes.end(), 0);
      for (uint32_t mask = 0; mask < 1U << code.fragment_count(); ++mask) {
        if (std::popcount(mask) != code.data_count) continue;
        std::vector<FragmentRange> sources;
        std::ranges::copy_if(
            fragments, std::back_inserter(sources),
            [&](const FragmentRange& fragment) { return (mask >> fragment.index & 1) != 0; });
        std::ranges::shuffle(sources, generator);
        const std::vector<Bytes> results = ComputeFragments(code, sources, indexes);
        for (const size_t index : indexes)
          ASSERT_EQ(results[index].view(), fragments[index].data.view()) << "mask=" << mask;
      }
    }
  }
}

// Parity p has the coefficients 1 / ((data_count + p) XOR column), modulo the polynomial 0x11D.
TEST(ReedSolomonTest, ParityMatchesTheDiskFormat) {
  const std::vector<FragmentRange> fragments =
      Encode({3, 2}, absl::HexStringToBytes("010000000100000001"));
  EXPECT_EQ(absl::BytesToHexString(std::string(fragments[3].data.view())), "f48e01");
  EXPECT_EQ(absl::BytesToHexString(std::string(fragments[4].data.view())), "47a77a");
}

TEST(ReedSolomonTest, ChangeOfAnyFragmentIsInconsistent) {
  const std::vector<FragmentRange> fragments = Encode({4, 2}, "abcdefgh");
  EXPECT_TRUE(AreFragmentsConsistent({4, 2}, fragments));
  for (const FragmentRange& fragment : fragments) {
    std::vector<FragmentRange> changed = fragments;
    changed[fragment.index].data = Bytes::Copy("xy");
    EXPECT_FALSE(AreFragmentsConsistent({4, 2}, changed)) << "index=" << fragment.index;
  }
}

}  // namespace

}  // namespace epochfs
