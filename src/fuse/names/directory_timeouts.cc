#include "fuse/names/directory_timeouts.h"

#include <sys/syscall.h>

#include <algorithm>

#include "base/metrics.h"
#include "fuse/caller/credential_cache.h"
#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kSweepInterval = 100ms;
// A sweep reads /proc only after this time. A thread's next request usually makes that needless.
constexpr Duration kSweepPollDelay = 1s;
// A shorter grant could end before the entry expires, so that walks would have to confirm it.
constexpr Duration kMinLeaseDuration = 600ms;
constexpr int kSmoothingSampleCount = 16;
constexpr size_t kMaxEntryCount = 16384;
// A thread in uninterruptible sleep may be reclaiming memory before it stores its reply.
constexpr Duration kMaxReclaimDuration = 1s;
// After an outdated entry has delayed a walk, its parent's other entries are likely to follow.
constexpr Duration kEntrySuspension = 5s;
// Bounds the time between a rename's use of its source and the lookup of its target.
constexpr Duration kEntryRetention = ThreadRecord::kRestartTimeout;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 2ms;

const Counter kDelayedWalkCount("epochfs_mount_outdated_entry_waits_total",
                                "Path walks that waited for an outdated entry to expire.");

// The kernel functions that resolve the parents of a rename's two names. Any one suffices.
constexpr auto kPathWalkFunctions = std::to_array<std::string_view>(
    {"link_path_walk", "path_parentat", "filename_parentat", "__filename_parentat"});

// Returns false only if `request` cannot be the target's lookup in a rename that may move a
// directory. It avoids the caller's memory, whose lock can take seconds on a busy host; see
// journal/rename-latency.md.
bool MayBeTargetOfDirectory(CallingThread& request, const SystemCall& call, bool has_found_file) {
  if (!call.has_number() || !MayBeRename(call) || request.is_answered()) return false;
  // Without flags, the kernel refuses to replace a file with a directory.
  if (has_found_file) return call.number == SYS_renameat2;
  return !request.inspector()
              .IsInKernelFunction(request.thread_id(), kPathWalkFunctions)
              .value_or(false);
}

}  // namespace

void DirectoryTimeouts::Enable() {
  is_enabled_ = true;
  table_.DisableDirectoryLookups();
}

Duration DirectoryTimeouts::GrantEntryTimeout(CallingThread& request, const Location& location,
                                              KernelNode node, const pb::Attributes& attributes) {
  const InodeId parent = KernelNode(location.first).inode();
  if (entries_.size() >= kMaxEntryCount) StartSweepTimer();
  const TimePoint* const suspension_end_time = entry_suspensions_.FindPointer(parent);
  if (!is_enabled_ || request.thread_id() == 0 || request.is_answered() ||
      runtime_.GetTime() < suspension_end_time_ || entries_.size() >= kMaxEntryCount ||
      (suspension_end_time != nullptr && runtime_.GetTime() < *suspension_end_time) ||
      std::ranges::count(pending_moves_, location, &PendingMove::source) > 0) {
    return 0s;
  }
  const std::optional<ExportedEntry> exported = client_.ExportEntry(parent, location.second);
  if (!exported || exported->inode != node.inode() ||
      exported->lease.expiry < runtime_.GetDeadline(kMinLeaseDuration)) {
    return 0s;
  }
  std::shared_ptr<Entry> entry;
  VisitEntries(parent, location.second, [&](const auto& other) {
    if (other->node.id == node.id && other->lookup.parent_node_id == location.first) entry = other;
  });
  if (!entry) {
    entry = std::make_shared<Entry>(Entry{.node = node});
    entries_.emplace(std::pair(parent, location.second), entry);
  }
  entry->lookup = request.lookup_history().last();
  entry->lookup.name_change_count = attributes.name_change_count();
  entry->grant_expiry = exported->lease.expiry;
  entry->is_being_removed = false;
  entry->removal.reset();
  const Duration timeout = ChooseTimeout(request.thread().lookup_delay);
  entry->recipients.push_back({{.thread = request.shared_thread()}, runtime_.GetTime(), timeout});
  table_.LimitDirectory(parent, entry->grant_expiry);
  StartSweepTimer();
  return timeout;
}

// Neither one delayed thread nor an earlier overload lengthens a timeout.
Duration DirectoryTimeouts::ChooseTimeout(Duration step_delay) {
  step_delay = std::min(step_delay, kMaxEntryTimeout / kStepCountPerTimeout);
  mean_step_delay_ += (step_delay - mean_step_delay_) / kSmoothingSampleCount;
  const Duration timeout = kStepCountPerTimeout * std::min(step_delay, mean_step_delay_);
  return std::max(timeout, kEntryTimeout);
}

Task<> DirectoryTimeouts::WaitForOutdatedEntries(KernelNode directory) {
  for (const std::shared_ptr<PendingMove>& move : ListMovesInto(directory.inode()))
    co_await WaitForMove(move);
  const TimePoint now = runtime_.GetTime();
  const TimePoint jiffy_time = inspector_.ReadJiffyClock();
  std::vector<std::shared_ptr<Entry>> suspect_entries;
  VisitEntries(directory.inode(), std::nullopt, [&](const auto& entry) {
    if (entry->grant_expiry >= now + kMinLeaseDuration || !MayBeCached(*entry, jiffy_time)) return;
    RenewGrant(*entry);
    if (entry->grant_expiry <= now) suspect_entries.push_back(entry);
  });
  for (const std::shared_ptr<Entry>& entry : suspect_entries) {
    const auto attributes =
        co_await RunUntil(client_.Lookup(GetRootCredentials(), directory.inode(),
                                         entry->lookup.name, Freshness::kDirectoryPermissions),
                          WaitUntilHarmless(entry));
    if (!attributes) continue;
    if (*attributes && InodeId{(*attributes)->inode()} == entry->node.inode()) {
      RenewGrant(*entry);
      continue;
    }
    if (!entry->is_being_removed) {
      kDelayedWalkCount.Increment();
      entry_suspensions_.Store(directory.inode(), runtime_.GetDeadline(kEntrySuspension));
    }
    co_await WaitUntilHarmless(entry);
  }
}

void DirectoryTimeouts::SuspendAllTimeouts() {
  suspension_end_time_ = runtime_.GetDeadline(ThreadRecord::kRestartTimeout);
}

void DirectoryTimeouts::BeginRemoval(const Location& location) {
  VisitEntries(KernelNode(location.first).inode(), location.second, [&](const auto& entry) {
    entry->is_being_removed |= entry->lookup.parent_node_id == location.first;
  });
}

// The lock of the parent excludes other lookups than revalidations, which hash no entry.
void DirectoryTimeouts::EndRemoval(CallingThread& request, const Location& location) {
  VisitEntries(KernelNode(location.first).inode(), location.second, [&](const auto& entry) {
    if (entry->is_being_removed && entry->lookup.parent_node_id == location.first)
      entry->removal = {.thread = request.shared_thread()};
  });
}

std::shared_ptr<void> DirectoryTimeouts::BeginMove(const Location& source, const Location& target) {
  const auto move = std::make_shared<PendingMove>(source, KernelNode(target.first).inode());
  pending_moves_.push_back(move);
  if (!ListMovesInto(move->target_parent).empty())
    table_.LimitDirectory(move->target_parent, TimePoint::min());
  return {nullptr, [this, move](void*) { std::erase(pending_moves_, move); }};
}

std::vector<std::shared_ptr<DirectoryTimeouts::PendingMove>> DirectoryTimeouts::ListMovesInto(
    InodeId directory) const {
  std::vector<std::shared_ptr<PendingMove>> moves;
  for (const std::shared_ptr<PendingMove>& move : pending_moves_) {
    if (move->target_parent != directory) continue;
    bool may_be_cached = false;
    VisitEntries(KernelNode(move->source.first).inode(), move->source.second,
                 [&](const auto& entry) {
                   may_be_cached |= MayBeCached(*entry, inspector_.ReadJiffyClock());
                 });
    if (may_be_cached) moves.push_back(move);
  }
  return moves;
}

// The rename may wait for this walk's thread, so the expiry of the source ends the wait too.
Task<> DirectoryTimeouts::WaitForMove(std::shared_ptr<PendingMove> move) {
  for (Duration delay = kMinPollInterval;
       std::ranges::count(ListMovesInto(move->target_parent), move) > 0;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    co_await runtime_.Sleep(delay);
  }
}

void DirectoryTimeouts::RecordMove(const Location& source, const Location& target) {
  AddMovedEntries(CopyCachedEntries(source), target);
}

void DirectoryTimeouts::RecordExchange(const Location& first, const Location& second) {
  const auto second_entries = CopyCachedEntries(second);
  RecordMove(first, second);
  AddMovedEntries(second_entries, first);
}

std::vector<std::shared_ptr<DirectoryTimeouts::Entry>> DirectoryTimeouts::CopyCachedEntries(
    const Location& source) {
  std::vector<std::shared_ptr<Entry>> copies;
  apply_table_hits_();
  VisitEntries(KernelNode(source.first).inode(), source.second, [&](const auto& entry) {
    if (entry->lookup.parent_node_id != source.first) return;
    PollThreads(*entry);
    if (!MayBeCached(*entry, inspector_.ReadJiffyClock())) return;
    copies.push_back(
        std::make_shared<Entry>(entry->lookup, entry->node, entry->recipients, entry->expiry));
  });
  return copies;
}

void DirectoryTimeouts::AddMovedEntries(const std::vector<std::shared_ptr<Entry>>& copies,
                                        const Location& target) {
  for (const std::shared_ptr<Entry>& copy : copies) {
    std::tie(copy->lookup.parent_node_id, copy->lookup.name) = target;
    entries_.emplace(std::pair(KernelNode(target.first).inode(), target.second), copy);
    RevokeEntry(*copy);
  }
}

void DirectoryTimeouts::RecordEviction() {
  SuspendAllTimeouts();
  for (const auto& [key, entry] : entries_) RevokeEntry(*entry);
}

Task<std::vector<LookupHistory::Lookup>> DirectoryTimeouts::FindRenameSources(
    CallingThread& request, bool has_found_file) {
  std::vector<LookupHistory::Lookup> sources;
  const LookupHistory& history = request.lookup_history();
  // The kernel refuses to replace a file with a directory, so only an outdated source matters.
  if (entries_.empty() || history.previous().node_id != 0 ||
      (has_found_file && runtime_.GetTime() >= rename_check_end_time_)) {
    co_return sources;
  }
  const SystemCall call = co_await request.ReadLookupCall();
  if (!MayBeTargetOfDirectory(request, call, has_found_file)) co_return sources;
  const std::optional<RenameNames> names = co_await ReadRenameNames(request, call);
  if (!names || names->target != history.last().name ||
      (history.is_destination() && names->source == history.previous().name)) {
    co_return sources;
  }
  const TimePoint now = runtime_.GetTime();
  const TimePoint retention_time = inspector_.ReadJiffyClock() - kEntryRetention;
  for (const auto& [key, entry] : entries_) {
    if (key.second != names->source || entry->removal || !MayBeCached(*entry, retention_time) ||
        (key.second == names->target &&
         entry->lookup.parent_node_id == history.last().parent_node_id)) {
      continue;
    }
    sources.insert(entry->grant_expiry <= now ? sources.begin() : sources.end(), entry->lookup);
  }
  co_return sources;
}

void DirectoryTimeouts::InvalidateAttributes(InodeId inode) { table_.InvalidateAttributes(inode); }

void DirectoryTimeouts::InvalidateEntry(InodeId directory, std::string_view name) {
  table_.InvalidateEntry(directory, name);
  VisitEntries(directory, name, [this](const auto& entry) { RevokeEntry(*entry); });
}

void DirectoryTimeouts::InvalidateAllEntries(InodeId directory) {
  table_.InvalidateAllEntries(directory);
  VisitEntries(directory, std::nullopt, [this](const auto& entry) { RevokeEntry(*entry); });
}

void DirectoryTimeouts::VisitEntries(
    InodeId directory, std::optional<std::string_view> name,
    absl::FunctionRef<void(const std::shared_ptr<Entry>&)> visit) const {
  for (auto entry = entries_.lower_bound({directory, std::string(name.value_or(""))});
       entry != entries_.end() && entry->first.first == directory &&
       (!name || entry->first.second == *name);
       ++entry) {
    visit(entry->second);
  }
}

TimePoint DirectoryTimeouts::GetGrantExpiry(InodeId directory) const {
  if (!ListMovesInto(directory).empty()) return TimePoint::min();
  const TimePoint jiffy_time = inspector_.ReadJiffyClock();
  TimePoint expiry = TimePoint::max();
  VisitEntries(directory, std::nullopt, [&](const auto& entry) {
    if (MayBeCached(*entry, jiffy_time)) expiry = std::min(expiry, entry->grant_expiry);
  });
  return expiry;
}

void DirectoryTimeouts::RenewGrant(Entry& entry) {
  const auto exported =
      client_.ExportEntry(KernelNode(entry.lookup.parent_node_id).inode(), entry.lookup.name);
  if (!exported || exported->inode != entry.node.inode()) return;
  entry.grant_expiry = exported->lease.expiry;
  entry.is_being_removed = false;
}

void DirectoryTimeouts::RevokeEntry(Entry& entry) {
  const bool was_granted = std::exchange(entry.grant_expiry, {}) != TimePoint();
  const TimePoint jiffy_time = inspector_.ReadJiffyClock();
  if (was_granted && !entry.is_being_removed && MayBeCached(entry, jiffy_time - kEntryRetention)) {
    rename_check_end_time_ = runtime_.GetDeadline(kEntryRetention);
    table_.CheckRenamesUntil(rename_check_end_time_);
  }
  if (!MayBeCached(entry, jiffy_time)) return;
  const InodeId parent = KernelNode(entry.lookup.parent_node_id).inode();
  table_.LimitDirectory(parent, TimePoint::min());
}

// Call after `apply_table_hits`.
void DirectoryTimeouts::PollThreads(Entry& entry, TimePoint max_send_time) {
  const auto has_stored_reply = [&](Recipient& recipient) {
    if (recipient.reply.HasNextRequest()) return true;
    if (recipient.send_time > max_send_time) return false;
    if (runtime_.GetTime() < recipient.send_time + kMaxReclaimDuration &&
        inspector_.ReadState(recipient.reply.thread->thread_id()) ==
            ThreadState::kUninterruptible) {
      return false;
    }
    return recipient.reply.CheckApplied(inspector_);
  };
  std::erase_if(entry.recipients, [&](Recipient& recipient) {
    if (!has_stored_reply(recipient)) return false;
    entry.expiry = std::max(entry.expiry, inspector_.ReadClock() + recipient.timeout);
    return true;
  });
  if (entry.removal && MayBeCached(entry, inspector_.ReadJiffyClock()) &&
      entry.removal->CheckApplied(inspector_)) {
    entry.recipients.clear();
    entry.expiry = {};
  }
}

Task<> DirectoryTimeouts::WaitUntilHarmless(std::shared_ptr<Entry> entry) {
  for (Duration delay = kMinPollInterval;; delay = std::min(2 * delay, kMaxPollInterval)) {
    apply_table_hits_();
    PollThreads(*entry);
    if (runtime_.GetTime() < entry->grant_expiry ||
        !MayBeCached(*entry, inspector_.ReadJiffyClock())) {
      co_return;
    }
    co_await runtime_.Sleep(delay);
  }
}

void DirectoryTimeouts::StartSweepTimer() {
  if (sweep_timer_.is_armed()) return;
  runtime_.StartTimer(sweep_timer_, runtime_.GetDeadline(kSweepInterval),
                      [this] { SweepRecords(); });
}

void DirectoryTimeouts::SweepRecords() {
  apply_table_hits_();
  const TimePoint retention_time = inspector_.ReadJiffyClock() - kEntryRetention;
  bool has_recipients = false;
  absl::erase_if(entries_, [&](const auto& item) {
    Entry& entry = *item.second;
    if (!entry.recipients.empty()) PollThreads(entry, runtime_.GetTime() - kSweepPollDelay);
    has_recipients |= !entry.recipients.empty();
    return !MayBeCached(entry, retention_time);
  });
  if (has_recipients) StartSweepTimer();
}

}  // namespace epochfs::fuse
