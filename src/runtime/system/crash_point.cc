#include "runtime/system/crash_point.h"

#include <absl/strings/numbers.h>

#include <atomic>
#include <csignal>
#include <cstdlib>

#include "base/log.h"

namespace epochfs {
namespace {

struct CrashPoint {
  std::string_view name;
  uint64_t occurrence = 1;
};

CrashPoint ReadCrashPoint() {
  const char* variable = std::getenv("EPOCHFS_CRASH_POINT");
  if (variable == nullptr) return {};
  const std::string_view text = variable;
  const size_t separator = text.rfind(':');
  uint64_t occurrence = 0;
  if (separator != std::string_view::npos &&
      absl::SimpleAtoi(variable + separator + 1, &occurrence)) {
    return {.name = text.substr(0, separator), .occurrence = occurrence};
  }
  return {.name = text};
}

}  // namespace

void CheckCrashPoint(std::string_view name) {
  static const CrashPoint kCrashPoint = ReadCrashPoint();
  static std::atomic<uint64_t> occurrence_count;
  if (name != kCrashPoint.name || ++occurrence_count < kCrashPoint.occurrence) return;
  LOG(kWarning, "reached EPOCHFS_CRASH_POINT={}", name);
  std::raise(SIGKILL);
}

}  // namespace epochfs
