#include "stream/coding/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

namespace epochfs {
namespace {

using Matrix = std::array<uint8_t, size_t{kMaxMemberCount} * kMaxMemberCount>;  // Row-major.

constexpr size_t kTableBytesPerCoefficient = 32;

// Row i of the result gives fragment indexes[i] as a linear combination of `sources`.
Matrix ComputeCoefficients(StripeCode code, std::span<const FragmentRange> sources,
                           std::span<const size_t> indexes) {
  const size_t width = code.data_count;
  Matrix generator{};
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(code.fragment_count()), code.data_count);
  Matrix source_rows{};
  for (size_t row = 0; row < width; ++row)
    std::copy_n(&generator.at(sources[row].index * width), width, &source_rows[row * width]);
  Matrix inverse{};
  const int result = gf_invert_matrix(source_rows.data(), inverse.data(), code.data_count);
  CHECK(result == 0, "two of the {} sources have the same fragment index", width);

  Matrix coefficients{};
  for (size_t row = 0; row < indexes.size(); ++row) {
    for (size_t column = 0; column < width; ++column) {
      for (size_t term = 0; term < width; ++term) {
        coefficients[(row * width) + column] ^=
            gf_mul(generator.at((indexes[row] * width) + term), inverse[(term * width) + column]);
      }
    }
  }
  return coefficients;
}

}  // namespace

std::vector<Bytes> ComputeFragments(StripeCode code, std::span<const FragmentRange> sources,
                                    std::span<const size_t> indexes) {
  CHECK(sources.size() == code.data_count && indexes.size() <= code.fragment_count(),
        "source_count={} index_count={}", sources.size(), indexes.size());
  const size_t size = sources.front().data.size();
  std::vector<uint8_t*> inputs;
  for (const FragmentRange& source : sources) {
    CHECK(source.data.size() == size, "size={}; expected {}", source.data.size(), size);
    // ISA-L only reads its inputs.
    inputs.push_back(reinterpret_cast<uint8_t*>(const_cast<char*>(source.data.data())));
  }
  std::vector<Bytes> fragments;
  std::vector<uint8_t*> outputs;
  for (size_t row = 0; row < indexes.size(); ++row) {
    const MutableBytes buffer(size);
    outputs.push_back(reinterpret_cast<uint8_t*>(buffer.data()));
    fragments.push_back(buffer.Share());
  }
  Matrix coefficients = ComputeCoefficients(code, sources, indexes);
  std::vector<uint8_t> tables(kTableBytesPerCoefficient * sources.size() * indexes.size());
  const auto row_count = static_cast<int>(indexes.size());
  ec_init_tables(code.data_count, row_count, coefficients.data(), tables.data());
  ec_encode_data(static_cast<int>(size), code.data_count, row_count, tables.data(), inputs.data(),
                 outputs.data());
  return fragments;
}

bool AreFragmentsConsistent(StripeCode code, std::span<const FragmentRange> fragments) {
  if (fragments.size() <= code.data_count) return true;
  const std::span<const FragmentRange> others = fragments.subspan(code.data_count);
  std::vector<size_t> indexes(others.size());
  std::ranges::transform(others, indexes.begin(), &FragmentRange::index);
  return std::ranges::equal(ComputeFragments(code, fragments.first(code.data_count), indexes),
                            others, {}, &Bytes::view,
                            [](const FragmentRange& fragment) { return fragment.data.view(); });
}

}  // namespace epochfs
