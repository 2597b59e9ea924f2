#pragma once

#include <functional>
#include <string>

#include "runtime/network.h"
#include "runtime/runtime.h"
#include "support/simulation/simulated_disk.h"

namespace epochfs {

class Simulator;

struct SimulatedProcessOptions {
  int64_t clock_drift_ppm = 0;  // The rate error of the process's clocks.
};

// A process that is alone on its machine: a Runtime, with a host name and a disk that persist
// across restarts. Its event loop works from construction on, with or without Start.
//
// A process that crashes during its own event (from a trace point, for example) has no further
// effect on its disk or the network, and its tasks are destroyed when that event ends.
class SimulatedProcess final : public Runtime, private Network {
 public:
  using MainFunction = std::function<Task<>(Runtime&)>;

  SimulatedProcess(Simulator& simulator, std::string name, SimulatedProcessOptions options);

  const std::string& name() const { return name_; }
  Address GetAddress(uint16_t port) const { return fmt::format("{}:{}", name_, port); }
  bool is_running() const { return is_running_; }  // Also true while it is paused.
  bool is_paused() const { return is_paused_; }
  bool has_power() const { return has_power_; }

  // Runs `main_function` now, until its first suspension, and again at each Restart. The state that
  // a crash loses must live in its coroutine frame.
  void Start(MainFunction main_function);
  // Crashes the process if it is running, then runs its main function again.
  void Restart();
  // Starts another task or coroutine lambda that a crash cancels.
  template <typename Work>
  void Spawn(Work work) {
    tasks_.Spawn(std::move(work));
  }

  // SIGKILL: destroys the tasks and closes the connections. Unsynced file writes survive.
  void Crash();
  // Also loses unsynced writes. Peers notice nothing until they send to the restarted machine.
  void CutPower();
  // Calls Crash once, at this process's `occurrence`-th ReachTracePoint(name) from now.
  void CrashAtTracePoint(std::string name, uint64_t occurrence = 1);
  // SIGSTOP and SIGCONT. Clocks advance, and connections are accepted and buffer data meanwhile.
  void Pause() { is_paused_ = true; }
  void Resume();
  // Calls Pause after `count` more wake-ups, so its tasks stop at whatever suspensions they have
  // reached by then. Resume cancels it.
  void PauseAfterWakeups(uint64_t count) { wakeups_until_pause_ = count; }
  // Delays each wake-up, as on an overloaded machine.
  void SetSchedulingDelay(Duration delay) { scheduling_delay_ = delay; }
  void SetWallClockSkew(Duration skew) { wall_clock_skew_ = skew; }
  // Only changes the result of GetDescriptorLimit.
  void SetDescriptorLimit(size_t limit) { descriptor_limit_ = limit; }

  // Returns the value of GetTime when Simulator::elapsed is `elapsed`.
  TimePoint ToLocalTime(Duration elapsed) const;

  TimePoint GetTime() override;
  int64_t GetWallTimeNs() override;
  uint64_t GetRandom(uint64_t bound) override;
  std::string GetSecureRandomBytes(size_t size) override;
  Network& network() override { return *this; }
  SimulatedDisk& disk() override { return disk_; }
  size_t GetDescriptorLimit() override { return descriptor_limit_; }
  Task<> RunOnWorker(std::move_only_function<void()> function) override;
  void ReachTracePoint(std::string_view name) override;
  void RecordAuditEvent(const AuditEvent& event) override;

 private:
  friend class Simulator;

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override;
  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override;
  void RequestWakeup(TimePoint deadline) override;
  void HandleWakeup();
  bool IsExecuting() const;
  void RunMainFunction();

  Simulator& simulator_;
  std::string name_;
  SimulatedProcessOptions options_;
  TimePoint clock_origin_;
  Duration wall_clock_skew_{};
  Duration scheduling_delay_{};
  size_t descriptor_limit_ = size_t{1} << 20;
  uint64_t wakeups_until_pause_ = 0;
  Duration wakeup_time_ = Duration::max();  // Queued wake-ups with another time are obsolete.
  bool is_running_ = true;
  bool is_paused_ = false;
  bool has_power_ = true;
  bool is_restart_pending_ = false;
  bool is_reporting_ = false;  // A task of this process is on the stack, below an observer.
  SimulatedDisk disk_;
  MainFunction main_function_;
  TaskScope tasks_;
};

}  // namespace epochfs
