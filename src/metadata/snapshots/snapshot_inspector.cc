#include "metadata/snapshots/snapshot_inspector.h"

#include <map>

#include "metadata/files/segment_ledger.h"
#include "metadata/tables/extent_table.h"
#include "metadata/versions/snapshot_view.h"
#include "metadata/versions/undo_keys.h"
#include "protocol/inspection_methods.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

constexpr std::array kCheckedTables = {
    Table::kSnapshotKey, Table::kUndoInode, Table::kUndoDirectoryEntry,
    Table::kUndoExtent,  Table::kUndoXattr, Table::kRetainedSegment,
    Table::kSegment};
constexpr size_t kStepsPerRequest = 1024;
constexpr size_t kExtentsPerPage = 256;

std::optional<Table> FindLiveTable(Table undo_table) {
  for (const Table table : {Table::kInode, Table::kDirectoryEntry, Table::kExtent, Table::kXattr}) {
    if (GetUndoTable(table) == undo_table) return table;
  }
  return std::nullopt;
}

Result<std::string> FindUsageProblem(Transaction& transaction, std::string_view value) {
  ASSIGN_OR_RETURN(const auto usage, ParseValue<pb::SegmentUsage>(value));
  if (usage.retaining_snapshot_id() == 0) return "";
  for (const bool is_checked : {true, false}) {
    ASSIGN_OR_RETURN(
        const bool is_listed,
        HasRetainedRow(transaction, usage.retaining_snapshot_id(),
                       {.segment_id = SegmentId{usage.segment_id()}, .is_checked = is_checked}));
    if (is_listed) return "";
  }
  return fmt::format("snapshot_id={} does not list its retained segment_id={}",
                     usage.retaining_snapshot_id(), usage.segment_id());
}

Result<std::string> FindRetentionProblem(Transaction& transaction, uint64_t snapshot_id,
                                         SegmentId segment_id) {
  pb::FileContent unchanged_content;
  SegmentLedger ledger(transaction, unchanged_content);
  ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, ledger.FindUsage(segment_id));
  if (usage != nullptr && usage->retaining_snapshot_id() == snapshot_id) return "";
  return fmt::format("snapshot_id={} lists segment_id={}, which it does not retain", snapshot_id,
                     segment_id);
}

}  // namespace

void SnapshotInspector::RegisterMethods(const ShardRoutes<SnapshotInspector>& routes) {
  routes.Add(kCheckSnapshotRows, &SnapshotInspector::CheckRows);
}

Task<Result<pb::CheckSnapshotRowsResponse>> SnapshotInspector::CheckRows(
    CallContext& /*call*/, const pb::CheckSnapshotRowsRequest& request) {
  Response response;
  pb::SnapshotRowCursor cursor = request.cursor();
  for (size_t step_count = 0; cursor.table_index() < kCheckedTables.size();) {
    const Table table = kCheckedTables[cursor.table_index()];
    CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> owners,
                        co_await shard_.store.ListOwners(table, cursor.owner(), kStepsPerRequest));
    for (const uint64_t owner : owners) {
      if (owner != cursor.owner()) {
        cursor.set_owner(owner);
        cursor.clear_key();
        cursor.clear_offset();
      }
      for (bool has_row = true; has_row;) {
        if (++step_count > kStepsPerRequest) {
          *response.mutable_next_cursor() = std::move(cursor);
          response.set_epoch(ToInteger(shard_.map().epoch()));
          co_return response;
        }
        CO_ASSIGN_OR_RETURN(has_row, co_await CheckNextRow(table, cursor, response));
      }
    }
    const uint32_t table_index = cursor.table_index();
    cursor.Clear();
    cursor.set_table_index(owners.empty() ? table_index + 1 : table_index);
    if (!owners.empty()) cursor.set_owner(owners.back() + 1);
  }
  response.set_epoch(ToInteger(shard_.map().epoch()));
  co_return response;
}

Task<Result<bool>> SnapshotInspector::CheckNextRow(Table table, pb::SnapshotRowCursor& cursor,
                                                   Response& response) {
  const Partition partition{table, cursor.owner()};
  std::optional<KeyValue> row;
  std::string problem;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    row.reset();
    RETURN_IF_ERROR(transaction.Scan(partition, cursor.key(), [&](auto key, auto value) {
      row = {std::string(key), std::string(value)};
      return false;
    }));
    if (row) {
      ASSIGN_OR_RETURN(problem, FindRowProblem(transaction, partition, row->key, row->value));
    }
    return {};
  }));
  if (!row) co_return false;
  if (!problem.empty()) response.add_problems(std::move(problem));
  if (FindLiveTable(table)) response.set_undo_row_count(response.undo_row_count() + 1);
  if (table == Table::kRetainedSegment)
    response.set_retained_segment_count(response.retained_segment_count() + 1);

  uint64_t offset = 0;
  if (table == Table::kSnapshotKey) {
    // Each change of a file's extents also changes its inode.
    const ListedKey listed = ListedKey::Decode(row->key, row->value);
    if (listed.partition.table == Table::kInode && !listed.is_absence_marker) {
      CO_ASSIGN_OR_RETURN(
          offset, co_await CheckFile(partition.owner, InodeId{listed.partition.owner},
                                     row->key == cursor.key() ? cursor.offset() : 0, response));
    }
  }
  cursor.set_offset(offset);
  cursor.set_key(offset == 0 ? row->key + '\0' : row->key);
  co_return true;
}

Result<std::string> SnapshotInspector::FindRowProblem(Transaction& transaction, Partition partition,
                                                      std::string_view key,
                                                      std::string_view value) const {
  if (partition.table == Table::kSegment) return FindUsageProblem(transaction, value);
  if (FindLiveTable(partition.table)) {
    ASSIGN_OR_RETURN(const bool is_listed, IsUndoRowListed(transaction, partition, key));
    if (is_listed) return "";
    return fmt::format("no snapshot lists an undo row of table={} and owner={}", partition.table,
                       partition.owner);
  }
  const uint64_t snapshot_id = partition.owner;
  if (!cuts_.live_cuts().contains(snapshot_id) && !cuts_.deleted_cuts().contains(snapshot_id))
    return fmt::format("the removed snapshot_id={} has a row in table={}", snapshot_id,
                       partition.table);
  if (partition.table == Table::kRetainedSegment)
    return FindRetentionProblem(transaction, snapshot_id,
                                RetainedSegment::Decode(key, value).segment_id);
  const ListedKey listed = ListedKey::Decode(key, value);
  ASSIGN_OR_RETURN(const auto undo_value,
                   transaction.Get(listed.GetUndoPartition(),
                                   EncodeUndoKey(listed.key, listed.row_snapshot_id)));
  if (undo_value) return "";
  return fmt::format("snapshot_id={} has lost an undo row of table={} and owner={}", snapshot_id,
                     listed.partition.table, listed.partition.owner);
}

Result<bool> SnapshotInspector::IsUndoRowListed(Transaction& transaction, Partition undo_partition,
                                                std::string_view undo_key) const {
  const auto [key, row_snapshot_id] = DecodeUndoKey(undo_key);
  const std::string list_key = ListedKey::Encode(
      {FindLiveTable(undo_partition.table).value_or(Table::kInode), undo_partition.owner}, key);
  const pb::SnapshotCut* live_cut = cuts_.FindLiveCutBefore(row_snapshot_id + 1);
  std::vector<uint64_t> list_ids{live_cut == nullptr ? 0 : live_cut->snapshot_id()};
  for (const auto& [snapshot_id, cut] : cuts_.deleted_cuts()) {
    if (snapshot_id > list_ids.front() && snapshot_id <= row_snapshot_id)
      list_ids.push_back(snapshot_id);
  }
  for (const uint64_t list_id : list_ids) {
    ASSIGN_OR_RETURN(const auto value, transaction.Get(GetKeyListPartition(list_id), list_key));
    if (value && ListedKey::Decode(list_key, *value).row_snapshot_id == row_snapshot_id)
      return true;
  }
  return false;
}

Task<Result<uint64_t>> SnapshotInspector::CheckFile(uint64_t snapshot_id, InodeId inode_id,
                                                    uint64_t offset, Response& response) {
  // Earlier snapshots may have the same version, and show it although this one excludes it.
  for (uint64_t end_id = snapshot_id + 1; const auto* cut = cuts_.FindLiveCutBefore(end_id);) {
    end_id = cut->snapshot_id();
    if (GetCounter(inode_id) >= cut->first_unissued_id()) break;
    const Result<bool> is_hidden = cut->may_have_exclusions()
                                       ? co_await exclusions_.IsFileHidden(end_id, inode_id)
                                       : Result<bool>(false);
    if (is_hidden.value_or(false)) continue;
    const Result<FilePage> page = co_await ReadFilePage(end_id, inode_id, offset);
    if (HasErrorCode(page, ErrorCode::kStale)) continue;  // The snapshot was deleted meanwhile.
    CO_RETURN_IF_ERROR(page);
    if (page->missing_segment_id && is_hidden) {
      response.add_problems(fmt::format("snapshot={:?} inode={}: segment_id={} was deleted",
                                        page->snapshot_name, inode_id, *page->missing_segment_id));
    }
    if (!page->existing_extents.empty()) {
      Response::File& file = *response.add_files();
      file.set_snapshot_name(page->snapshot_name);
      file.set_inode(ToInteger(inode_id));
      file.mutable_extents()->Add(page->existing_extents.begin(), page->existing_extents.end());
    }
    co_return page->next_offset;
  }
  co_return 0;
}

Task<Result<SnapshotInspector::FilePage>> SnapshotInspector::ReadFilePage(uint64_t snapshot_id,
                                                                          InodeId inode_id,
                                                                          uint64_t offset) {
  SnapshotView view(shard_.runtime, snapshot_id);
  FilePage page;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    std::vector<pb::Extent> extents;
    RETURN_IF_ERROR(view.Read(transaction, [&](Transaction& snapshot) -> Status {
      ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(snapshot, inode_id));
      ASSIGN_OR_RETURN(extents,
                       ListExtents(snapshot, inode.content(), offset, UINT64_MAX, kExtentsPerPage));
      return {};
    }));
    page = {.snapshot_name = cuts_.FindLiveCut(snapshot_id)->name(),
            .next_offset = extents.size() == kExtentsPerPage ? GetEndOffset(extents.back()) : 0};
    std::map<uint64_t, pb::Extent> last_extents;  // By segment.
    for (const pb::Extent& extent : extents) {
      pb::Extent& last_extent = last_extents[extent.segment_id()];
      if (extent.segment_offset() >= last_extent.segment_offset()) last_extent = extent;
    }
    ASSIGN_OR_RETURN(const auto live_inode, inodes_.Find(transaction, inode_id));
    pb::FileContent live_content = live_inode ? live_inode->content() : pb::FileContent();
    SegmentLedger ledger(transaction, live_content);
    for (const auto& [segment_id, extent] : last_extents) {
      ASSIGN_OR_RETURN(const pb::SegmentUsage* usage, ledger.FindUsage(SegmentId{segment_id}));
      if (usage == nullptr) {
        page.missing_segment_id = SegmentId{segment_id};
      } else {
        page.existing_extents.push_back(extent);
      }
    }
    return {};
  }));
  co_return page;
}

}  // namespace epochfs
