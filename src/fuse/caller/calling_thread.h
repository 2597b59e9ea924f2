// The thread behind one request. The code that depends on what that thread is doing takes this
// class instead of a Request, so that a unit test can script it.
#pragma once

#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/keyed_workers.h"
#include "fuse/caller/revocable_store.h"
#include "fuse/caller/thread_record.h"
#include "runtime/compute_on_worker.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// What the calling threads of one mount share.
struct CallerContext {
  Runtime& runtime;
  CallerInspector& inspector;
  WorkerReference workers;
  KeyedWorkers path_readers{workers, /*max_count_per_key=*/8};       // By uid.
  KeyedWorkers buffer_readers{workers, /*max_count_per_key=*/1024};  // By uid.
  KeyedWorkers call_readers{workers, /*max_count_per_key=*/1};       // By thread id.
  int device = -1;  // Of the FUSE connection. An abort releases all threads without a reply.
  ThreadTable threads{};
  TimePoint next_refusal_warning_time{};
};

// The kernel pins a thread only until its request is answered. Afterwards, its id can name another
// process or program. So only this class accesses a caller's memory; see journal/caller-access.md.
class CallingThread {
 public:
  // Reading a caller's memory can block on a page fault that waits for its request.
  static constexpr Duration kMemoryReadTimeout = 5s;

  CallingThread(CallerContext& context, pid_t thread_id)
      : context_(context), thread_(context.threads.GetRecord(thread_id)) {}
  CallingThread(const CallingThread&) = delete;
  virtual ~CallingThread() = default;

  // If so, the thread can be in another call, and its memory can belong to another program.
  virtual bool is_answered() const = 0;
  virtual const Credentials& caller() const = 0;

  CallerContext& context() const { return context_; }
  CallerInspector& inspector() const { return context_.inspector; }
  ThreadRecord& thread() const { return *thread_; }
  const std::shared_ptr<ThreadRecord>& shared_thread() const { return thread_; }
  pid_t thread_id() const { return thread_->thread_id(); }
  // See ThreadRecord::RecordRestart.
  void RecordRestart() { thread_->RecordRestart(inspector().ReadClock()); }
  bool IsRestarted() const { return thread_->IsRestarted(inspector().ReadClock()); }

  // What the thread's previous request has left. It ends with this one unless it is stored again.
  ThreadRecord::RequestTrace& previous_trace() { return previous_trace_; }
  LookupHistory& lookup_history() { return previous_trace_.lookup_history; }
  // Hides this request from the thread's next one, which then sees the previous request's trace.
  void KeepTrace() { thread_->trace = previous_trace_; }

  // Runs `function(inspector, thread_id)` on one of the user's `workers`, until `cancellation`
  // ends. Returns nullopt after that, and unless the thread was pinned throughout.
  template <typename Function>
  Task<std::optional<std::invoke_result_t<Function, CallerInspector&, pid_t>>> InspectMemoryUntil(
      Function function, KeyedWorkers& workers, Task<> cancellation) const {
    if (is_answered()) co_return std::nullopt;
    KeyedWorkers::Share share = workers.GetShare(caller().uid());
    auto result = co_await RunUntil(
        ComputeOnWorker(share,
                        std::bind_front(std::move(function), std::ref(inspector()), thread_id())),
        std::move(cancellation));
    if (!IsPinned()) co_return std::nullopt;
    co_return result;
  }

  // The same for buffers, with kMemoryReadTimeout.
  template <typename Function>
  auto InspectMemory(Function function) const {
    return InspectMemoryUntil(std::move(function), context_.buffer_readers,
                              context_.runtime.Sleep(kMemoryReadTimeout));
  }

  // The same without a timeout, for memory that the call itself will wait for.
  template <typename Function>
  auto InspectCallMemory(Function function) const {
    return InspectMemoryUntil(std::move(function), context_.buffer_readers, WaitUntilAnswered());
  }

  // Copies `data` to `buffers`, and returns whether their current pages have all of it. Call it at
  // most once.
  Task<bool> StoreInMemory(Bytes data, std::vector<iovec> buffers);

  // ReadSystemCallOrUnknown for a lookup, which reads /proc only once.
  Task<SystemCall> ReadLookupCall();

  // For a caller that concludes from /proc that the thread has its reply. No other thread may then
  // write that later.
  void RequireImmediateReply() { needs_immediate_reply_ = true; }
  bool needs_immediate_reply() const { return needs_immediate_reply_; }

  // For a write that replaces bytes which an earlier request of its call has applied. It is no
  // append.
  void MarkAsCorrection() { is_correction_ = true; }
  bool is_correction() const { return is_correction_; }

  // Logs why the call fails, at most once a minute for each mount.
  void LogRefusal(InodeId inode, std::string_view reason) const;

 protected:
  // Call before any reply.
  void RevokeStore() const {
    if (store_) store_->Revoke();
  }

 private:
  bool IsPinned() const;
  Task<> WaitUntilAnswered() const {
    while (!is_answered()) co_await context_.runtime.Sleep(kMemoryReadTimeout);
  }

  CallerContext& context_;
  std::shared_ptr<ThreadRecord> thread_;
  bool needs_immediate_reply_ = false;
  bool is_correction_ = false;
  ThreadRecord::RequestTrace previous_trace_ = thread_->BeginRequest(inspector().ReadClock());
  std::optional<SystemCall> lookup_call_;
  std::shared_ptr<RevocableStore> store_;  // While a worker may use it.
};

// Waits until the thread has blocked. Fails if it is killed meanwhile. For a flush or a page read,
// which can be part of an execve or outlast its call, use ReadBlockedCall instead.
Task<Result<SystemCall>> ReadSystemCall(CallingThread& request, InodeId inode);
// The same, but returns an unknown call instead of failing.
Task<SystemCall> ReadSystemCallOrUnknown(CallingThread& request, InodeId inode);
// io_uring can run a transfer at the end of any call of its thread, and /proc then still shows that
// call. So pass a call through this before its arguments decide what a request writes or returns.
// It reads the thread's kernel stack, which is too slow for every request.
// Without that stack, it assumes io_uring, whose queue need not show in /proc. Fails if it is
// killed.
Task<Result<SystemCall>> ConfirmSystemCall(CallingThread& request, SystemCall call);
// The check of the stack alone. Returns nullopt if that is unreadable.
std::optional<bool> IsInterruptedByIoUring(CallingThread& request, const SystemCall& call);

}  // namespace epochfs::fuse
