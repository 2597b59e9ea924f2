#pragma once

#include "runtime/audit.h"

namespace epochfs {

// If EPOCHFS_AUDIT_DIRECTORY is set, appends `event` as one JSON line to this process's file
// `<pid>-<time_ns>.jsonl` in that directory:
//   {"type":"append_applied","time_ns":1,"epoch":2,"instance_id":3,"object_id":4,"barrier_epoch":0}
// The line is written before the call returns, so it survives SIGKILL. Thread-safe.
void AppendToAuditTrace(const AuditEvent& event);

}  // namespace epochfs
