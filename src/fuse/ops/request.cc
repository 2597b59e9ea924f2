#include "fuse/ops/request.h"

#include "fuse/caller/open_flags.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kSignalCheckInterval = 100ms;

Task<> ServeRequest(fuse_req_t handle, const LatencyHistogram& latency,
                    absl::FunctionRef<Task<Status>(Request&)> handler) {
  ApplyTableHits(GetMountState(handle), fuse_req_ctx(handle)->pid);
  Request request(handle);
  Runtime& runtime = request.mount().runtime;
  const TimePoint start_time = runtime.GetTime();
  request.mount().session.reply_writers().RecordRequest(request.thread_id(), start_time);
  const Status status = co_await handler(request);
  int error_number = status ? 0 : ToErrno(status.error().code);
  // The kernel has allowed the call, and repeats it after ESTALE.
  if ((error_number == EACCES || error_number == EPERM) && request.RefreshCaller())
    error_number = ESTALE;
  if (error_number == EIO) LOG(kWarning, "returning EIO: {}", status.error().message);
  if (error_number == ESTALE) {
    request.RecordRestart();
    request.mount().directory_timeouts.SuspendAllTimeouts();
  }
  request.Reply(fuse_reply_err, error_number);
  latency.Observe(runtime.GetTime() - start_time);
}

}  // namespace

Request::Request(fuse_req_t handle)
    : CallingThread(GetMountState(handle).callers, fuse_req_ctx(handle)->pid),
      handle_(handle),
      mount_(GetMountState(handle)),
      caller_(ReadCredentials(/*may_be_cached=*/true)) {
  fuse_req_interrupt_func(handle, HandleInterrupt, this);
}

bool Request::KeepAdmission() {
  thread().trace.admission = previous_trace().admission;
  return previous_trace().admission != DirectoryGate::Admission{};
}

void Request::BeginDirectoryChange(KernelNode directory, bool is_removal) {
  // Parallel removals are limited by the event loop. See journal/tree-commands.md.
  if (!is_removal) mount_.session.reply_writers().RecordDirectoryChange();
  directory_change_ = mount_.directory_gate.BeginChange(
      directory.inode(), thread_id(), previous_trace().admission, mount_.dispatcher.queue_delay());
}

Status Request::CheckMayInspectCaller(std::string_view operation_name) {
  const bool is_read_only = operation_name == "open" && !IsWritable(open_flags_);
  if (is_writeback_ || (thread_id() != 0 && (is_read_only || mount_.has_write_privileges)))
    return {};
  const std::string_view reason =
      thread_id() == 0
          ? "its process is outside the PID namespace of this mount; mount in the host's"
          : "this mount was started read-only and without privileges; mount it again with sudo";
  if (!std::exchange(mount_.has_refused_caller, true))
    LOG(kWarning, "refusing operation={} of uid={}: {}", operation_name, caller_.uid(), reason);
  return MakeError(ErrorCode::kAccessDenied, "{}", reason);
}

void Request::HandleInterrupt(fuse_req_t /*handle*/, void* request) {
  static_cast<Request*>(request)->interrupted_.Set();
  static_cast<Request*>(request)->ScheduleFatalSignalCheck();
}

Credentials Request::ReadCredentials(bool may_be_cached) const {
  const fuse_ctx& header = *fuse_req_ctx(handle_);
  const CredentialCache::Key key(header.pid, header.uid, header.gid);
  if (!may_be_cached) mount_.credential_cache.ExpireEntry(key);
  Credentials credentials = mount_.credential_cache.GetCredentials(key, mount_.runtime.GetTime());
  credentials.set_umask(header.umask);
  return credentials;
}

bool Request::RefreshCaller() {
  if (is_answered()) return false;
  const std::string previous_caller = caller_.SerializeAsString();
  caller_ = ReadCredentials(/*may_be_cached=*/false);
  return caller_.SerializeAsString() != previous_caller;
}

// The check repeats, because the kernel reports only the first signal.
void Request::ScheduleFatalSignalCheck() {
  Runtime& runtime = mount_.runtime;
  runtime.StartTimer(signal_check_timer_, runtime.GetDeadline(kSignalCheckInterval), [this] {
    if (handle_ == nullptr) return;
    if (inspector().HasFatalSignalPending(thread_id()) &&
        (!abandonment_handler_ || abandonment_handler_())) {
      Abandon();
    } else {
      ScheduleFatalSignalCheck();
    }
  });
}

void Request::Abandon() {
  if (is_mutation_) abandonment_guards_.push_back(client().RecordAbandonedMutation());
  for (const uint64_t file_handle : file_handles_)
    abandonment_guards_.push_back(mount_.abandoned_requests.Begin(file_handle));
  Reply(fuse_reply_err, EINTR);
}

bool IsMutation(std::string_view operation_name) {
  // An open can truncate.
  constexpr auto kNames = std::to_array<std::string_view>(
      {"copy_file_range", "create", "fallocate", "link", "mkdir", "mknod", "open", "removexattr",
       "rename", "rmdir", "setattr", "setxattr", "symlink", "unlink", "write"});
  return std::ranges::count(kNames, operation_name) > 0;
}

void StartRequest(fuse_req_t handle, const LatencyHistogram& latency,
                  absl::FunctionRef<Task<Status>(Request&)> handler) {
  GetMountState(handle).requests.Spawn(ServeRequest(handle, latency, handler));
}

}  // namespace epochfs::fuse
