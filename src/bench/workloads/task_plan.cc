#include "bench/workloads/task_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "bench/workloads/file_content.h"

namespace epochfs::bench {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";
constexpr std::string_view kFinalSuffix = ".out";

struct SizeClass {
  double cumulative_probability;
  uint64_t min_size;
  uint64_t max_size;
};
constexpr std::array<SizeClass, 4> kSizeClasses = {{{0.5, 1, 4 * kKiB},
                                                    {0.9, 4 * kKiB + 1, 64 * kKiB},
                                                    {0.995, 64 * kKiB + 1, kMiB},
                                                    {1, kMiB + 1, 16 * kMiB}}};

// Element n - 1 is 1 + 1/2 + ... + 1/n.
constexpr auto kHarmonicNumbers = [] {
  std::array<double, std::max(kParentDirectoryCount, kReferenceFileCount)> sums{};
  double sum = 0;
  for (size_t index = 0; index < sums.size(); ++index) sums[index] = sum += 1.0 / (index + 1);
  return sums;
}();

// Unlike those of <random>, these distributions give the same values with every standard library.
class RandomSequence {
 public:
  explicit RandomSequence(uint64_t seed) : seed_(seed) {}

  uint64_t DrawWord() { return GetRandomWord(seed_, next_index_++); }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawWord() >> 11) * 0x1p-53; }

  // Zipf(1.0) over [0, count).
  uint32_t DrawZipfIndex(uint32_t count) {
    const double weight = DrawFraction() * kHarmonicNumbers[count - 1];
    return std::ranges::lower_bound(kHarmonicNumbers, weight) - kHarmonicNumbers.begin();
  }

  // Log-uniform within a size class.
  uint64_t DrawFileSize() {
    const SizeClass& size_class = *std::ranges::upper_bound(kSizeClasses, DrawFraction(), {},
                                                            &SizeClass::cumulative_probability);
    const double ratio = static_cast<double>(size_class.max_size + 1) / size_class.min_size;
    const auto size = static_cast<uint64_t>(size_class.min_size * std::pow(ratio, DrawFraction()));
    return std::min(size, size_class.max_size);
  }

 private:
  uint64_t seed_;
  uint64_t next_index_ = 0;
};

// Removes `prefix` and the decimal number after it from the start of `text`.
template <typename Integer>
bool ConsumeNumber(std::string_view& text, std::string_view prefix, Integer& number) {
  if (!text.starts_with(prefix)) return false;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), number);
  text = {end, text.end()};
  return error == std::errc{};
}

}  // namespace

std::string FormatEntryName(const TaskPlan& plan, NameKind kind, uint32_t file_index) {
  if (kind == NameKind::kDirectory) return plan.name;
  return fmt::format("{}.{}{}", plan.name, file_index,
                     kind == NameKind::kFinalFile ? kFinalSuffix : kTemporarySuffix);
}

TaskPlanner::TaskPlanner(uint64_t run_seed, double shared_directory_probability)
    : run_seed_(run_seed),
      shared_directory_probability_(shared_directory_probability),
      name_prefix_(fmt::format("{:08x}-", static_cast<uint32_t>(run_seed))) {}

TaskPlan TaskPlanner::PlanTask(TaskId id) const {
  RandomSequence random(GetRandomWord(GetRandomWord(run_seed_, id.part_index), id.sequence));
  TaskPlan plan{.id = id,
                .name = fmt::format("{}{}-{}", name_prefix_, id.part_index, id.sequence),
                .parent_index = random.DrawZipfIndex(kParentDirectoryCount),
                .reference_index = random.DrawZipfIndex(kReferenceFileCount)};
  if (random.DrawFraction() < shared_directory_probability_) {
    plan.parent_index.reset();
  }
  for (FilePlan& file : plan.files) file = {random.DrawFileSize(), random.DrawWord()};
  return plan;
}

std::optional<ParsedName> TaskPlanner::ParseEntryName(std::string_view name) const {
  ParsedName parsed;
  if (!ConsumeNumber(name, name_prefix_, parsed.task_id.part_index) ||
      !ConsumeNumber(name, "-", parsed.task_id.sequence)) {
    return std::nullopt;
  }
  if (name.empty()) return parsed;
  if (!ConsumeNumber(name, ".", parsed.file_index) || parsed.file_index >= kFilesPerTask ||
      (name != kTemporarySuffix && name != kFinalSuffix)) {
    return std::nullopt;
  }
  parsed.kind = name == kFinalSuffix ? NameKind::kFinalFile : NameKind::kTemporaryFile;
  return parsed;
}

}  // namespace epochfs::bench
