// Logging to standard error, and CHECK. Thread-safe. Keeps spdlog out of other headers.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <source_location>
#include <string>
#include <string_view>

namespace epochfs {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError, kOff };

// The level is kWarning until this is called. EPOCHFS_LOG_LEVEL overrides both.
void SetDefaultLogLevel(LogLevel level);
bool IsLogEnabled(LogLevel level);
void WriteLog(LogLevel level, std::string_view message);
// Replaces the timestamp of this thread's lines with the result of `get_prefix`, unless it is null.
void SetLogPrefixFunction(std::function<std::string()> get_prefix);

[[noreturn]] void FailCheck(std::string_view condition, std::string_view message = {},
                            std::source_location location = std::source_location::current());

}  // namespace epochfs

// Example: LOG(kInfo, "adopted epoch={}", epoch);
#define LOG(level, ...)                                                          \
  do {                                                                           \
    if (::epochfs::IsLogEnabled(::epochfs::LogLevel::level)) {                   \
      ::epochfs::WriteLog(::epochfs::LogLevel::level, fmt::format(__VA_ARGS__)); \
    }                                                                            \
  } while (false)

// Aborts on a bug, also in release builds. Never use it for input or I/O errors.
// Example: CHECK(offset <= length, "offset={} length={}", offset, length);
#define CHECK(condition, ...)                                                  \
  do {                                                                         \
    if (!(condition)) [[unlikely]] {                                           \
      ::epochfs::FailCheck(#condition __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                          \
  } while (false)
