#include "fuse/names/restarted_create.h"

namespace epochfs::fuse {

Task<> RecordCreateConflict(CallingThread& request, InodeId parent, std::string_view name,
                            const pb::Attributes& attributes) {
  // A later call must not get this entry, so the call must be identifiable and certain to restart.
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, parent);
  ThreadRecord& thread = request.thread();
  thread.create_conflict.reset();
  if (call.has_number() && !thread.has_restarted_since_open) {
    thread.create_conflict = std::make_unique<ThreadRecord::CreateConflict>(
        parent, std::string(name), attributes, call.ComputeHash());
  }
}

Task<> ApplyCreateConflict(CallingThread& request, InodeId parent, std::string_view name,
                           Result<pb::Attributes>& attributes) {
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, parent);
  ThreadRecord& thread = request.thread();
  auto conflict = std::exchange(thread.create_conflict, nullptr);
  if (!conflict || conflict->call_hash != call.ComputeHash() ||
      thread.request_count() > conflict->max_request_count || !request.IsRestarted()) {
    co_return;
  }
  if (conflict->parent == parent && conflict->name == name) {
    // The kernel repeats the lookup after a failed revalidation.
    conflict->max_request_count = thread.request_count() + 1;
    if (HasErrorCode(attributes, ErrorCode::kNotFound)) attributes = conflict->attributes;
  }
  if (attributes) thread.create_conflict = std::move(conflict);
}

}  // namespace epochfs::fuse
