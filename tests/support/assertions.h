// GoogleTest assertions for Result<T>. GoogleTest's ASSERT_ macros do not compile in a coroutine:
// use the CO_ variants there, in a Task<>. Every expression may contain co_await.
#pragma once

#include <gtest/gtest.h>

#include "base/ids.h"
#include "base/result.h"

namespace epochfs {

template <typename T>
testing::AssertionResult IsOk(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << fmt::format("code={}: {}", result.error().code, result.error().message);
}

template <typename T>
testing::AssertionResult IsError(const Result<T>& result, ErrorCode expected_code) {
  if (HasErrorCode(result, expected_code)) return testing::AssertionSuccess();
  return result ? testing::AssertionFailure() << "the call succeeded" : IsOk(result);
}

}  // namespace epochfs

#define EXPECT_OK(...) EXPECT_TRUE(::epochfs::IsOk(__VA_ARGS__))
#define ASSERT_OK(...) ASSERT_TRUE(::epochfs::IsOk(__VA_ARGS__))
// Example: EXPECT_ERROR(co_await disk.ReadFile("/missing"), ErrorCode::kNotFound);
#define EXPECT_ERROR(...) EXPECT_TRUE(::epochfs::IsError(__VA_ARGS__))

#define CO_ASSERT_TRUE(...)                                                \
  do {                                                                     \
    if (const testing::AssertionResult asserted{__VA_ARGS__}; !asserted) { \
      ADD_FAILURE() << #__VA_ARGS__ " is false " << asserted.message();    \
      co_return;                                                           \
    }                                                                      \
  } while (false)
#define CO_ASSERT_OK(...) CO_ASSERT_TRUE(::epochfs::IsOk(__VA_ARGS__))
#define CO_ASSERT_EQ(left, right)                              \
  do {                                                         \
    const auto left_value = (left);                            \
    const auto right_value = (right);                          \
    EXPECT_EQ(left_value, right_value) << #left " == " #right; \
    if (!(left_value == right_value)) co_return;               \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses)
#define EPOCHFS_ASSERT_AND_ASSIGN(assertion, result, target, ...) \
  auto result = (__VA_ARGS__);                                    \
  assertion(result);                                              \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Example: CO_ASSERT_OK_AND_ASSIGN(const std::string content, co_await disk.ReadFile(path));
#define ASSERT_OK_AND_ASSIGN(target, ...) \
  EPOCHFS_ASSERT_AND_ASSIGN(ASSERT_OK, EPOCHFS_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
#define CO_ASSERT_OK_AND_ASSIGN(target, ...) \
  EPOCHFS_ASSERT_AND_ASSIGN(CO_ASSERT_OK, EPOCHFS_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
