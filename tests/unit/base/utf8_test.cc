#include "base/utf8.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

TEST(Utf8Test, AcceptsEachEncodedLength) {
  for (const char* text : {"", "a\x7f", "\xc2\x80", "\xed\x9f\xbf", "\xf4\x8f\xbf\xbf"}) {
    EXPECT_TRUE(IsValidUtf8(text)) << testing::PrintToString(text);
  }
  EXPECT_TRUE(IsValidUtf8(std::string_view("a\0b", 3)));
}

TEST(Utf8Test, RejectsTruncatedOverlongSurrogateAndOutOfRangeSequences) {
  for (const char* text : {"\x80", "a\xe2\x82", "\xc3(", "\xc0\xaf", "\xe0\x9f\xbf", "\xed\xa0\x80",
                           "\xf4\x90\x80\x80", "\xff"}) {
    EXPECT_FALSE(IsValidUtf8(text)) << testing::PrintToString(text);
  }
}

}  // namespace
}  // namespace epochfs
