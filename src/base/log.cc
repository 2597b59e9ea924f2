#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <cstdlib>

#include "base/ids.h"

namespace epochfs {
namespace {

constexpr const char* kLevelVariable = "EPOCHFS_LOG_LEVEL";

thread_local std::function<std::string()> prefix_function;

spdlog::level::level_enum ToSpdlogLevel(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  return kLevels[ToInteger(level)];
}

// The logger is never destroyed, because other threads may log during exit.
spdlog::logger& GetLogger() {
  static spdlog::logger* const kLogger = [] {
    auto* logger = new spdlog::logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
    const char* level = std::getenv(kLevelVariable);
    logger->set_level(level != nullptr ? spdlog::level::from_str(level) : spdlog::level::warn);
    return logger;
  }();
  return *kLogger;
}

}  // namespace

void SetDefaultLogLevel(LogLevel level) {
  if (std::getenv(kLevelVariable) == nullptr) GetLogger().set_level(ToSpdlogLevel(level));
}

bool IsLogEnabled(LogLevel level) { return GetLogger().should_log(ToSpdlogLevel(level)); }

void WriteLog(LogLevel level, std::string_view message) {
  if (prefix_function) {
    fmt::print(stderr, "{} {} {}\n", prefix_function(),
               spdlog::level::to_string_view(ToSpdlogLevel(level)), message);
  } else {
    GetLogger().log(ToSpdlogLevel(level), message);
  }
}

void SetLogPrefixFunction(std::function<std::string()> get_prefix) {
  prefix_function = std::move(get_prefix);
}

void FailCheck(std::string_view condition, std::string_view message,
               std::source_location location) {
  WriteLog(LogLevel::kError, fmt::format("{}:{}: CHECK({}) failed: {}", location.file_name(),
                                         location.line(), condition, message));
  std::abort();
}

}  // namespace epochfs
