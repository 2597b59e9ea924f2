#pragma once

#include "metadata/transactions/decision_log.h"
#include "metadata/transactions/step_executor.h"

namespace epochfs {

// Migrates journal format version 1, whose inodes do not record their names: it visits each entry
// of the shard once, in the background, and resumes after a failover. No split may move entries
// before it has set InodeTable::LinkState::is_backfilled.
class LinkBackfill {
 public:
  LinkBackfill(const ShardContext& context, InodeTable& inodes, CapabilityTable& capabilities,
               StepExecutor& steps, DecisionLog& decisions)
      : context_(context),
        inodes_(inodes),
        capabilities_(capabilities),
        steps_(steps),
        decisions_(decisions) {}

  // Requires that the locks of prepared transactions are restored.
  void Start() { task_.Spawn(RunUntilComplete()); }

 private:
  Task<> RunUntilComplete();
  Task<Status> VisitDirectories();
  Task<Status> VisitDirectory(InodeId directory);
  Task<Status> VisitEntry(InodeId directory, const std::string& name);

  const ShardContext& context_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  StepExecutor& steps_;
  DecisionLog& decisions_;
  Semaphore entry_permits_{64};  // Leaves most of the event loop to clients.
  TaskScope task_;
};

}  // namespace epochfs
