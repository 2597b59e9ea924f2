#include "support/simulation/simulated_process.h"

#include <algorithm>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr int64_t kPpmScale = 1'000'000;
constexpr Duration kWakeupLatency = 1us;
constexpr Duration kMaxWakeupDelay = 1h;  // Keeps the drift arithmetic from overflowing.
constexpr Duration kInitialWallTime = 1'800'000'000s;

}  // namespace

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string name,
                                   SimulatedProcessOptions options)
    : simulator_(simulator),
      name_(std::move(name)),
      options_(options),
      clock_origin_(simulator.random().DrawDuration({1h, 100h})),
      disk_(*this, simulator.random()) {}

void SimulatedProcess::Start(MainFunction main_function) {
  const bool is_first_start = is_running_ && !main_function_;
  main_function_ = std::move(main_function);
  if (is_first_start) {
    RunMainFunction();
  } else {
    Restart();
  }
}

void SimulatedProcess::Restart() {
  Crash();
  is_restart_pending_ = IsExecuting();
  if (!is_restart_pending_) RunMainFunction();
}

void SimulatedProcess::RunMainFunction() {
  LOG(kInfo, "starting process={}", name_);
  is_running_ = true;
  if (!std::exchange(has_power_, true)) simulator_.network().TransmitAll();
  if (main_function_) tasks_.Spawn([this, function = main_function_] { return function(*this); });
}

void SimulatedProcess::Crash() {
  if (is_running_) LOG(kInfo, "crashing process={} has_power={}", name_, has_power_);
  is_running_ = false;
  is_paused_ = false;
  is_restart_pending_ = false;
  if (IsExecuting()) {
    RequestWakeup(GetTime());
  } else {
    tasks_.Cancel();
  }
}

void SimulatedProcess::CutPower() {
  has_power_ = false;
  simulator_.network().DropSockets(*this);
  Crash();
  for (const std::string& path : disk_.ListFiles()) {
    disk_.FindFile(path)->LoseUnsyncedWrites(simulator_.random());
  }
}

void SimulatedProcess::CrashAtTracePoint(std::string name, uint64_t occurrence) {
  simulator_.AddTracePointObserver(
      [this, name = std::move(name), occurrence, count = uint64_t{0}](
          SimulatedProcess& process, std::string_view reached_name) mutable {
        if (&process == this && reached_name == name && ++count == occurrence) Crash();
      });
}

void SimulatedProcess::Resume() {
  wakeups_until_pause_ = 0;
  is_paused_ = false;
  RequestWakeup(GetTime());
}

TimePoint SimulatedProcess::ToLocalTime(Duration elapsed) const {
  const auto drift = __int128{elapsed.count()} * options_.clock_drift_ppm;
  return clock_origin_ + elapsed +
         Duration(drift == 0 ? 0 : static_cast<int64_t>(drift / kPpmScale));
}

TimePoint SimulatedProcess::GetTime() { return ToLocalTime(simulator_.elapsed()); }

int64_t SimulatedProcess::GetWallTimeNs() {
  return (kInitialWallTime + (GetTime() - clock_origin_) + wall_clock_skew_).count();
}

uint64_t SimulatedProcess::GetRandom(uint64_t bound) {
  return simulator_.random().DrawInteger(bound);
}

std::string SimulatedProcess::GetSecureRandomBytes(size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, [this] { return static_cast<char>(GetRandom(256)); });
  return bytes;
}

Task<> SimulatedProcess::RunOnWorker(std::move_only_function<void()> function) {
  constexpr uint64_t kMaxDurationMs = 50;
  function();
  co_await Sleep(GetRandom(kMaxDurationMs) * 1ms);
}

void SimulatedProcess::ReachTracePoint(std::string_view name) {
  if (!is_running_) return;
  is_reporting_ = true;
  simulator_.ReportTracePoint(*this, name);
  is_reporting_ = false;
}

void SimulatedProcess::RecordAuditEvent(const AuditEvent& event) {
  if (!is_running_) return;
  is_reporting_ = true;
  simulator_.ReportAuditEvent(*this, event);
  is_reporting_ = false;
}

Result<std::unique_ptr<Listener>> SimulatedProcess::Listen(const Address& address) {
  return simulator_.network().Listen(*this, address);
}

Task<Result<std::unique_ptr<Connection>>> SimulatedProcess::Connect(Address address) {
  return simulator_.network().Connect(*this, std::move(address));
}

bool SimulatedProcess::IsExecuting() const {
  return simulator_.current_process_ == this || is_reporting_;
}

void SimulatedProcess::RequestWakeup(TimePoint deadline) {
  if (simulator_.current_process_ == this) return;  // HandleWakeup schedules the next one.
  const TimePoint now = GetTime();
  const Duration local_delay = std::clamp(deadline, now, now + kMaxWakeupDelay) - now;
  const Duration delay = local_delay * kPpmScale / (kPpmScale + options_.clock_drift_ppm);
  simulator_.ScheduleWakeup(*this,
                            simulator_.elapsed() + delay + kWakeupLatency + scheduling_delay_);
}

void SimulatedProcess::HandleWakeup() {
  wakeup_time_ = Duration::max();
  if (is_running_ && !is_paused_) {
    simulator_.current_process_ = this;
    const std::optional<TimePoint> deadline = RunUntilIdle();
    simulator_.current_process_ = nullptr;
    if (deadline) RequestWakeup(*deadline);
    if (wakeups_until_pause_ > 0 && --wakeups_until_pause_ == 0 && is_running_) Pause();
  }
  if (is_restart_pending_) {
    Restart();
  } else if (!is_running_) {
    tasks_.Cancel();
  }
}

}  // namespace epochfs
