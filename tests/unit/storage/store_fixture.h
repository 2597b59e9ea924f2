#pragma once

#include "storage/store/local_store.h"
#include "support/simulation/simulator.h"
#include "unit/storage/test_records.h"

namespace epochfs {

// A LocalStore in a simulated process. Segments are named by number.
class StoreFixture {
 public:
  static constexpr const char* kContainerDirectory = "/data/containers";

  explicit StoreFixture(uint64_t seed = 1, uint64_t quota_bytes = 64 * kMiB,
                        uint64_t memory_budget_bytes = 4 * kMiB);
  ~StoreFixture() { simulator_.Shutdown(); }

  static SegmentKey GetKey(uint64_t number) {
    return {static_cast<GroupId>(1 + (number % 3)), SegmentId{number}};
  }

  Simulator& simulator() { return simulator_; }
  SimulatedProcess& process() { return process_; }
  SimulatedDisk& disk() { return process_.disk(); }
  LocalStore& store() { return *store_; }

  // From now on, also after Reopen, as at feature level 2.
  void EnableCommitCopies();
  // Kills the process if it is running, and opens the store again.
  void Reopen();
  // Runs `function` to its end in the store's process.
  void RunInStore(const std::function<Task<>()>& function);
  // Runs `function` repeatedly from the disk's current state, and cuts the power one wake-up later
  // each time, until it reaches its end. Calls `check` after each restart.
  void CutPowerAtEachWakeup(const std::function<Task<>()>& function,
                            const std::function<void()>& check);

  // Requires that the process is not running.
  void RemoveFiles(const std::string& prefix);

  Task<Status> Append(uint64_t number, uint64_t offset, size_t length,
                      pb::SpaceClass space_class = pb::SPACE_CLASS_FILE_DATA,
                      LogKind log = LogKind::kData, bool is_writeback = false);
  // Also fails the test if the bytes differ from MakePayload.
  Task<Status> ReadAndCompare(uint64_t number, uint64_t offset, size_t length);
  Task<uint64_t> GetLength(uint64_t number);
  Task<> Delete(uint64_t number);
  // Returns the numbers of all segments, in ascending order.
  Task<std::vector<uint64_t>> ListSegments();

 private:
  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.AddProcess("store");
  LocalStore* store_ = nullptr;
  bool has_commit_copies_ = false;
};

}  // namespace epochfs
