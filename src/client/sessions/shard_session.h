#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "client/client_types.h"
#include "client/instance_context.h"
#include "client/sessions/call_tracker.h"
#include "client/sessions/release_queue.h"
#include "client/sessions/session_lease.h"
#include "client/sessions/writer_confirmation.h"
#include "protocol/metadata_methods.h"
#include "runtime/cancellation_group.h"

namespace epochfs {

class ShardSessions;

// Receives the events of an instance's sessions.
class SessionObserver {
 public:
  virtual void HandleRevocation(const pb::Revocation& revocation) = 0;
  // See pb::Revocation::check.
  virtual void HandleCheck(const pb::Revocation& check) = 0;
  // The session has ended, and with it every grant of `shard_id` but the write grants.
  virtual void HandleSessionEnd(ShardId shard_id) = 0;
  // The session has started, with CAPABILITY_OPEN on the earlier result of ListOpenInodes.
  virtual void HandleSessionStart(const std::vector<InodeId>& open_inodes) = 0;
  virtual std::vector<InodeId> ListOpenInodes(ShardId shard_id) const = 0;
  // Returns whether an open file or a stream needs the session.
  virtual bool IsSessionNeeded(ShardId shard_id) const = 0;
  // Returns whether the release of a write grant waits for a large write that makes progress.
  virtual bool IsReleaseDelayedByLargeWrite(ShardId shard_id) const = 0;

 protected:
  ~SessionObserver() = default;
};

// When a call started, relative to the other events of its session.
struct CallStamp {
  uint64_t call_number = 0;
  TimePoint start_time;
};

// The grants in a reply belong to the current session. Pass them to the cache before suspending.
template <typename Response>
struct Reply {
  Response message;
  CallStamp stamp;
};

// One instance's session with one shard: opened on demand, kept through failovers, closed when
// idle. Calls are retried until the shard answers, so they fail only with permanent errors.
//
// The polls of the instance's home session also renew the leases of its other sessions. Those are
// passive: their polls only wait for revocations, unless a renewal is overdue.
//
// After a takeover, it waits at another shard until the successor serves. If the instance does not
// need the session then, that shard closes it. See proto/takeover.proto.
class ShardSession {
 public:
  ShardSession(InstanceContext& context, ShardSessions& sessions, ShardId shard_id,
               SessionObserver& observer);

  template <typename Request, typename Response>
  Task<Result<Reply<Response>>> Query(const Method<Request, Response>& method, Request& request) {
    return Call(method, request, /*is_mutation=*/false);
  }
  // Takes effect exactly once or, if the task is cancelled, at most once.
  template <typename Request, typename Response>
  Task<Result<Reply<Response>>> Mutate(const Method<Request, Response>& method, Request& request) {
    return Call(method, request, /*is_mutation=*/true);
  }

  // Waits until the next FlushDeferredCalls, or briefly. A call that follows then shares the
  // message and the journal write of the mutation that flushed it.
  Task<> DeferCall();
  // Lets the deferred calls start, ahead of the caller's own.
  Task<> FlushDeferredCalls();

  // Returns whether the shard's later timestamps are known to exceed `time_ns`.
  bool HasClockReached(int64_t time_ns) const;
  // Advances the shard's hybrid clock to this instance's.
  Task<> AdvanceClock();

  // Returns whether the lease and the writer's confirmation allow the use of cached state now.
  // Keeps the session from idling.
  bool UseLease();
  // Returns the time until which UseLease would allow the use of the grants that are now held.
  ExportLease GetExportLease() const {
    const TimePoint writer_expiry =
        writer_.has_unrecorded_grants() ? writer_.GetExpiry() : TimePoint::max();
    return {shard_id_, std::min(lease_.expiry(), writer_expiry)};
  }
  // Waits while the session exists and UseLease would fail, and then returns the result of
  // `use_cache`. The wait for a lapsed lease is bounded, because a shard may be too slow to ever
  // deliver a valid one.
  Task<bool> UseCacheAfterRenewal(absl::FunctionRef<bool()> use_cache);
  // See pb::ResponseHeader::all_writers_age_ns.
  void ApplyConfirmationOfAllWriters(TimePoint confirmed_time, uint64_t last_takeover_epoch);
  TimePoint lease_expiry() const { return lease_.expiry(); }
  // The open session with the lowest rank is the home session. Returns nullopt unless it is open.
  std::optional<std::tuple<bool, bool, uint64_t>> GetHomeRank() const;
  // Returns whether the session's shard seems to serve, on another server than `server_name`.
  bool CanProxy(const std::string& server_name) const;
  // Adds a renewal to the home session's `poll`, if one is due and the session can be passive.
  void AddRenewal(pb::PollSessionRequest& poll);
  void ApplyRenewal(const pb::LeaseRenewal& renewal);
  CallTracker& calls() { return calls_; }
  ReleaseQueue& releases() { return releases_; }
  // False if the shard has certainly no session of this instance.
  bool is_active() const { return !lifecycle_.empty(); }

  // Redirects the calls in flight if the map names another server for the shard.
  void HandleMapChange();
  // Closes the session, whether or not it is idle. Requires that no call is in flight.
  Task<> Close();

 private:
  using Message = google::protobuf::MessageLite;

  template <typename Request, typename Response>
  Task<Result<Reply<Response>>> Call(const Method<Request, Response>& method, Request& request,
                                     bool is_mutation) {
    Reply<Response> reply;
    const auto apply_header = [&](TimePoint send_time) {
      ApplyResponseHeader(reply.message.header(), send_time);
    };
    CO_ASSIGN_OR_RETURN(reply.stamp,
                        co_await CallUntilAnswered(method, request, *request.mutable_header(),
                                                   reply.message, is_mutation, apply_header));
    co_return reply;
  }
  // `apply_header` runs while the call is still in flight. It can start another call, which would
  // otherwise sweep the tombstones that this reply's grants are checked against.
  Task<Result<CallStamp>> CallUntilAnswered(const MethodInfo& method, const Message& request,
                                            pb::RequestHeader& header, Message& response,
                                            bool is_mutation,
                                            absl::FunctionRef<void(TimePoint)> apply_header);
  Task<Status> CallWithQueuedReleases(const MethodInfo& method, const Message& request,
                                      pb::RequestHeader& header, Message& response,
                                      Duration timeout);
  // Sends one request of the current session, with `releases`. A reply that outlives the session
  // becomes kNoSession.
  Task<Status> CallInSession(const MethodInfo& method, const Message& request,
                             pb::RequestHeader& header, Message& response,
                             const std::vector<GrantRelease>& releases, Duration timeout);
  Task<Status> CallServer(const MethodInfo& method, const Message& request, Message& response,
                          Duration timeout);
  void FillRequestHeader(pb::RequestHeader& header) const;
  void ApplyResponseHeader(const pb::ResponseHeader& header, TimePoint send_time);
  // Returns a lower bound of the server's wall clock at `time`.
  int64_t GetMinWallTimeNs(TimePoint time) const;
  uint64_t GetConfirmedRequestId() const;
  template <typename Request>
  void FillConfirmation(Request& request) const;
  bool HasDelayedStreamRequest() const;
  // Call it when the server is late or has failed a call.
  void SuspectServer();
  void WatchOldestCall();
  // Waits for `delay`, or until the session or its server changes.
  Task<bool> WaitToRetry(Duration delay);

  Task<> ConfirmWriter();
  // Asks whether the grants are recorded just before they would lapse, unless a response shows it.
  Task<> ConfirmWriterBeforeExpiry();

  // Sends kWaitForSuccessor through other sessions until it is complete. Returns false if the
  // instance must contact the successor itself.
  Task<bool> CallProxy(uint64_t ended_session_id);
  // Ends the session of the previous writer once the successor serves.
  Task<> WaitForSuccessor();
  // True while no request may be sent to the shard.
  bool IsWaitingForSuccessor() const { return session_id_ != 0 && !successor_wait_.empty(); }
  // Returns true if WaitForSuccessor has ended the session, and the successor has removed it.
  Task<bool> TryCloseThroughProxy();

  Task<> RunLifecycle();
  Task<Status> Open();
  Task<> PollWhileNeeded();
  // False while the shard must hear from the instance itself.
  bool CanBePassive() const;
  // Returns nullopt if it has cancelled a passive poll.
  Task<std::optional<Status>> SendPoll(pb::PollSessionRequest& request,
                                       pb::PollSessionResponse& response);
  // Looks for a takeover once a poll is overdue, because the silent server may be the map relay.
  Task<> SuspectServerAfter(Duration delay);
  // Shows the shard that the instance is alive while a poll is overdue: after `delay`, and then
  // every `interval`.
  Task<> SendKeepalives(Duration delay, Duration interval);
  Task<> SendReleases();
  // Returns false if the shard may still have the session, under another session id.
  Task<bool> TryClose();
  void EndSession();
  bool IsIdle() const;
  bool IsUnusedFor(Duration duration) const;

  InstanceContext& context_;
  ShardSessions& sessions_;
  ShardId shard_id_;
  SessionObserver& observer_;
  uint64_t session_id_ = 0;  // 0 while there is no usable session.
  uint64_t takeover_epoch_ = 0;
  uint64_t ended_session_id_ = 0;  // From the end of WaitForSuccessor until TryCloseThroughProxy.
  TimePoint proxy_deadline_;
  WriterConfirmation writer_;
  uint64_t failed_confirmation_count_ = 0;
  // Only during `use_cache`. A call may take effect at its start, however late it is confirmed.
  std::optional<TimePoint> cache_use_start_time_;
  // See pb::OpenSessionRequest.
  uint64_t journal_offset_ = 0;
  uint32_t rollback_count_ = 0;
  std::optional<int64_t> activation_time_ns_;
  Status open_status_;  // The permanent error of the last attempt to open, if any.
  bool should_close_ = false;
  SessionLease lease_{context_.runtime};
  uint64_t random_rank_ = context_.runtime.GetRandom(UINT64_MAX);
  TimePoint last_use_time_;
  struct ServerClock {
    int64_t clock_ns = 0;
    int64_t wall_time_ns = 0;
    TimePoint receive_time;  // Of wall_time_ns.
    TimePoint expiry;        // The server's timestamps are certain to advance with time until then.
  };
  ServerClock server_clock_;
  uint64_t last_request_id_ = 0;
  struct UnansweredRequest {
    uint16_t method_id = 0;
    TimePoint start_time;
  };
  absl::btree_map<uint64_t, UnansweredRequest> unanswered_requests_;  // By request id.
  CallTracker calls_;
  ReleaseQueue releases_;
  Condition state_changed_;  // The session id or the server.
  Condition session_needed_;
  Condition request_answered_;
  Condition deferred_calls_;
  Timer slow_call_timer_;
  Duration last_call_duration_ = Duration::max();  // Of the last call that succeeded.
  CancellationGroup server_calls_;
  TaskScope lifecycle_;
  TaskScope successor_wait_;
  TaskScope confirmation_;
  TaskScope scheduled_confirmation_;
};

}  // namespace epochfs
