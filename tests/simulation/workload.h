// Workloads that check every result while they run concurrently on all clients of a cluster.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "simulation/feed_verifier.h"
#include "support/simulation/simulator.h"

namespace epochfs {

// Requires the directories /a to /d.
class Workload {
 public:
  struct Context {
    Simulator& simulator;
    FeedVerifier& feed;
  };

  explicit Workload(Context context)
      : simulator_(context.simulator), random_(simulator_.random()), feed_(context.feed) {}
  virtual ~Workload() = default;

  virtual Task<Status> CreateFiles(Client& /*client*/) { co_return {}; }
  // Executes a few operations, and fails the test if a result is wrong. Steps run concurrently, and
  // are cancelled if their client crashes. An operation that returns kIo may have taken effect.
  virtual Task<Status> RunStep(Client& client) = 0;
  // Whether a step may also be cancelled while its client continues.
  virtual bool is_cancellable() const { return true; }
  // Fails the test unless `client` observes every mutation that was acknowledged before the call.
  virtual Task<Status> VerifyState(Client& /*client*/) { co_return {}; }

 protected:
  static constexpr size_t kRecordSize = 512;

  // Repeats `value`, so that DecodeRecord fails the test for a torn record.
  static std::string EncodeRecord(uint64_t value, size_t size = kRecordSize);
  static uint64_t DecodeRecord(std::string_view record, size_t size = kRecordSize);
  std::string DrawDirectory() { return fmt::format("/{}", "abcd"[random_.DrawInteger(4)]); }
  // Usually returns at once, and sometimes after a delay that can span a fault.
  Task<> SleepOccasionally();

  Simulator& simulator_;
  RandomSource& random_;
  FeedVerifier& feed_;
};

using Workloads = std::vector<std::unique_ptr<Workload>>;

// Overwrites, truncations, appends, extended attributes and replacement by rename.
void AddContentWorkloads(Workload::Context context, Workloads& workloads);
// Clones of files that are being overwritten and removed.
void AddCloneWorkloads(Workload::Context context, Workloads& workloads);
// Creation, hard links, renames, removal and locks.
void AddCodedFileWorkloads(Workload::Context context, Workloads& workloads);
void AddNamespaceWorkloads(Workload::Context context, Workloads& workloads);

}  // namespace epochfs
