#include "support/simulation/simulator.h"

#include <ranges>

namespace epochfs {

Simulator::Simulator(uint64_t seed)
    : seed_(seed),
      seed_trace_(__FILE__, __LINE__, fmt::format("reproduce with EPOCHFS_SEED={}", seed)),
      random_(seed) {
  AddProcess("driver");
  SetLogPrefixFunction([this] {
    return fmt::format("{:11.6f} [{}]", ToSeconds(elapsed_),
                       (current_process_ != nullptr ? *current_process_ : driver()).name());
  });
}

Simulator::~Simulator() {
  Shutdown();
  SetLogPrefixFunction(nullptr);
}

SimulatedProcess& Simulator::AddProcess(std::string name, SimulatedProcessOptions options) {
  CHECK(FindProcess(name) == nullptr, "duplicate process name={}", name);
  return *processes_.emplace_back(
      std::make_unique<SimulatedProcess>(*this, std::move(name), options));
}

SimulatedProcess* Simulator::FindProcess(std::string_view name) {
  const auto process = std::ranges::find(processes_, name, &SimulatedProcess::name);
  return process != processes_.end() ? process->get() : nullptr;
}

void Simulator::Shutdown() {
  trace_point_observers_.clear();
  audit_observers_.clear();
  for (const auto& process : std::views::reverse(processes_)) {
    process->Crash();
    process->main_function_ = nullptr;
  }
}

void Simulator::Run(Task<> task, Duration timeout) {
  TaskScope scope;
  scope.Spawn(std::move(task));
  if (!RunUntil([&] { return scope.empty(); }, timeout)) {
    ADD_FAILURE() << "the task did not end within " << ToSeconds(timeout) << " s of virtual time";
  }
}

void Simulator::RunFor(Duration duration) {
  std::ignore = RunUntil([] { return false; }, duration);
}

bool Simulator::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  CHECK(current_process_ == nullptr, "a task called a Run method of the simulator");
  const Duration deadline = elapsed_ + timeout;
  RunReadyTasks();
  while (!predicate()) {
    if (wakeups_.empty() || wakeups_.top().time > deadline) {
      elapsed_ = deadline;
      return false;
    }
    const Wakeup wakeup = wakeups_.top();
    wakeups_.pop();
    if (wakeup.time != wakeup.process->wakeup_time_) continue;
    elapsed_ = wakeup.time;
    wakeup.process->HandleWakeup();
    RunReadyTasks();
  }
  return true;
}

Task<bool> Simulator::WaitUntil(std::function<bool()> predicate, Duration timeout) {
  const Duration deadline = elapsed_ + timeout;
  while (!predicate()) {
    if (elapsed_ >= deadline) co_return false;
    co_await driver().Sleep(1ms);
  }
  co_return true;
}

uint64_t Simulator::GetTracePointCount(std::string_view name) const {
  const auto entry = trace_point_counts_.find(name);
  return entry != trace_point_counts_.end() ? entry->second : 0;
}

void Simulator::AddTracePointObserver(TracePointObserver observer) {
  trace_point_observers_.push_back(std::move(observer));
}

void Simulator::AddAuditObserver(AuditObserver observer) {
  audit_observers_.push_back(std::move(observer));
}

void Simulator::ScheduleWakeup(SimulatedProcess& process, Duration time) {
  if (time >= process.wakeup_time_) return;
  process.wakeup_time_ = time;
  wakeups_.push({.time = time, .sequence = next_wakeup_sequence_++, .process = &process});
}

void Simulator::ReportTracePoint(SimulatedProcess& process, std::string_view name) {
  auto entry = trace_point_counts_.find(name);
  if (entry == trace_point_counts_.end()) entry = trace_point_counts_.emplace(name, 0).first;
  ++entry->second;
  LOG(kDebug, "trace point {}", name);
  for (const auto& observer : trace_point_observers_) observer(process, name);
}

void Simulator::ReportAuditEvent(const SimulatedProcess& process, const AuditEvent& event) {
  for (const auto& observer : audit_observers_) observer(process, event);
}

}  // namespace epochfs
