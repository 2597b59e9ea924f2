#include "fuse/names/deferred_rename.h"

#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {

Task<Status> RenameOrDefer(CallingThread& request, ThreadRecord::DeferredRename names,
                           bool is_deferrable,
                           absl::FunctionRef<Task<Status>(bool is_deferrable)> rename) {
  const Status status = co_await rename(is_deferrable);
  if (!HasErrorCode(status, ErrorCode::kWouldBlock)) co_return status;
  // A caller inside the kernel, such as the NFS server, would pass the ESTALE on.
  const SystemCall call = co_await ReadSystemCallOrUnknown(request, names.parent);
  if (!call.has_number() || !MayBeRename(call)) co_return co_await rename(false);
  request.thread().deferred_rename =
      std::make_unique<ThreadRecord::DeferredRename>(std::move(names));
  co_return MakeError(ErrorCode::kStale, "{}", status.error().message);
}

Task<> WaitForDeferredRename(CallingThread& request, Client& client) {
  const auto rename = std::move(request.thread().deferred_rename);
  std::ignore =
      co_await client.WaitForRename(request.caller(), rename->parent, rename->name,
                                    rename->new_parent, rename->new_name, rename->is_exchange);
  request.RecordRestart();  // The wait may have outlasted ThreadRecord::kRestartTimeout.
}

}  // namespace epochfs::fuse
