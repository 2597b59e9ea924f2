#include "base/size.h"

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <cmath>
#include <optional>

#include "base/units.h"

namespace epochfs {
namespace {

constexpr std::array<std::string_view, 6> kUnitNames = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};

std::optional<long double> ParseLowercaseUnit(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t prefix_index = std::string_view("kmgtp").find(unit.front());
  if (prefix_index == std::string_view::npos) return std::nullopt;
  const std::string_view suffix = unit.substr(1);
  if (suffix.empty() || suffix == "i" || suffix == "ib") return std::pow(1024.0L, prefix_index + 1);
  if (suffix == "b") return std::pow(1000.0L, prefix_index + 1);
  return std::nullopt;
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  const std::string lowercase =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
  const char* const end = lowercase.data() + lowercase.size();
  long double number = 0;  // Holds every 64-bit integer exactly.
  const auto [unit_begin, error] =
      std::from_chars(lowercase.data(), end, number, std::chars_format::fixed);
  const std::optional<long double> multiplier = ParseLowercaseUnit(
      std::string(absl::StripLeadingAsciiWhitespace(std::string(unit_begin, end))));
  if (error != std::errc{} || !absl::ascii_isdigit(lowercase.front()) || !multiplier ||
      (*multiplier == 1 && number != std::floor(number))) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid size {:?}: expected a size such as 65536, 64MiB, 64M or 1.5 GiB",
                     text);
  }
  const long double size = std::round(number * *multiplier);
  if (size >= 0x1p63L) {
    return MakeError(ErrorCode::kInvalidArgument, "size {:?} is not below 8192 PiB", text);
  }
  return static_cast<uint64_t>(size);
}

std::string FormatSize(uint64_t size) {
  if (size < kKiB) return fmt::format("{} B", size);
  auto value = static_cast<double>(size);
  size_t unit_index = 0;
  for (; value >= kKiB && unit_index + 1 < kUnitNames.size(); ++unit_index) value /= kKiB;
  return fmt::format("{:.1f} {}", value, kUnitNames[unit_index]);
}

std::string FormatExactSize(uint64_t size) {
  size_t unit_index = 0;
  for (; size != 0 && size % kKiB == 0 && unit_index + 1 < kUnitNames.size(); ++unit_index) {
    size /= kKiB;
  }
  return fmt::format("{}{}", size, kUnitNames[unit_index]);
}

}  // namespace epochfs
