#include "base/size.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace epochfs {
namespace {

TEST(SizeTest, ParsesEachDocumentedForm) {
  const std::pair<std::string_view, uint64_t> cases[] = {
      {"65536", 65536},   {"64MiB", 64 * kMiB},
      {"64M", 64 * kMiB}, {"64mib", 64 * kMiB},
      {" 4 k ", 4096},    {"1.5 GiB", 1536 * kMiB},
      {"0", 0},           {"2MB", 2'000'000},
      {"12B", 12},        {"9223372036854775807", INT64_MAX}};
  for (const auto& [text, expected_size] : cases) {
    EXPECT_EQ(ParseSize(text).value_or(1), expected_size) << text;
  }
}

TEST(SizeTest, RejectsMalformedAndOversizedValues) {
  for (const char* text : {"", " ", "-1", "1.5", "MiB", "1X", "1 M B", "1e3", "inf", "nan", "0x10",
                           "8192PiB", "99999999999999999999999"}) {
    EXPECT_TRUE(HasErrorCode(ParseSize(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(SizeTest, FormatsRoundedAndExactValues) {
  EXPECT_EQ(FormatSize(512), "512 B");
  EXPECT_EQ(FormatSize(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(FormatExactSize(1536 * kMiB), "1536MiB");
  EXPECT_EQ(FormatExactSize(kMiB + 1), "1048577B");
}

}  // namespace
}  // namespace epochfs
