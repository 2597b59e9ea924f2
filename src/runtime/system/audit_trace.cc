#include "runtime/system/audit_trace.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

#include "base/log.h"
#include "base/result.h"
#include "base/units.h"

namespace epochfs {
namespace {

std::string_view GetTypeName(AuditEventType type) {
  switch (type) {
    case AuditEventType::kBlocklisted:
      return "blocklisted";
    case AuditEventType::kEpochAdopted:
      return "epoch_adopted";
    case AuditEventType::kAppendApplied:
      return "append_applied";
    case AuditEventType::kSegmentDeleted:
      return "segment_deleted";
    case AuditEventType::kGrantIssued:
      return "grant_issued";
    case AuditEventType::kGrantUsed:
      return "grant_used";
    case AuditEventType::kStateUsed:
      return "state_used";
    case AuditEventType::kGrantReleased:
      return "grant_released";
  }
  std::unreachable();
}

int64_t GetWallTimeNs() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

// Returns -1 if there is no trace. The descriptor stays open until the process ends.
int OpenTraceFile() {
  const char* directory = std::getenv("EPOCHFS_AUDIT_DIRECTORY");
  if (directory == nullptr || *directory == '\0') return -1;
  const std::string path = fmt::format("{}/{}-{}.jsonl", directory, getpid(), GetWallTimeNs());
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (descriptor < 0) {
    LOG(kError, "the audit trace is disabled: {}", MakeSystemError(errno, path).error().message);
  }
  return descriptor;
}

}  // namespace

void AppendToAuditTrace(const AuditEvent& event) {
  static const int kDescriptor = OpenTraceFile();
  if (kDescriptor < 0) return;
  const std::string line = fmt::format(
      R"({{"type":"{}","time_ns":{},"epoch":{},"instance_id":{},"object_id":{},"barrier_epoch":{}}})"
      "\n",
      GetTypeName(event.type), GetWallTimeNs(), event.epoch, event.instance_id, event.object_id,
      event.barrier_epoch);
  if (std::cmp_not_equal(write(kDescriptor, line.data(), line.size()), line.size())) {
    LOG(kError, "{}", MakeSystemError(errno, "write to the audit trace").error().message);
  }
}

}  // namespace epochfs
