#pragma once

#include <functional>
#include <string>

#include "fuse/kernel_session.h"
#include "fuse/page_gate.h"
#include "runtime/system/worker_pool.h"

namespace epochfs::fuse {

// The kernel calls behind PageGate::Backend.
class PageDropper {
 public:
  PageDropper(SystemRuntime& runtime, const KernelSession& session)
      : runtime_(runtime), session_(session) {}

  void set_mount_point(std::string mount_point) { mount_point_ = std::move(mount_point); }

  Task<> DropPages(InodeId inode, PageSet pages);
  Task<> WaitForInodeLock(InodeId inode);
  Task<> ReceiveQueuedRequests(InodeId inode);
  // Call for each request that KernelSession::QueueBarrier has caused.
  void RecordBarrier();

  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  static constexpr size_t kMaxThreadCount = 64;

  Task<> SendNotification(std::move_only_function<void()> send);
  Task<> RepeatBulkWriteback();

  SystemRuntime& runtime_;
  const KernelSession& session_;
  std::string mount_point_;
  bool is_stopped_ = false;
  uint64_t queued_barrier_count_ = 0;
  uint64_t received_barrier_count_ = 0;
  Condition barrier_received_;
  // The runtime's workers can all be blocked on pages whose reads wait for these calls.
  WorkerPool workers_{runtime_, kMaxThreadCount};
  TaskScope notifications_;
  TaskScope bulk_writeback_;
};

}  // namespace epochfs::fuse
