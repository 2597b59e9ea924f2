// Runs many simulated processes on one thread, in virtual time. A seed determines the whole run.
//
//   Simulator simulator(seed);
//   SimulatedProcess& server = simulator.AddProcess("server");
//   server.Start([](Runtime& runtime) -> Task<> {
//     EchoServer echo_server(runtime, "server:7000");
//     EXPECT_OK(co_await echo_server.Run());
//   });
//   simulator.Run([&]() -> Task<> {
//     EchoClient client(simulator.driver(), "server:7000");
//     CO_ASSERT_OK(co_await client.Send("text"));
//     server.CutPower();
//     server.Restart();
//   });
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <string>
#include <vector>

#include "support/assertions.h"
#include "support/simulation/random_source.h"
#include "support/simulation/simulated_network.h"
#include "support/simulation/simulated_process.h"
#include "support/test_seeds.h"

namespace epochfs {

// Declare it before the objects that use its runtimes. Test failures name its seed.
class Simulator {
 public:
  using AuditObserver = std::function<void(const SimulatedProcess&, const AuditEvent&)>;
  using TracePointObserver = std::function<void(SimulatedProcess&, std::string_view name)>;
  using TracePointCounts = std::map<std::string, uint64_t, std::less<>>;
  static constexpr Duration kDefaultTimeout = 10min;

  explicit Simulator(uint64_t seed = 1);
  ~Simulator();

  uint64_t seed() const { return seed_; }

  // `name` is also the host in the process's addresses, as in "name:7000".
  SimulatedProcess& AddProcess(std::string name, SimulatedProcessOptions options = {});
  // Returns nullptr for an unknown name.
  SimulatedProcess* FindProcess(std::string_view name);
  // The process for the test's own tasks and clients. Do not crash or pause it.
  SimulatedProcess& driver() { return *processes_.front(); }
  // Crashes every process, as the destructor does. Call it first if tasks of the processes use
  // objects that are destroyed before the simulator.
  void Shutdown();

  SimulatedNetwork& network() { return network_; }
  RandomSource& random() { return random_; }
  // The true virtual time since construction. Computation takes none; a wake-up takes 1 us.
  Duration elapsed() const { return elapsed_; }

  // The Run methods advance virtual time. Do not call them from a task.

  // Runs until `task` ends, and returns its result. After `timeout` it fails the test, cancels the
  // task and returns kTimeout if T is a Result.
  void Run(Task<> task, Duration timeout = kDefaultTimeout);
  template <typename T>
  T Run(Task<T> task, Duration timeout = kDefaultTimeout) {
    std::optional<T> result;
    Run([&]() -> Task<> { result.emplace(co_await Task<T>(std::move(task))); }, timeout);
    if constexpr (requires { typename T::unexpected_type; }) {
      if (!result) return MakeError(ErrorCode::kTimeout, "the simulated task did not end");
    }
    CHECK(result.has_value(), "the simulated task did not end");
    return *std::move(result);
  }
  // The same for a coroutine lambda.
  template <std::invocable Function>
  auto Run(Function function, Duration timeout = kDefaultTimeout) {
    return Run(function(), timeout);
  }
  void RunFor(Duration duration);
  // Evaluates `predicate` after every event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool RunUntil(const std::function<bool()>& predicate,
                              Duration timeout = kDefaultTimeout);
  // The same inside a task. Evaluates `predicate` every millisecond.
  Task<bool> WaitUntil(std::function<bool()> predicate, Duration timeout = 1min);

  // Totals over all processes and their restarts.
  uint64_t GetTracePointCount(std::string_view name) const;
  const TracePointCounts& trace_point_counts() const { return trace_point_counts_; }
  // Observers run inside the reporting process. They may crash or pause any process.
  void AddTracePointObserver(TracePointObserver observer);
  void AddAuditObserver(AuditObserver observer);

 private:
  friend class SimulatedProcess;

  struct Wakeup {
    Duration time;
    uint64_t sequence;
    SimulatedProcess* process;
    bool operator>(const Wakeup& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  void ScheduleWakeup(SimulatedProcess& process, Duration time);
  void ReportTracePoint(SimulatedProcess& process, std::string_view name);
  void ReportAuditEvent(const SimulatedProcess& process, const AuditEvent& event);

  uint64_t seed_;
  testing::ScopedTrace seed_trace_;
  RandomSource random_;
  Duration elapsed_{};
  uint64_t next_wakeup_sequence_ = 0;
  std::priority_queue<Wakeup, std::vector<Wakeup>, std::greater<>> wakeups_;
  SimulatedProcess* current_process_ = nullptr;
  TracePointCounts trace_point_counts_;
  std::vector<TracePointObserver> trace_point_observers_;
  std::vector<AuditObserver> audit_observers_;
  SimulatedNetwork network_{*this};
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

}  // namespace epochfs
