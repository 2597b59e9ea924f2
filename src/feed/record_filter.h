#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "proto/feed_record.pb.h"

namespace epochfs {

// Selects records by type and subtree. The default selects every record.
class RecordFilter {
 public:
  // `names` is a comma-separated list of the types that `feed read` prints.
  Status SetTypes(std::string_view names);
  // `path` is relative to the root, and need not exist. Symbolic links are not followed.
  Status SetSubtree(std::string_view path);

  bool has_subtree() const { return subtree_.has_value(); }
  bool MatchesType(const pb::FeedRecord& record) const;
  // If the record's file has a hard link in the subtree, makes that the record's `path`.
  void SelectSubtreePath(pb::FeedRecord& record) const;
  // Requires SelectSubtreePath. Also matches a rename of one of the subtree's ancestors, and a
  // record with an unknown path.
  bool MatchesSubtree(const pb::FeedRecord& record) const;

 private:
  std::bitset<pb::FeedRecord::Type_ARRAYSIZE> types_;
  std::optional<std::string> subtree_;  // Without a trailing slash, so the root is empty.
};

}  // namespace epochfs
