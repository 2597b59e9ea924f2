#include "fuse/names/deferred_rename.h"

#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {

Task<Status> RenameOrDefer(CallingThread& request, InodeId parent, bool may_restart,
                           absl::FunctionRef<Task<Status>(bool is_deferrable)> rename) {
  const Status status = co_await rename(may_restart);
  if (!HasErrorCode(status, ErrorCode::kWouldBlock)) co_return status;
  // A caller inside the kernel, such as the NFS server, would pass the ESTALE on.
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, parent);
  if (!call.has_number() || !MayBeRename(call)) co_return co_await rename(false);
  request.thread().deferred_rename_parent = parent;
  co_return MakeError(ErrorCode::kStale, "{}", status.error().message);
}

Task<> WaitForDeferredRename(CallingThread& request, Client& client) {
  if (const auto parent = std::exchange(request.thread().deferred_rename_parent, std::nullopt))
    std::ignore = co_await client.WaitForShards(*parent, request.caller().uid());
}

}  // namespace epochfs::fuse
