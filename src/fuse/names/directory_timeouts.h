// Lets the kernel cache the entries of directories, while the client has grants on them. A path
// walk then sends no lookup for an ancestor. See journal/directory-timeouts.md.
//
// An entry cannot be invalidated without its parent's lock. But attributes have no timeout, so the
// kernel sends a getattr of the parent before each use of the entry. That waits until the entry is
// known to be current, expired or removed, and a stopped mount does not answer it. The kernel
// starts a timeout when the calling thread runs, so no rule depends on when a reply was sent.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/cache/reply_table.h"
#include "fuse/names/rename_barrier.h"

namespace epochfs::fuse {

// Passes the client's invalidations on to the ReplyTable.
class DirectoryTimeouts final : public ExportObserver {
 public:
  // No answer depends on these. A timeout bounds the wait for an outdated entry.
  static constexpr Duration kEntryTimeout = 200ms;
  // On an overloaded host, kEntryTimeout would end within each call, and the repeated lookups would
  // add to the load. So a timeout lasts this many steps of a walk; see journal/overloaded-hosts.md.
  static constexpr int kStepCountPerTimeout = 100;
  static constexpr Duration kMaxEntryTimeout = 2s;

  using Location = DirectoryNodes::Location;

  DirectoryTimeouts(CallerContext& callers, Client& client, ReplyTable& table,
                    std::function<void()> apply_table_hits)
      : runtime_(callers.runtime),
        inspector_(callers.inspector),
        client_(client),
        table_(table),
        apply_table_hits_(std::move(apply_table_hits)) {}

  // Requires the privileges to inspect every caller.
  void Enable();
  bool is_enabled() const { return is_enabled_; }

  // Call it directly before a reply that the event loop writes, and send its result.
  // The kernel must already have `node` at `location`, so that it stores the reply without
  // blocking.
  Duration GrantEntryTimeout(CallingThread& request, const Location& location, KernelNode node,
                             const pb::Attributes& attributes);
  // Until this time, the getattrs of `directory` need no WaitForOutdatedEntries. It is the earliest
  // end of a grant on an entry that the kernel may have.
  TimePoint GetGrantExpiry(InodeId directory) const;
  // Call before any reply that lets the kernel search `directory`.
  Task<> WaitForOutdatedEntries(KernelNode directory);

  // Makes path walks send their lookups again, for the mechanisms that act on them.
  void SuspendAllTimeouts();

  // For this mount's own rmdir or rename: before the change, and after a successful reply.
  void BeginRemoval(const Location& location);
  void EndRemoval(CallingThread& request, const Location& location);
  // Call before this mount's own rename, and keep the result until after RecordMove. Another client
  // can rename `target` meanwhile, and a walk that waits for its parent's lock gets the moved
  // entry.
  [[nodiscard]] std::shared_ptr<void> BeginMove(const Location& source, const Location& target);
  // Call before the reply that makes the kernel move its entry at `source`, with the timeout.
  void RecordMove(const Location& source, const Location& target);
  void RecordExchange(const Location& first, const Location& second);
  void RecordEviction();

  // A rename sends no lookup for a cached source. If `request` is the lookup of such a rename's
  // target, this returns the lookups that the source may have had, the most suspect one first.
  Task<std::vector<LookupHistory::Lookup>> FindRenameSources(CallingThread& request,
                                                             bool has_found_file);

  void InvalidateAttributes(InodeId inode) override;
  void InvalidateEntry(InodeId directory, std::string_view name) override;
  void InvalidateAllEntries(InodeId directory) override;

 private:
  struct Recipient {
    RenameBarrier::Reply reply;
    TimePoint send_time;
    Duration timeout;
  };
  struct Entry {
    LookupHistory::Lookup lookup;
    KernelNode node = 0;
    std::vector<Recipient> recipients;  // The threads that may not have started its timeout.
    TimePoint expiry;                   // Of the other timeouts, by CallerInspector's clocks.
    TimePoint grant_expiry;             // It is current for the calls that start before this time.
    bool is_being_removed = false;
    std::optional<RenameBarrier::Reply> removal;
  };
  struct PendingMove {
    Location source;
    InodeId target_parent{};
  };
  // The keys are the parent and the name.
  using EntryMap = absl::btree_multimap<std::pair<InodeId, std::string>, std::shared_ptr<Entry>>;

  Duration ChooseTimeout(Duration step_delay);
  void VisitEntries(InodeId directory, std::optional<std::string_view> name,
                    absl::FunctionRef<void(const std::shared_ptr<Entry>&)> visit) const;
  bool MayBeCached(const Entry& entry, TimePoint jiffy_time) const {
    return !entry.recipients.empty() || jiffy_time < entry.expiry;
  }
  // Returns the pending moves that may bring an unexpired entry into `directory`.
  std::vector<std::shared_ptr<PendingMove>> ListMovesInto(InodeId directory) const;
  std::vector<std::shared_ptr<Entry>> CopyCachedEntries(const Location& source);
  void AddMovedEntries(const std::vector<std::shared_ptr<Entry>>& copies, const Location& target);
  void RenewGrant(Entry& entry);
  void RevokeEntry(Entry& entry);
  // Reads /proc only for the replies that were sent by `max_send_time`.
  void PollThreads(Entry& entry, TimePoint max_send_time = TimePoint::max());
  Task<> WaitForMove(std::shared_ptr<PendingMove> move);
  Task<> WaitUntilHarmless(std::shared_ptr<Entry> entry);
  void StartSweepTimer();
  void SweepRecords();

  Runtime& runtime_;
  CallerInspector& inspector_;
  Client& client_;
  ReplyTable& table_;
  const std::function<void()> apply_table_hits_;
  bool is_enabled_ = false;
  Duration mean_step_delay_{};
  EntryMap entries_;
  std::vector<std::shared_ptr<PendingMove>> pending_moves_;
  GenerationalMap<InodeId, TimePoint, 3'500> entry_suspensions_;  // End times, by parent.
  TimePoint suspension_end_time_;                                 // Of all timeouts.
  TimePoint rename_check_end_time_;  // Until then, a rename may have an outdated source.
  Timer sweep_timer_;
};

}  // namespace epochfs::fuse
