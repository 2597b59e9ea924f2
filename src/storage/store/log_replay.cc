#include "storage/store/log_replay.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "runtime/for_each.h"
#include "storage/store/record.h"

namespace epochfs {
namespace {

constexpr size_t kScanConcurrency = 8;

class LogReplay {
 public:
  LogReplay(ContainerSet& containers, const SyncedEntryCounts& synced_counts,
            std::span<const CommitCopy> copies, SegmentIndex& index)
      : containers_(containers), synced_counts_(synced_counts), copies_(copies), index_(index) {
    result_.last_lsn = index.tail().checkpoint_lsn;
    std::array<ContainerId, kLogCount> previous_ids{};
    for (const auto& [id, container] : containers.containers()) {
      const ContainerId previous_id =
          std::exchange(previous_ids[ToInteger(container.header.log)], id);
      if (previous_id > container.header.last_abandoned_id) sealed_ids_.insert(previous_id);
      result_.last_lsn = std::max(result_.last_lsn, ToInteger(id));
    }
    // A mark may outlast its container, and must not apply to a later one.
    for (const auto& [id, count] : synced_counts) {
      result_.last_lsn = std::max(result_.last_lsn, ToInteger(id));
    }
  }

  Task<Result<ReplayResult>> Run() {
    // The deletion log comes first, because it names the containers that must not be scanned: the
    // first write of a file's next use may have been torn and have left the old header.
    CO_RETURN_IF_ERROR(co_await ScanContainers(/*is_deletion_log=*/true));
    CO_RETURN_IF_ERROR(co_await ScanContainers(/*is_deletion_log=*/false));
    // The releases before the lost checkpoint are no longer in the deletion log.
    if (!IsRebuild()) FindMissingTailContainers();
    std::ranges::sort(entries_, {}, [](const ScannedEntry& entry) {
      return std::tuple(GetSegmentKey(entry), entry.fields.segment_offset, entry.fields.lsn);
    });
    for (auto begin = entries_.begin(); begin != entries_.end();) {
      const auto end = std::find_if(begin, entries_.end(), [&](const ScannedEntry& entry) {
        return GetSegmentKey(entry) != GetSegmentKey(*begin);
      });
      CO_RETURN_IF_ERROR(co_await ApplySegmentEntries({begin, end}));
      begin = end;
    }
    for (const auto& [id, live_bytes] : index_.usage().containers()) {
      result_.last_lsn = std::max(result_.last_lsn, ToInteger(id));
      const auto container = containers_.containers().find(id);
      if (container == containers_.containers().end() || container->second.size < live_bytes) {
        ReportLoss(id);
      }
    }
    co_return result_;
  }

 private:
  bool IsRebuild() const { return index_.disk_id() == 0; }

  Task<Status> ScanContainers(bool is_deletion_log) {
    return ForEachConcurrently(
        containers_.containers(), kScanConcurrency,
        [this, is_deletion_log](const auto& entry) -> Task<Status> {
          const auto& [id, container] = entry;
          if ((container.header.log == LogKind::kDeletion) != is_deletion_log ||
              !index_.tail().Contains(id) || released_ids_.contains(id)) {
            co_return {};
          }
          co_return co_await ScanContainer(container);
        });
  }

  Task<Status> ScanContainer(const Container& container) {
    // A process that was killed may have left writes that are visible but not durable.
    CO_RETURN_IF_ERROR(co_await containers_.Sync(container));
    CO_RETURN_IF_ERROR(co_await RestoreCommits(container.header.id));
    std::vector<ScannedEntry> entries;
    ContainerScanner scanner(containers_, container.header);
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto entry, co_await scanner.ReadNextEntry());
      if (!entry) break;
      entries.push_back(*entry);
    }
    const ContainerId id = container.header.id;
    uint32_t expected_count = entries.empty() ? 0 : entries.back().fields.index + 1;
    // A rebuild also scans the containers that were the newest at earlier crashes.
    if (!sealed_ids_.contains(id) || IsRebuild()) {
      CO_ASSIGN_OR_RETURN(expected_count, co_await TruncateLastCommit(id, entries));
    } else if (entries.empty() || entries.back().fields.type != EntryType::kSeal) {
      ++expected_count;
    }
    if (entries.size() != expected_count && container.header.log != LogKind::kDeletion) {
      ReportLoss(id);
    }
    for (const ScannedEntry& entry : entries) AddEntry(entry);
    co_return {};
  }

  Task<Status> RestoreCommits(ContainerId id) {
    for (const CommitCopy& copy : copies_) {
      if (copy.container_id != id) continue;
      const Result<bool> was_written = co_await RestoreCommit(containers_, copy);
      if (HasErrorCode(was_written, ErrorCode::kIo)) {
        ReportLoss(id);  // A bad sector must not prevent the start.
        continue;
      }
      CO_RETURN_IF_ERROR(was_written);
      result_.has_restored_commit |= *was_written;
    }
    co_return {};
  }

  void FindMissingTailContainers() {
    for (const auto& [id, container] : containers_.containers()) {
      const ContainerId previous_id = container.header.previous_id;
      if (IsMissingFromTail(previous_id) && previous_id > container.header.last_abandoned_id) {
        ReportLoss(previous_id);
      }
    }
    for (const auto& [id, count] : synced_counts_) {
      if (IsMissingFromTail(id)) ReportLoss(id);
    }
  }

  bool IsMissingFromTail(ContainerId id) const {
    return index_.tail().Contains(id) && !containers_.containers().contains(id) &&
           !released_ids_.contains(id);
  }

  // Keeps the intact prefix of the last commit and every later intact record, which may have been
  // acknowledged. Returns the number of entries that must remain if the earlier commits are whole.
  Task<Result<uint32_t>> TruncateLastCommit(ContainerId id, std::vector<ScannedEntry>& entries) {
    const uint32_t marked_count = synced_counts_.contains(id) ? synced_counts_.at(id) : 0;
    const uint32_t first_index = entries.empty() ? 0 : entries.back().fields.synced_entry_count;
    const auto begin = std::ranges::find_if(
        entries, [&](const ScannedEntry& other) { return other.fields.index >= first_index; });
    const std::vector<ScannedEntry> last_commit(begin, entries.end());
    entries.erase(begin, entries.end());
    uint32_t expected_count = std::max(first_index, marked_count);
    bool is_torn = false;
    for (const ScannedEntry& entry : last_commit) {
      CO_ASSIGN_OR_RETURN(const bool is_intact, co_await IsPayloadIntact(entry));
      if (entry.fields.index < marked_count) {
        if (!is_intact) result_.damaged_segments.push_back(GetSegmentKey(entry));
        entries.push_back(entry);
        continue;
      }
      is_torn |= !is_intact || entry.fields.index != expected_count;
      if (!is_intact || (is_torn && entry.fields.type != EntryType::kRecord)) continue;
      entries.push_back(entry);
      ++expected_count;
    }
    result_.has_torn_commit |= is_torn;
    co_return expected_count;
  }

  // An unreadable block is no evidence of a torn write, so ContainerSet reports it as a loss.
  Task<Result<bool>> IsPayloadIntact(const ScannedEntry& entry) {
    if (entry.fields.type != EntryType::kRecord) co_return true;
    const RecordLocation location = GetRecordLocation(entry);
    CO_ASSIGN_OR_RETURN(const Bytes blocks,
                        co_await containers_.ReadBlocks(location.GetEntryRange()));
    const size_t offset = entry.offset % kDiskBlockSize;
    co_return blocks.size() >= offset + location.entry_size() &&
        DecodeRecord(GetSegmentKey(entry), location, blocks.Slice(offset, location.entry_size()));
  }

  void AddEntry(const ScannedEntry& entry) {
    result_.last_lsn = std::max(result_.last_lsn, entry.fields.lsn);
    if (entry.fields.type == EntryType::kRelease) {
      released_ids_.insert(ContainerId{entry.fields.object_id});
    } else if (entry.fields.lsn > index_.tail().checkpoint_lsn) {  // Markers and seals have LSN 0.
      entries_.push_back(entry);
    }
  }

  // `entries` are ordered by offset and then by LSN: the only remaining copy of an early record
  // may be newer than the later records. The row may already include any of them.
  Task<Status> ApplySegmentEntries(std::span<const ScannedEntry> entries) {
    CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await index_.Load(GetSegmentKey(entries[0])));
    Lsn deletion_lsn = 0;
    for (const ScannedEntry& entry : entries) {
      if (entry.fields.type == EntryType::kDeletion) deletion_lsn = entry.fields.lsn;
    }
    if (deletion_lsn != 0) index_.Delete(*segment, deletion_lsn);
    for (const ScannedEntry& entry : entries) {
      if (entry.fields.lsn <= deletion_lsn) continue;
      if (entry.fields.segment_offset > segment->length()) {
        result_.detached_records.emplace_back(segment->key(), GetRecordLocation(entry));
        continue;
      }
      index_.PutRecord(*segment, GetRecordLocation(entry), entry.fields.group_version,
                       entry.fields.lsn);
    }
    co_return {};
  }

  void ReportLoss(ContainerId id) {
    LOG(kError, "container_id={} is missing or has lost synced entries", id);
    result_.may_have_lost_records = true;
  }

  ContainerSet& containers_;
  const SyncedEntryCounts& synced_counts_;
  std::span<const CommitCopy> copies_;
  SegmentIndex& index_;
  // The header of the next container in the log proves that their seals were synced.
  absl::flat_hash_set<ContainerId> sealed_ids_;
  absl::flat_hash_set<ContainerId> released_ids_;
  std::vector<ScannedEntry> entries_;  // Records and deletions.
  ReplayResult result_;
};

}  // namespace

Task<Result<ReplayResult>> ReplayLogs(ContainerSet& containers,
                                      const SyncedEntryCounts& synced_counts,
                                      std::span<const CommitCopy> copies, SegmentIndex& index) {
  LogReplay replay(containers, synced_counts, copies, index);
  co_return co_await replay.Run();
}

}  // namespace epochfs
