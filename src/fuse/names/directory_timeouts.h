// Lets the kernel cache the entries and attributes of directories, while the client has grants on
// them. A path walk then sends requests only for its last name. See journal/directory-timeouts.md.
//
// The kernel starts a timeout when the calling thread runs, so no rule depends on when a reply was
// sent:
//  - Attributes are invalidated before their grant is released. That takes no lock, and makes the
//    kernel ignore the replies in flight. The watchdog does it for a stopped or killed mount.
//  - An entry cannot be invalidated without its parent's lock. But the kernel checks the parent's
//    attributes before each use of the entry. So those are invalidated instead, and each getattr of
//    the parent waits until the entry is known to be current, expired or removed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/cache/reply_table.h"
#include "fuse/names/rename_barrier.h"
#include "fuse/session/page_lease_table.h"

namespace epochfs::fuse {

// Passes the client's invalidations on to the ReplyTable.
class DirectoryTimeouts final : public ExportObserver {
 public:
  // Of attributes. 0 makes the kernel cache nothing.
  static constexpr Duration kTimeout = 50ms;
  // No answer depends on this one, which bounds the wait for an outdated entry.
  static constexpr Duration kEntryTimeout = 4 * kTimeout;

  using Location = DirectoryNodes::Location;
  struct Hooks {
    std::function<void(KernelNode)> invalidate_attributes;
    std::function<PageLeaseTable::Lease(KernelNode)> add_watchdog_lease;
    std::function<void()> apply_table_hits;
  };

  DirectoryTimeouts(CallerContext& callers, Client& client, ReplyTable& table, Hooks hooks)
      : runtime_(callers.runtime),
        inspector_(callers.inspector),
        client_(client),
        table_(table),
        hooks_(std::move(hooks)) {}

  // Requires a running watchdog, and the privileges to inspect every caller.
  void Enable();
  bool is_enabled() const { return is_enabled_; }

  // Call these two directly before a reply that the event loop writes, and send their result.
  // The kernel must already have `node` at `location`, so that it stores the reply without
  // blocking.
  Duration GrantEntryTimeout(CallingThread& request, const Location& location, KernelNode node,
                             const pb::Attributes& attributes);
  Duration GrantAttributeTimeout(CallingThread& request, KernelNode node,
                                 const ExportedAttributes& exported);
  // Until this time, the getattrs of the directory need neither that nor WaitForOutdatedEntries.
  TimePoint GetRowExpiry(const ExportedAttributes& exported);
  // Call before any reply that lets the kernel search `directory`.
  Task<> WaitForOutdatedEntries(KernelNode directory);

  // These two make path walks send their getattrs again, for the mechanisms that act on them. The
  // second also suspends new entry timeouts.
  void SuspendAttributes(InodeId directory);
  void SuspendAllTimeouts();

  // For this mount's own rmdir or rename: before the change, and after a successful reply.
  void BeginRemoval(const Location& location);
  void EndRemoval(CallingThread& request, const Location& location);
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
  struct CachedAttributes {
    KernelNode node = 0;
    TimePoint last_reply_time;
    absl::flat_hash_map<pid_t, int> reply_counts;  // By thread id, until the first timeout.
    PageLeaseTable::Lease watchdog_lease;          // From the first timeout on.
  };
  // The keys are the parent and the name.
  using EntryMap = absl::btree_multimap<std::pair<InodeId, std::string>, std::shared_ptr<Entry>>;
  using SuspensionMap = GenerationalMap<InodeId, TimePoint, 3'500>;

  bool IsSuspended(const SuspensionMap& suspensions, InodeId directory) const;
  bool MayCacheAttributes(const ExportedAttributes& exported) const;
  void EndAttributes(InodeId directory);
  void VisitEntries(InodeId directory, std::optional<std::string_view> name,
                    absl::FunctionRef<void(const std::shared_ptr<Entry>&)> visit) const;
  bool MayBeCached(const Entry& entry, TimePoint jiffy_time) const {
    return !entry.recipients.empty() || jiffy_time < entry.expiry;
  }
  // Returns the earliest grant_expiry of the entries that the kernel may have.
  TimePoint GetGrantExpiry(InodeId directory) const;
  std::vector<std::shared_ptr<Entry>> CopyCachedEntries(const Location& source);
  void AddMovedEntries(const std::vector<std::shared_ptr<Entry>>& copies, const Location& target);
  void RenewGrant(Entry& entry);
  void RevokeEntry(Entry& entry);
  void PollThreads(Entry& entry);
  Task<> WaitUntilHarmless(std::shared_ptr<Entry> entry);
  void StartSweepTimer();
  void SweepRecords();

  Runtime& runtime_;
  CallerInspector& inspector_;
  Client& client_;
  ReplyTable& table_;
  const Hooks hooks_;
  bool is_enabled_ = false;
  EntryMap entries_;
  absl::flat_hash_map<InodeId, CachedAttributes> attributes_;
  SuspensionMap attribute_suspensions_;
  SuspensionMap entry_suspensions_;  // By parent.
  TimePoint suspension_end_time_;    // Of all timeouts.
  TimePoint rename_check_end_time_;  // Until then, a rename may have an outdated source.
  Timer sweep_timer_;
};

}  // namespace epochfs::fuse
