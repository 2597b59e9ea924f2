#pragma once

#include <absl/container/node_hash_map.h>

#include "map/heartbeat_sender.h"
#include "rpc/rpc_server.h"
#include "runtime/busy_poll_policy.h"
#include "storage/node_epoch.h"
#include "storage/repair/repair_throttle.h"
#include "storage/service/writer_activity.h"
#include "storage/store/local_store.h"

namespace epochfs {

// How long a request may wait for an epoch or for space before it fails with kUnavailable.
inline constexpr Duration kParkTimeout = 4s;

// Serves kAppend, kCheckWriter and kGetQueueProgress.
class AppendHandler {
 public:
  AppendHandler(Runtime& runtime, const Keyring& keyring, NodeEpoch& node_epoch, LocalStore& store,
                HeartbeatSender& heartbeats, RepairThrottle& repair_throttle)
      : runtime_(runtime),
        keyring_(keyring),
        node_epoch_(node_epoch),
        store_(store),
        heartbeats_(heartbeats),
        repair_throttle_(repair_throttle) {}

  Task<Result<pb::AppendResponse>> Append(CallContext& context, const pb::AppendRequest& request);
  Task<Result<pb::AppendResponse>> CheckWriter(CallContext& context,
                                               const pb::AppendRequest& request);
  Task<Result<pb::GetQueueProgressResponse>> GetQueueProgress(
      CallContext& context, const pb::GetQueueProgressRequest& request) const;
  const WriterActivity& writer_activity() const { return writer_activity_; }

 private:
  // Several commits of the largest size, so that the disk does not idle.
  static constexpr uint64_t kMaxQueuedBulkBytes = 8 * kMiB;

  struct Admission {
    CommitPtr commit;
    Epoch epoch;
    bool is_duplicate = false;
  };

  // Records a success in writer_activity_.
  Status CheckFence(InstanceId writer, const pb::AppendRequest& request);
  Result<Record> ValidateRequest(CallContext& context, const pb::AppendRequest& request) const;
  // Sets `queue_permit` for a large record of a file. The caller keeps it until the commit ends.
  Task<Result<Admission>> Admit(const CallContext& context, const pb::AppendRequest& request,
                                Record record, Semaphore::Permit& queue_permit);
  // Fails unless the stored record at the offset of `request` has the content of `request`.
  Task<Status> CheckDuplicate(const pb::AppendRequest& request, size_t payload_size);
  Result<Admission> TryAdmit(const CallContext& context, const pb::AppendRequest& request,
                             const Record& record, Segment& segment);

  Runtime& runtime_;
  const Keyring& keyring_;
  NodeEpoch& node_epoch_;
  LocalStore& store_;
  HeartbeatSender& heartbeats_;
  RepairThrottle& repair_throttle_;
  BusyPollPolicy busy_poll_policy_{runtime_, BusyPollPolicy::ProcessRole::kStorageNode};
  // Large records wait here instead of in the log, where they could not be cancelled and would
  // delay small ones.
  Semaphore queued_bulk_bytes_{kMaxQueuedBulkBytes};
  std::optional<TimePoint> last_bulk_sync_time_;
  WriterActivity writer_activity_{runtime_.GetTime()};
  // Each is held from an append's arrival to its admission, and exists only while it is in use.
  absl::node_hash_map<SegmentId, Semaphore> admission_mutexes_;
};

}  // namespace epochfs
