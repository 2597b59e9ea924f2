#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/generational_map.h"
#include "client/client_types.h"
#include "fuse/names/directory_gate.h"
#include "fuse/names/lookup_history.h"

namespace epochfs::fuse {

struct DirectoryStream;

// Everything that a mount keeps about one calling thread between its requests. Times are of
// CallerInspector::ReadClock.
class ThreadRecord {
 public:
  // Bounds the time between two requests of a restarted call.
  static constexpr Duration kRestartTimeout = 2s;

  // The outdated `..` of the directory in a getattr, and that request's SystemCall::ComputeHash.
  struct FormerParent {
    uint64_t node_id = 0;
    size_t call_hash = 0;
  };

  // The state that a request passes to the thread's next request, and to no later one.
  struct RequestTrace {
    LookupHistory lookup_history;
    std::optional<InodeId> capability_query;  // The file whose capabilities the request read.
    DirectoryGate::Admission admission{};
    FormerParent former_parent;
  };

  // See restarted_create.h.
  struct CreateConflict {
    InodeId parent{};
    std::string name;
    pb::Attributes attributes;
    size_t call_hash = 0;
    uint64_t max_request_count = UINT64_MAX;
  };

  // See deferred_rename.h.
  struct DeferredRename {
    InodeId parent{};
    std::string name;
    InodeId new_parent{};
    std::string new_name;
    bool is_exchange = false;
  };

  // The new name of a directory's deferred rename. Another client may create a directory there and
  // move it away again, so the second attempt gets a private node for it, like a restarted removal.
  struct DeferredTarget {
    InodeId parent{};
    std::string name;
    bool has_private_node = false;  // From the last lookup that found a directory there.
  };

  explicit ThreadRecord(pid_t thread_id) : thread_id_(thread_id) {}

  pid_t thread_id() const { return thread_id_; }
  uint64_t request_count() const { return request_count_; }

  // Returns the trace of the previous request.
  RequestTrace BeginRequest(TimePoint now);
  // For the requests that ReplyTable has answered.
  void AddRequests(uint64_t count) { request_count_ += count; }
  // Returns whether only a handler may answer the thread's next request.
  bool NeedsHandler(TimePoint now) const;
  // If so, the thread may be blocked although its last request is counted and answered.
  bool HasUnsentReply() const { return unsent_reply_count != nullptr && *unsent_reply_count > 0; }

  // After ESTALE, the kernel restarts the system call, but only once, so the requests of the second
  // attempt must not cause another ESTALE.
  void RecordRestart(TimePoint now) {
    restart_time_ = now;
    has_restarted_since_open = true;
  }
  bool IsRestarted(TimePoint now) const;
  // Also true long after the ESTALE, because a second attempt can wait for a failover.
  bool MayBeRestarted() const { return restart_time_.has_value(); }
  // Call before RecordRestart for an rmdir or a rename, with the name that it removes or replaces.
  void RecordRemoval(std::string name) { removed_name_ = std::move(name); }
  bool IsRestartedRemoval(std::string_view name) const { return removed_name_ == name; }
  // Returns nullptr unless deferred_target is that name.
  DeferredTarget* FindDeferredTarget(InodeId parent, std::string_view name) const;
  void FinishRestartedCall();

  RequestTrace trace;
  std::unique_ptr<CreateConflict> create_conflict;
  std::unique_ptr<DeferredRename> deferred_rename;
  std::unique_ptr<DeferredTarget> deferred_target;
  std::optional<size_t> stale_change_hash;  // See restarted_change.h.
  std::optional<InodeId> stale_open_inode;  // Set if its last open found an outdated node.
  bool has_restarted_since_open = false;
  std::weak_ptr<DirectoryStream> directory_stream;  // The last one that the thread opened.
  std::string found_directory_name;                 // Empty if its last lookup found no directory.
  bool has_found_symlink = false;                   // In its last lookup that found no directory.
  const std::atomic<uint32_t>* unsent_reply_count = nullptr;  // See ReplyTable.
  uint64_t page_watch_version = 0;                            // At the last read.
  uint64_t page_read_count = 0;
  // Of Runtime::GetTime. When its path walk last got a reply; see RenameBarrier::RecordStep.
  std::optional<TimePoint> last_step_time;
  Duration lookup_delay{};  // From last_step_time to the start of its last lookup's handler.
  KernelNode outdated_ancestor = 0;        // See DirectoryMover::CheckRenameAncestors.
  KernelNode found_file = 0;               // In its last lookup.
  bool has_looked_up_destination = false;  // Its last lookup was that of a rename's new name.

 private:
  pid_t thread_id_;
  uint64_t request_count_ = 0;
  std::optional<TimePoint> restart_time_;
  std::string removed_name_;
};

// Keeps the records of the most recently active threads, because no request reports an exit.
class ThreadTable {
 public:
  // All threads outside the mount's PID namespace have the id 0, which always gets a new record.
  std::shared_ptr<ThreadRecord> GetRecord(pid_t thread_id);

 private:
  GenerationalMap<pid_t, std::shared_ptr<ThreadRecord>, 14'000> records_;
};

}  // namespace epochfs::fuse
