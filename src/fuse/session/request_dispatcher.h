#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/generational_map.h"
#include "base/ids.h"
#include "base/result.h"
#include "fuse/session/device_reader.h"
#include "fuse/session/poll_moderation.h"
#include "fuse/session/request_queue.h"
#include "runtime/system_runtime.h"

struct fuse_session;

namespace epochfs::fuse {

// Keeps the kernel's queue empty, and passes its requests to libfuse in the order of RequestQueue.
//
// Only a request whose calling thread waits for it is queued, which is the same as a delay of that
// thread. The others, such as releases and writebacks, start at once and in the kernel's order.
class RequestDispatcher {
 public:
  // The requests on a directory for which `is_contended` holds are a flow of their own, without a
  // limit, because their threads may hold its lock. If it is null, no request is queued.
  RequestDispatcher(SystemRuntime& runtime, CallerColocation& colocation,
                    std::function<bool(InodeId)> is_contended, TableResponder* responder = nullptr)
      : runtime_(runtime),
        colocation_(colocation),
        is_contended_(std::move(is_contended)),
        responder_(responder) {}

  // `handler` runs between the receipt of requests and the start of the queued ones.
  // Its argument tells whether the event loop has answered requests from the ReplyTable.
  void SetBatchHandler(std::function<void(bool)> handler) { batch_handler_ = std::move(handler); }
  // Runs until the file system is unmounted.
  Task<Status> ServeRequests(fuse_session* session, KernelNode root);
  // Call before the session is destroyed, while it still serves requests.
  Task<> StopReceiverThreads();
  // Returns whether there are requests that ReceiveRequests has yet to get.
  bool HasUnreadRequests();
  // Waits until the releases that the kernel has queued by now have started, or for a timeout. The
  // task may outlive this object.
  Task<> WaitForQueuedReleases();

  // Reads the kernel's queue. Call only during ServeRequests, and not from one of its handlers.
  Status ReceiveRequests();
  void RecordReply(uint64_t request_id);

  // Returns `data`, a part of the request whose handler is starting, without a copy.
  Bytes ShareRequestData(std::string_view data) const;
  // How long the last queued request waited.
  Duration queue_delay() const { return queue_delay_; }
  CallerColocation& colocation() { return colocation_; }

 private:
  void RouteRequest(Bytes message, TimePoint now);
  void StartRequest(Bytes message);
  pid_t GetProcessId(pid_t thread_id);

  SystemRuntime& runtime_;
  CallerColocation& colocation_;
  std::function<bool(InodeId)> is_contended_;
  TableResponder* responder_;
  std::function<void(bool)> batch_handler_;
  fuse_session* session_ = nullptr;
  PollModeration moderation_{std::bind_front(&RequestDispatcher::GetProcessId, this),
                             std::bind_front(&CallerInspector::ReadCoreWaits, &GetProcInspector()),
                             std::bind_front(&SystemRuntime::ModeratePollsUntil, &runtime_)};
  std::optional<DeviceReader> reader_;
  uint64_t last_marker_id_ = 0;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Event>> routed_markers_;  // By request id.
  RequestQueue queue_;
  Condition flow_became_ready_;
  Bytes starting_message_;
  Duration queue_delay_{};
  GenerationalMap<pid_t, pid_t, 14'000> process_ids_;  // By thread. An outdated one is harmless.
};

}  // namespace epochfs::fuse
