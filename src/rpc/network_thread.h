// An event loop that serves some of an RpcServer's connections: their system calls, checksums,
// decoding and encoding. Handlers stay on the server's own loop. See journal/multi-core-shard.md.
#pragma once

#include <functional>
#include <thread>

#include "runtime/system_runtime.h"

namespace epochfs {

class NetworkThread {
 public:
  // Runs `serve` on a new loop until this object is destroyed.
  NetworkThread(SystemRuntime& handler_runtime, std::function<Task<>(Runtime&)> serve);
  ~NetworkThread();

  // Returns nullptr on any other thread.
  static NetworkThread* GetCurrent();
  // Runs `task` on the handlers' loop. Tasks and completions cross in one batch per loop iteration.
  Task<> RunHandler(Task<> task);

 private:
  struct Job {
    Task<> task;
    Condition finished;
  };
  // Belongs to the thread that adds jobs.
  struct JobQueue {
    void AddJob(Job& job);
    std::vector<Job*> jobs;
    Condition job_added;
  };

  Task<> ForwardJobs(JobQueue& queue, Runtime& source, SystemRuntime& destination,
                     void (NetworkThread::*receive)(Job&));
  void StartJob(Job& job);
  void FinishJob(Job& job);

  SystemRuntime& handler_runtime_;
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  // Shared with posted batches, which may outlive this object.
  std::shared_ptr<std::atomic<bool>> is_stopped_ = std::make_shared<std::atomic<bool>>();
  JobQueue new_jobs_;
  JobQueue finished_jobs_;
  Event stop_requested_;
  TaskScope handler_tasks_;
  std::thread thread_;
};

}  // namespace epochfs
