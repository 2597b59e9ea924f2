#include "fuse/names/deferred_rename.h"

#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kLookupDeferralDelay = 500ms;

// Returns only if the lookup of `name` is a rename's, and may be deferred.
Task<> WaitForLookupDeferral(CallingThread& request, Client& client, const FileNodes& nodes,
                             InodeId parent, const std::string& name) {
  co_await request.context().runtime.Sleep(kLookupDeferralDelay);
  const std::optional<RenameNames> names =
      co_await ReadRenameNames(request, co_await ReadSystemCallOrUnknown(request, parent));
  if (names && (names->source == name || names->target == name)) {
    // After ESTALE the kernel unhashes its entry, which then shows as deleted to those who use it.
    const InodeId file =
        (co_await client.FindRegularFile(request.caller(), parent, name)).value_or(InodeId{});
    if (file != InodeId{} && !nodes.IsOpen(file)) co_return;
  }
  co_await std::suspend_always();
}

}  // namespace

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

Task<std::optional<Result<pb::Attributes>>> LookUpOrDefer(CallingThread& request, Client& client,
                                                          const FileNodes& nodes, InodeId parent,
                                                          const std::string& name,
                                                          Task<Result<pb::Attributes>> lookup) {
  ThreadRecord& thread = request.thread();
  // The kernel repeats a failed revalidation as a new lookup. A restart begins with a getattr.
  if (const auto& deferred = thread.deferred_rename;
      deferred && deferred->new_parent == InodeId{} && deferred->parent == parent &&
      deferred->name == name) {
    co_return std::nullopt;
  }
  if (thread.MayBeRestarted()) co_return co_await std::move(lookup);
  std::optional<Result<pb::Attributes>> result;
  Event finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    result = co_await std::move(lookup);
    finished.Set();
  });
  if (result) co_return std::move(result);  // A cached answer needs no timer.
  const auto wait_for_result = [&]() -> Task<> { co_await finished.Wait(); };
  co_await RunUntil(wait_for_result(), WaitForLookupDeferral(request, client, nodes, parent, name));
  if (result) co_return std::move(result);
  thread.deferred_rename = std::make_unique<ThreadRecord::DeferredRename>(parent, name);
  co_return std::nullopt;
}

Task<> WaitForDeferredRename(CallingThread& request, Client& client) {
  const auto rename = std::move(request.thread().deferred_rename);
  if (rename->new_parent == InodeId{}) {
    std::ignore = co_await client.Lookup(request.caller(), rename->parent, rename->name);
  } else {
    std::ignore =
        co_await client.WaitForRename(request.caller(), rename->parent, rename->name,
                                      rename->new_parent, rename->new_name, rename->is_exchange);
  }
  request.RecordRestart();  // The wait may have outlasted ThreadRecord::kRestartTimeout.
}

}  // namespace epochfs::fuse
