#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "fuse/session/device_reader.h"
#include "fuse/session/ring_thread.h"

namespace epochfs::fuse {

// Receives requests through FUSE over io_uring, with a RingThread for each CPU, and gives them the
// properties that handlers expect of /dev/fuse. That device still carries FUSE_INIT, forgets and
// interrupts. For the event loop. See journal/fuse-over-io-uring.md.
class RingReader {
 public:
  RingReader(SystemRuntime& runtime, int device, std::string mount_point, KernelNode root,
             TableResponder& responder);

  Status CreateRings();
  // `reader` gets the requests that the table does not answer. It must outlive this object.
  void Attach(DeviceReader& reader);
  // Call once the kernel has the reply to FUSE_INIT.
  void StartServing();
  // Call before the end of the event loop's service, which a blocked thread may need.
  Task<> StopBlockingCalls();

  // Call for each request before it starts. Returns false, once, if it may have overtaken the
  // release of a file that its thread has closed, in another CPU's queue.
  bool TryAdmitRequest(std::string_view message);
  // `parts` are a reply for /dev/fuse. Returns false if its request came from there. The kernel has
  // the reply on return, unless it `may_be_delayed`.
  bool TrySendReply(std::span<const iovec> parts, bool may_be_delayed);
  // Keeps copies of `guard` until all requests that the kernel has now are answered or passed on.
  void HoldUntilDrained(const std::shared_ptr<void>& guard);
  // Cheap, but can miss a request for the moment in which the kernel copies it.
  bool MayHaveRequests() const;

 private:
  struct HeldRequest {
    RingEntry* entry = nullptr;
    uint32_t check_count = 0;
  };

  Task<> WatchOwnRing();
  void PollOwnRing();
  void CheckForSignals();

  SystemRuntime& runtime_;
  DeviceReader* reader_ = nullptr;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, HeldRequest> held_requests_;  // By request id. Guarded by mutex_.
  absl::flat_hash_map<uint32_t, uint64_t> flushed_handles_;   // By thread id.
  absl::flat_hash_map<uint64_t, uint32_t> flushing_threads_;  // By handle; the last one.
  RingThread::Context context_;
  std::deque<RingThread> threads_;
  CommandRing own_ring_;
  FileDescriptor own_ring_event_;
  Timer signal_timer_;
  TaskScope watch_;
};

}  // namespace epochfs::fuse
