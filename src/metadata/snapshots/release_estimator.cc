#include "metadata/snapshots/release_estimator.h"

#include "metadata/files/space_effects.h"
#include "metadata/peers/cut_methods.h"
#include "metadata/versions/undo_keys.h"
#include "runtime/key_value_store.h"

namespace epochfs {
namespace {

constexpr size_t kRowsPerPage = 256;

// Continues after kRetry, so that the store loads all missing rows at once.
Status VisitAll(const auto& items, const auto& visit) {
  Status status;
  for (const auto& item : items) {
    if (Status result = visit(item); !result) status = std::move(result);
  }
  return status;
}

}  // namespace

// One run of the transaction that answers a request.
class ReleaseEstimator::Page {
 public:
  Page(const ReleaseEstimator& estimator, Transaction& transaction,
       const pb::EstimateReleaseRequest& request, pb::EstimateReleaseResponse& response)
      : estimator_(estimator),
        cuts_(estimator.cuts_),
        transaction_(transaction),
        request_(request),
        response_(response) {}

  Status AddRetainedSegments() {
    ASSIGN_OR_RETURN(const std::vector<KeyValue> rows, ListRows(Table::kRetainedSegment));
    return VisitAll(rows, [&](const KeyValue& row) -> Status {
      const SegmentId segment_id = RetainedSegment::Decode(row.key, row.value).segment_id;
      ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction_, segment_id));
      if (!usage) return {};
      if (usage->own_token() != 0) {
        response_.add_released_segment_ids(usage->segment_id());
      } else {
        AddBytes(usage->committed_length(), GetSegmentCounter(*usage), last_snapshot_id_);
      }
      return {};
    });
  }

  Status AddUndoRows() {
    ASSIGN_OR_RETURN(const std::vector<KeyValue> rows, ListRows(Table::kSnapshotKey));
    return VisitAll(rows, std::bind_front(&Page::AddUndoRow, this));
  }

  Status AddGarbage() {
    const auto& files = estimator_.compactor_.retained_garbage();
    const auto begin = files.lower_bound(InodeId{request_.cursor().owner()});
    const auto end = std::ranges::next(begin, kRowsPerPage, files.end());
    if (end != files.end()) response_.mutable_next_cursor()->set_owner(ToInteger(end->first));
    return VisitAll(std::ranges::subrange(begin, end), [&](const auto& file) -> Status {
      const auto& [inode_id, garbage] = file;
      ASSIGN_OR_RETURN(const auto inode,
                       estimator_.inodes_.Find(transaction_, inode_id, LockMode::kNone));
      if (!inode) return {};
      AddBytes(std::min(garbage.byte_count, inode->content().shadowed_bytes()),
               garbage.min_segment_counter);
      return {};
    });
  }

  // After its last token, such a segment is listed under the newest snapshot.
  Status AddSharedSegments() {
    return VisitAll(request_.token_counts(), [&](const auto& entry) -> Status {
      ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction_, SegmentId{entry.first}));
      if (usage && IsLastReference(*usage, /*removed_bytes=*/0, entry.second))
        AddBytes(usage->committed_length(), GetSegmentCounter(*usage));
      return {};
    });
  }

  Status AddLastReferences() {
    return VisitAll(request_.token_counts(), [&](const auto& entry) -> Status {
      ASSIGN_OR_RETURN(const auto usage, FindUsageRow(transaction_, SegmentId{entry.first}));
      if (usage && IsLastReference(*usage, /*removed_bytes=*/0, entry.second) &&
          !IsSegmentInSnapshot(transaction_, *usage)) {
        (*response_.mutable_released_usages())[entry.first] = *usage;
      }
      return {};
    });
  }

 private:
  bool IsExpirable(uint64_t snapshot_id) const {
    return std::ranges::binary_search(request_.expirable_ids(), snapshot_id);
  }

  // Returns a page of the rows that an expirable snapshot lists, and sets last_snapshot_id_ to it.
  Result<std::vector<KeyValue>> ListRows(Table table) {
    std::vector<KeyValue> rows;
    const pb::ReleaseCursor& cursor = request_.cursor();
    const auto cut =
        std::find_if(cuts_.live_cuts().lower_bound(cursor.owner()), cuts_.live_cuts().end(),
                     [&](const auto& entry) {
                       return IsExpirable(entry.first) && (table != Table::kRetainedSegment ||
                                                           entry.second.retained_bytes() > 0);
                     });
    if (cut == cuts_.live_cuts().end()) return rows;
    last_snapshot_id_ = cut->first;
    RETURN_IF_ERROR(transaction_.Scan({table, last_snapshot_id_},
                                      last_snapshot_id_ == cursor.owner() ? cursor.key() : "",
                                      [&](std::string_view key, std::string_view value) {
                                        rows.push_back({std::string(key), std::string(value)});
                                        return rows.size() < kRowsPerPage;
                                      }));
    const bool is_last_page = rows.size() < kRowsPerPage;
    response_.mutable_next_cursor()->set_owner(last_snapshot_id_ + (is_last_page ? 1 : 0));
    if (!is_last_page) response_.mutable_next_cursor()->set_key(rows.back().key + '\0');
    return rows;
  }

  Status AddUndoRow(const KeyValue& row) {
    const ListedKey listed = ListedKey::Decode(row.key, row.value);
    ASSIGN_OR_RETURN(const auto value,
                     transaction_.Get(listed.GetUndoPartition(),
                                      EncodeUndoKey(listed.key, listed.row_snapshot_id)));
    const uint64_t byte_count = (2 * row.key.size()) + row.value.size() + value.value_or("").size();
    // A snapshot with its own row for the key does not read this one, nor does an earlier one.
    const pb::SnapshotCut* previous_cut = cuts_.FindLiveCutBefore(last_snapshot_id_);
    const pb::SnapshotCut* kept_cut = previous_cut;
    while (kept_cut != nullptr && IsExpirable(kept_cut->snapshot_id()))
      kept_cut = cuts_.FindLiveCutBefore(kept_cut->snapshot_id());
    uint64_t counter = GetOwnerCounter(listed.partition);
    for (const pb::SnapshotCut* cut : {previous_cut, kept_cut}) {
      if (cut == nullptr) continue;
      ASSIGN_OR_RETURN(const auto earlier_row,
                       transaction_.Get(GetKeyListPartition(cut->snapshot_id()), row.key));
      if (earlier_row) counter = std::max(counter, cut->first_unissued_id());
    }
    AddBytes(byte_count, counter, last_snapshot_id_);
    return {};
  }

  // Adds bytes that the snapshots from the first after `counter` through `last_snapshot_id` have,
  // unless one of those stays.
  void AddBytes(uint64_t byte_count, uint64_t counter, uint64_t last_snapshot_id = UINT64_MAX - 1) {
    uint64_t first_snapshot_id = 0;
    for (const pb::SnapshotCut* cut = cuts_.FindLiveCutBefore(last_snapshot_id + 1);
         cut != nullptr && counter < cut->first_unissued_id();
         cut = cuts_.FindLiveCutBefore(first_snapshot_id)) {
      first_snapshot_id = cut->snapshot_id();
      if (!IsExpirable(first_snapshot_id)) return;
    }
    if (first_snapshot_id != 0) (*response_.mutable_freed_bytes())[first_snapshot_id] += byte_count;
  }

  const ReleaseEstimator& estimator_;
  const CutTable& cuts_;
  Transaction& transaction_;
  const pb::EstimateReleaseRequest& request_;
  pb::EstimateReleaseResponse& response_;
  uint64_t last_snapshot_id_ = 0;  // The newest that has the rows of ListRows.
};

void ReleaseEstimator::RegisterMethods(const ShardRoutes<ReleaseEstimator>& routes) {
  routes.Add(kEstimateRelease, &ReleaseEstimator::EstimateRelease);
}

Task<Result<pb::EstimateReleaseResponse>> ReleaseEstimator::EstimateRelease(
    CallContext& /*call*/, const pb::EstimateReleaseRequest& request) {
  pb::EstimateReleaseResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    transaction.DependOnEarlierWrites();
    response.Clear();
    Page page(*this, transaction, request, response);
    switch (request.source()) {
      case pb::EstimateReleaseRequest::RETAINED_SEGMENTS:
        return page.AddRetainedSegments();
      case pb::EstimateReleaseRequest::UNDO_ROWS:
        return page.AddUndoRows();
      case pb::EstimateReleaseRequest::GARBAGE:
        return page.AddGarbage();
      case pb::EstimateReleaseRequest::SHARED_SEGMENTS:
        return page.AddSharedSegments();
      case pb::EstimateReleaseRequest::LAST_REFERENCES:
        return page.AddLastReferences();
      default:
        return MakeError(ErrorCode::kInvalidArgument, "source={} is unknown",
                         static_cast<int>(request.source()));
    }
  }));
  co_return response;
}

}  // namespace epochfs
