#pragma once

#include <functional>

#include "base/generational_map.h"
#include "base/ids.h"
#include "base/result.h"
#include "fuse/session/request_queue.h"
#include "runtime/system_runtime.h"

struct fuse_buf;  // NOLINT(readability-identifier-naming)
struct fuse_session;

namespace epochfs::fuse {

// Keeps the kernel's queue empty, and passes its requests to libfuse in the order of RequestQueue.
//
// Only a request whose calling thread waits for it is queued, which is the same as a delay of that
// thread. The others, such as releases and writebacks, start at once and in the kernel's order.
class RequestDispatcher {
 public:
  // The requests on a directory for which `is_contended` holds are a flow of their own, without a
  // limit, because their threads may hold its lock.
  RequestDispatcher(SystemRuntime& runtime, std::function<bool(InodeId)> is_contended)
      : runtime_(runtime), is_contended_(std::move(is_contended)) {}

  // Runs until the file system is unmounted.
  Task<Status> ServeRequests(fuse_session* session);
  void RecordReply(uint64_t request_id);

  // Returns `data`, a part of the request whose handler is starting, without a copy.
  Bytes ShareRequestData(std::string_view data) const;
  // How long the last queued request waited.
  Duration queue_delay() const { return queue_delay_; }

 private:
  Status ReceiveRequests(fuse_buf& buffer);
  void RouteRequest(Bytes message, TimePoint now);
  void StartRequest(Bytes message);
  pid_t GetProcessId(pid_t thread_id);

  SystemRuntime& runtime_;
  std::function<bool(InodeId)> is_contended_;
  fuse_session* session_ = nullptr;
  RequestQueue queue_;
  Condition flow_became_ready_;
  Bytes starting_message_;
  Duration queue_delay_{};
  GenerationalMap<pid_t, pid_t, 14'000> process_ids_;  // By thread. An outdated one is harmless.
};

}  // namespace epochfs::fuse
