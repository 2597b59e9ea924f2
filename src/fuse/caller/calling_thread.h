// The thread behind one request. The code that depends on what that thread is doing takes this
// class instead of a Request, so that a unit test can script it.
#pragma once

#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/thread_record.h"
#include "runtime/compute_on_worker.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// Refers to a Runtime or a WorkerPool.
class WorkerReference {
 public:
  template <typename Executor>
  explicit WorkerReference(Executor* executor)
      : run_(std::bind_front(&Executor::RunOnWorker, executor)) {}
  Task<> RunOnWorker(std::move_only_function<void()> function) { return run_(std::move(function)); }

 private:
  std::function<Task<>(std::move_only_function<void()>)> run_;
};

// What the calling threads of one mount share.
struct CallerContext {
  Runtime& runtime;
  CallerInspector& inspector;
  WorkerReference path_readers;
  WorkerReference buffer_readers;
  ThreadTable threads{};
  TimePoint next_refusal_warning_time{};
};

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

  // Runs `function(inspector, thread_id)` on a worker. Returns nullopt after kMemoryReadTimeout.
  template <typename Function>
  auto InspectMemory(Function function) const {
    return context_.runtime.RunWithTimeout(RunInspection(std::move(function)), kMemoryReadTimeout);
  }

  // The same for memory that the call itself will wait for. Returns nullopt once it is answered.
  template <typename Function>
  auto InspectCallMemory(Function function) const {
    return RunUntil(RunInspection(std::move(function)), WaitUntilAnswered());
  }

  // ReadSystemCallOrUnknown for a lookup, which reads /proc only once.
  Task<SystemCall> ReadLookupCall();

  // For a caller that concludes from /proc that the thread has its reply. No other thread may then
  // write that later.
  void RequireImmediateReply() { needs_immediate_reply_ = true; }
  bool needs_immediate_reply() const { return needs_immediate_reply_; }

  // Logs why the call fails, at most once a minute for each mount.
  void LogRefusal(InodeId inode, std::string_view reason) const;

 private:
  template <typename Function>
  Task<std::invoke_result_t<Function, CallerInspector&, pid_t>> RunInspection(
      Function function) const {
    return ComputeOnWorker(
        context_.buffer_readers,
        std::bind_front(std::move(function), std::ref(inspector()), thread_id()));
  }
  Task<> WaitUntilAnswered() const {
    while (!is_answered()) co_await context_.runtime.Sleep(kMemoryReadTimeout);
  }

  CallerContext& context_;
  std::shared_ptr<ThreadRecord> thread_;
  bool needs_immediate_reply_ = false;
  ThreadRecord::RequestTrace previous_trace_ = thread_->BeginRequest(inspector().ReadClock());
  std::optional<SystemCall> lookup_call_;
};

// Waits until the thread has blocked. Fails if it is killed meanwhile.
Task<Result<SystemCall>> ReadSystemCall(CallingThread& request, InodeId inode);
// The same, but returns an unknown call instead of failing.
Task<SystemCall> ReadSystemCallOrUnknown(CallingThread& request, InodeId inode);

}  // namespace epochfs::fuse
