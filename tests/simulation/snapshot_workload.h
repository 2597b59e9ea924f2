#pragma once

#include <deque>

#include "simulation/workload.h"
#include "support/snapshot_admin.h"

namespace epochfs {

// Takes, reads and deletes snapshots of all workloads' files, and takes its own files through a
// fixed sequence of states on any shards.
//
// A snapshot shows each such file in one state, which began after the call that made it had
// started, and ended before the next call returned. Some instant during the snapshot's creation
// must lie in that interval for all files. The whole tree must have exact link counts, and must
// never change.
class SnapshotWorkload final : public Workload {
 public:
  SnapshotWorkload(Context context, SimulatedCluster& cluster)
      : Workload(context), admin_(cluster) {}

  Task<Status> RunStep(Client& client) override;
  Task<Status> VerifyState(Client& client) override;
  // Returns once all snapshots are deleted, including those whose creation was cancelled.
  Task<Status> DeleteAllSnapshots();

 private:
  struct Interval {
    Duration begin{};
    Duration end = Duration::max();
  };
  struct FileState {
    std::vector<std::string> paths;
    std::string content;
    Interval lifetime;
  };
  struct FileHistory {
    std::array<std::string, 3> paths;  // All that it may have.
    std::deque<FileState> states;
  };
  struct TakenSnapshot {
    std::string name;
    Interval creation;
    std::optional<Tree> tree;
    bool may_be_deleted = false;
  };

  Task<Status> ChangeFile(Client& client);
  // Awaits `call`, which gives `file` these paths and this content.
  template <typename T>
  Task<Result<T>> RecordCall(FileHistory& file, std::vector<std::string> paths, std::string content,
                             Task<Result<T>> call);
  Task<Status> TakeSnapshot();
  Task<Status> DeleteSnapshot(TakenSnapshot& snapshot);
  Task<Status> VerifySnapshot(Client& client, TakenSnapshot& snapshot);
  void ExpectOneInstant(const TakenSnapshot& snapshot, const Tree& tree) const;

  SnapshotAdmin admin_;
  std::deque<FileHistory> files_;
  std::deque<TakenSnapshot> snapshots_;
  uint64_t attempt_count_ = 0;
};

}  // namespace epochfs
