#include "feed/record_filter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <vector>

namespace epochfs {
namespace {

std::vector<std::string> SplitText(std::string_view text, char separator) {
  return absl::StrSplit(std::string(text), separator);
}

bool IsInSubtree(std::string_view path, std::string_view subtree) {
  return path.starts_with(subtree) &&
         (path.size() == subtree.size() || path[subtree.size()] == '/');
}

}  // namespace

Status RecordFilter::SetTypes(std::string_view names) {
  for (const std::string& name : SplitText(names, ',')) {
    pb::FeedRecord::Type type{};
    if (!pb::FeedRecord::Type_Parse(absl::AsciiStrToUpper(name), &type) ||
        type == pb::FeedRecord::TYPE_UNSPECIFIED) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "type={:?} is not a record type, such as create, write, rename or unlink",
                       name);
    }
    types_.set(type);
  }
  return {};
}

Status RecordFilter::SetSubtree(std::string_view path) {
  std::string subtree;
  for (const std::string& name : SplitText(path, '/')) {
    if (name == "..") {
      return MakeError(ErrorCode::kInvalidArgument, "under={:?} must not contain \"..\"", path);
    }
    if (!name.empty() && name != ".") subtree.append("/").append(name);
  }
  subtree_ = std::move(subtree);
  return {};
}

bool RecordFilter::MatchesType(const pb::FeedRecord& record) const {
  return types_.none() || (pb::FeedRecord::Type_IsValid(record.type()) && types_[record.type()]);
}

bool RecordFilter::MatchesSubtree(const pb::FeedRecord& record) const {
  if (!subtree_) return true;
  if (record.path().empty()) {  // An unlinked file is in no subtree.
    return record.parent() != 0 || !record.has_attributes() || record.attributes().link_count() > 0;
  }
  if (IsInSubtree(record.path(), *subtree_)) return true;
  return record.type() == pb::FeedRecord::RENAME &&
         (IsInSubtree(record.new_path(), *subtree_) || IsInSubtree(*subtree_, record.path()) ||
          IsInSubtree(*subtree_, record.new_path()));
}

}  // namespace epochfs
