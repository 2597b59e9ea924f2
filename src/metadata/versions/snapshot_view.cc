#include "metadata/versions/snapshot_view.h"

#include <deque>

#include "base/log.h"
#include "metadata/versions/preserving_transaction.h"
#include "metadata/versions/undo_keys.h"

namespace epochfs {
namespace {

constexpr size_t kRowsPerChunk = 256;
// Bounds the time for which a scan blocks the shard, and the rows that it pins in the cache.
constexpr size_t kMaxChunksPerScan = 16;
// Covers a full page of a listing if at most half of the rows are skipped.
constexpr size_t kMaxChunksPerLimitedScan = 32;

}  // namespace

class SnapshotView::ViewTransaction final : public ForwardingTransaction {
 public:
  ViewTransaction(SnapshotView& view, Transaction& base, uint64_t first_unissued_id)
      : ForwardingTransaction(base), view_(view), first_unissued_id_(first_unissued_id) {}

  Result<std::optional<std::string_view>> Get(Partition partition, std::string_view key) override {
    const std::optional<Table> undo_table = GetUndoTable(partition.table);
    if (!undo_table) return base().Get(partition, key);
    if (GetOwnerCounter(partition) >= first_unissued_id_) return std::nullopt;
    const auto live_value = base().Get(partition, key);  // Loaded together with the undo rows.
    const std::optional<std::string>* old_value = nullptr;
    RETURN_IF_ERROR(base().Scan({*undo_table, partition.owner},
                                EncodeUndoKey(key, view_.snapshot_id_),
                                [&](std::string_view undo_key, std::string_view undo_value) {
                                  if (DecodeUndoKey(undo_key).first == key)
                                    old_value = &values_.emplace_back(DecodeUndoValue(undo_value));
                                  return false;
                                }));
    if (old_value == nullptr || !live_value) return live_value;
    return std::optional<std::string_view>(*old_value);
  }

  Result<std::optional<std::string_view>> Peek(Partition partition, std::string_view key) override {
    return Get(partition, key);
  }

  Status Scan(Partition partition, std::string_view begin_key, ScanVisitor visitor) override {
    const std::optional<Table> undo_table = GetUndoTable(partition.table);
    if (!undo_table) return base().Scan(partition, begin_key, visitor);
    if (GetOwnerCounter(partition) >= first_unissued_id_) return {};
    ScanProgress& progress =
        view_.scans_
            .try_emplace({partition.table, partition.owner, std::string(begin_key)},
                         ScanProgress{.next_key = std::string(begin_key)})
            .first->second;
    for (size_t index = 0, chunk_count = 0;; ++chunk_count) {
      for (; index < progress.pairs.size(); ++index) {
        if (!visitor(progress.pairs[index].key, progress.pairs[index].value)) return {};
      }
      if (!progress.next_key) return {};
      if (view_.are_entry_scans_limited_ && partition.table == Table::kDirectoryEntry &&
          progress.chunk_count >= kMaxChunksPerLimitedScan &&
          DecodeKey(*progress.next_key) > DecodeKey(begin_key)) {
        view_.unscanned_cookie_ = DecodeKey(*progress.next_key);
        return {};
      }
      if (chunk_count == kMaxChunksPerScan) return Yield();
      const Status status = ReadChunk(partition, *undo_table, *progress.next_key, progress);
      // Only a wait releases the rows that the earlier runs have pinned.
      if (HasErrorCode(status, ErrorCode::kRetry) && chunk_count > 0) return Yield();
      RETURN_IF_ERROR(status);
    }
  }

  void Put(Partition partition, std::string_view key, std::string /*value*/) override {
    Delete(partition, key);
  }
  void Delete(Partition partition, std::string_view /*key*/) override {
    CHECK(false, "write to owner={} in snapshot_id={}", partition.owner, view_.snapshot_id_);
  }
  std::unexpected<Error> RetryAfter(Task<> /*wait*/) override {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the request waits for a change, which snapshot_id={} will never have",
                     view_.snapshot_id_);
  }

 private:
  std::unexpected<Error> Yield() { return base().RetryAfter(view_.runtime_.Sleep(0s)); }

  // Merges the next live rows with the next undo rows, as far as both reach.
  Status ReadChunk(Partition partition, Table undo_table, const std::string& begin_key,
                   ScanProgress& progress) {
    std::map<std::string, std::optional<std::string>, std::less<>> values;
    std::optional<std::string> end_key;
    const Status live_status =
        base().Scan(partition, begin_key, [&](std::string_view key, std::string_view value) {
          values.emplace_hint(values.end(), key, value);
          if (values.size() == kRowsPerChunk) end_key = GetKeyAfterVersions(key);
          return !end_key;
        });
    size_t undo_row_count = 0;
    std::optional<std::string> last_key;
    bool has_old_value = false;
    const auto visit_undo_row = [&](std::string_view undo_key, std::string_view undo_value) {
      const auto [key, snapshot_id] = DecodeUndoKey(undo_key);
      if (key != last_key) {
        if (end_key && key >= *end_key) return false;
        if (undo_row_count >= kRowsPerChunk) {
          end_key = key;
          return false;
        }
        last_key = key;
        has_old_value = false;
      }
      ++undo_row_count;
      if (snapshot_id >= view_.snapshot_id_ && !std::exchange(has_old_value, true))
        values[std::string(key)] = DecodeUndoValue(undo_value);
      return true;
    };
    RETURN_IF_ERROR(base().Scan({undo_table, partition.owner}, begin_key, visit_undo_row));
    RETURN_IF_ERROR(live_status);
    for (auto& [key, value] : values) {
      if (end_key && key >= *end_key) break;
      if (value) progress.pairs.push_back({key, *std::move(value)});
    }
    progress.next_key = std::move(end_key);
    ++progress.chunk_count;
    return {};
  }

  SnapshotView& view_;
  uint64_t first_unissued_id_;
  std::deque<std::optional<std::string>> values_;  // Those that Get has returned from undo rows.
};

Status SnapshotView::Read(Transaction& transaction, absl::FunctionRef<Status(Transaction&)> body) {
  const PreservingTransaction* preserving = PreservingTransaction::Find(transaction);
  const pb::SnapshotCut* cut =
      preserving == nullptr ? nullptr : preserving->cuts().FindLiveCut(snapshot_id_);
  is_cut_missing_ = cut == nullptr;
  unscanned_cookie_.reset();
  if (is_cut_missing_)
    return MakeError(ErrorCode::kStale, "snapshot_id={} does not exist", snapshot_id_);
  ViewTransaction view_transaction(*this, transaction, cut->first_unissued_id());
  return body(view_transaction);
}

}  // namespace epochfs
