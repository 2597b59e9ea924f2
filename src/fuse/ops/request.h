// Runs libfuse's callbacks as coroutines.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/metrics.h"
#include "fuse/ops/mount_state.h"

namespace epochfs::fuse {

// One request of the kernel. It is answered exactly once.
//
// As on a local disk, only a fatal signal ends a call early: after any other signal, EINTR would
// make the caller repeat a mutation that may still take effect. The handler runs to its end in
// both cases, and a lock wait uses WaitForInterrupt.
class Request final : public CallingThread {
 public:
  explicit Request(fuse_req_t handle);
  ~Request() override { Reply(fuse_reply_err, EIO); }

  MountState& mount() const { return mount_; }
  Client& client() const { return mount_.client; }
  // Reads the caller's credentials again, and returns whether they have changed. A request must
  // start with this if its call may use a descriptor, because ESTALE restarts only calls by path.
  bool RefreshCaller();
  const Credentials& caller() const override { return caller_; }
  bool is_answered() const override { return handle_ == nullptr; }
  bool is_mutation() const { return is_mutation_; }
  // These two tell what must wait for the handler if a fatal signal ends the call early.
  void MarkAsMutation() { is_mutation_ = true; }
  template <typename Argument>
  void RecordFileHandle(Argument argument) {
    if constexpr (std::is_same_v<Argument, fuse_file_info*>) {
      if (argument == nullptr) return;
      file_handles_.push_back(argument->fh);
      is_writeback_ = argument->writepage != 0;
      open_flags_ = argument->flags;
    }
  }
  // Call after those two, for a mutation. Fails with kAccessDenied if the mount cannot inspect the
  // caller, and so could give it a wrong result. A writeback has no caller, and always passes.
  Status CheckMayInspectCaller(std::string_view operation_name);
  // `handler` runs before a fatal signal ends the call, and prevents that by returning false.
  void SetAbandonmentHandler(std::function<bool()> handler) {
    abandonment_handler_ = std::move(handler);
  }

  // Calls one of libfuse's fuse_reply_ functions. Returns false if the kernel no longer waits.
  template <typename Function, typename... Arguments>
  bool Reply(Function function, Arguments... arguments) {
    if (handle_ == nullptr) return false;
    RevokeStore();
    UpdateTableCaller(mount_, thread(), caller_);
    if (threaded_reply_data_ && !needs_immediate_reply() && mount_.session.ShouldThreadReplies())
      mount_.session.AllowThreadedNextReply(*std::move(threaded_reply_data_));
    return function(std::exchange(handle_, nullptr), arguments...) == 0;
  }
  // Lets another thread write the reply later. To the kernel that is a delayed caller, but /proc
  // shows the caller blocked meanwhile, so nothing may infer from that that it has the reply.
  // `data` is empty, or owns the last parts of the reply that follows at once.
  void AllowThreadedReply(BytesList data = {}) { threaded_reply_data_ = std::move(data); }
  // For a lookup or a getattr, which can come between a call's admission and its change. Returns
  // whether the call is admitted.
  bool KeepAdmission();
  // Call at the start of a request that changes entries of `directory`. `is_removal` is for an
  // unlink or an rmdir.
  void BeginDirectoryChange(KernelNode directory, bool is_removal = false);
  // Waits until the caller receives any signal.
  Task<> WaitForInterrupt() { return interrupted_.Wait(); }

 private:
  static void HandleInterrupt(fuse_req_t handle, void* request);
  Credentials ReadCredentials(bool may_be_cached) const;
  void ScheduleFatalSignalCheck();
  void Abandon();

  fuse_req_t handle_;  // Null once the request is answered.
  MountState& mount_;
  Credentials caller_;
  std::optional<BytesList> threaded_reply_data_;
  DirectoryGate::Guard directory_change_;
  bool is_mutation_ = false;
  bool is_writeback_ = false;
  int open_flags_ = 0;
  absl::InlinedVector<uint64_t, 2> file_handles_;
  std::vector<PendingOperations::Guard> abandonment_guards_;
  std::function<bool()> abandonment_handler_;
  Event interrupted_;
  Timer signal_check_timer_;
};

inline LatencyHistogram MakeRequestHistogram(const char* operation_name) {
  return LatencyHistogram("epochfs_mount_request_seconds",
                          "Time to answer a request of the kernel.", {"operation", operation_name});
}

// Returns whether the operation can change a file or a name.
bool IsMutation(std::string_view operation_name);

// Runs `handler` until its first suspension. Unless it replies itself, its Status is the reply.
void StartRequest(fuse_req_t handle, const LatencyHistogram& latency,
                  absl::FunctionRef<Task<Status>(Request&)> handler);

inline Task<Status> ReturnStatus(Status status) { co_return status; }

// Converts a first argument that is a node id to its inode id, unless `Handler` takes a KernelNode.
template <auto Handler, typename First, typename... Rest>
Task<Status> CallHandler(Request& request, First first, Rest... rest) {
  if constexpr (std::is_same_v<First, fuse_ino_t> &&
                !std::is_invocable_v<decltype(Handler), Request&, KernelNode, Rest...>) {
    first = ToInteger(KernelNode(first).inode());
  }
  return Handler(request, first, rest...);
}

// Makes `callback` call `Task<Status> Handler(Request&, arguments...)`. Pointer arguments are valid
// only until the handler first suspends, so it takes names as std::string and copies the others.
template <auto Handler, typename... Arguments>
void BindHandler(void (*&callback)(fuse_req_t, Arguments...), const char* operation_name) {
  static const LatencyHistogram kLatency = MakeRequestHistogram(operation_name);
  static const bool kIsMutation = IsMutation(operation_name);
  static const std::string_view kName = operation_name;
  callback = [](fuse_req_t handle, Arguments... arguments) {
    StartRequest(handle, kLatency, [&](Request& request) {
      (request.RecordFileHandle(arguments), ...);
      if (kIsMutation) {
        request.MarkAsMutation();
        if (Status status = request.CheckMayInspectCaller(kName); !status)
          return ReturnStatus(std::move(status));
      }
      return CallHandler<Handler>(request, arguments...);
    });
  };
}

}  // namespace epochfs::fuse
