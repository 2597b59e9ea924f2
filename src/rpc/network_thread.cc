#include "rpc/network_thread.h"

namespace epochfs {
namespace {

thread_local NetworkThread* current_thread = nullptr;

}  // namespace

NetworkThread::NetworkThread(SystemRuntime& handler_runtime, std::function<Task<>(Runtime&)> serve)
    : handler_runtime_(handler_runtime) {
  handler_tasks_.Spawn(
      ForwardJobs(finished_jobs_, handler_runtime_, *runtime_, &NetworkThread::FinishJob));
  thread_ = std::thread([this, serve = std::move(serve)] {
    current_thread = this;
    const auto run = [&]() -> Task<> {
      TaskScope tasks;
      tasks.Spawn(ForwardJobs(new_jobs_, *runtime_, handler_runtime_, &NetworkThread::StartJob));
      tasks.Spawn(serve(*runtime_));
      co_await stop_requested_.Wait();
    };
    runtime_->Run(run());
  });
}

NetworkThread::~NetworkThread() {
  *is_stopped_ = true;
  handler_tasks_.Cancel();  // They refer to the frames of the thread's tasks.
  runtime_->Post([this] { stop_requested_.Set(); });
  thread_.join();
}

NetworkThread* NetworkThread::GetCurrent() { return current_thread; }

Task<> NetworkThread::RunHandler(Task<> task) {
  Job job{.task = std::move(task)};
  new_jobs_.AddJob(job);
  co_await job.finished.Wait();
}

void NetworkThread::JobQueue::AddJob(Job& job) {
  jobs.push_back(&job);
  job_added.NotifyAll();
}

Task<> NetworkThread::ForwardJobs(JobQueue& queue, Runtime& source, SystemRuntime& destination,
                                  void (NetworkThread::*receive)(Job&)) {
  while (true) {
    while (queue.jobs.empty()) co_await queue.job_added.Wait();
    co_await source.WaitForIdle();
    destination.Post(
        [this, receive, is_stopped = is_stopped_, jobs = std::exchange(queue.jobs, {})] {
          if (*is_stopped) return;
          for (Job* job : jobs) (this->*receive)(*job);
        });
  }
}

void NetworkThread::StartJob(Job& job) {
  handler_tasks_.Spawn([](Job& started_job, Task<> task, JobQueue& finished_jobs) -> Task<> {
    co_await task;
    finished_jobs.AddJob(started_job);
  }(job, std::move(job.task), finished_jobs_));
}

void NetworkThread::FinishJob(Job& job) { job.finished.NotifyAll(); }

}  // namespace epochfs
