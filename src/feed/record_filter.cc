#include "feed/record_filter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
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

// Returns whether `record` changes a file that has more hard links than the record has paths.
bool HasUnknownPath(const pb::FeedRecord& record) {
  const pb::FeedRecord::Type type = record.type();
  const auto path_count =
      1 + std::ranges::count_if(record.extra_paths(), std::not_fn(&std::string::empty));
  return (type == pb::FeedRecord::SETATTR || type == pb::FeedRecord::XATTR ||
          type == pb::FeedRecord::WRITE) &&
         !S_ISDIR(record.attributes().mode()) && record.attributes().link_count() > path_count;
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

void RecordFilter::SelectSubtreePath(pb::FeedRecord& record) const {
  if (!subtree_) return;
  for (std::string& path : *record.mutable_extra_paths()) {
    if (!IsInSubtree(record.path(), *subtree_) && IsInSubtree(path, *subtree_))
      record.mutable_path()->swap(path);
  }
}

bool RecordFilter::MatchesSubtree(const pb::FeedRecord& record) const {
  if (!subtree_) return true;
  if (record.path().empty()) {  // An unlinked file is in no subtree.
    return record.parent() != 0 || !record.has_attributes() || record.attributes().link_count() > 0;
  }
  if (IsInSubtree(record.path(), *subtree_) || HasUnknownPath(record)) return true;
  return record.new_parent() != 0 &&
         (IsInSubtree(record.new_path(), *subtree_) || IsInSubtree(*subtree_, record.path()) ||
          IsInSubtree(*subtree_, record.new_path()));
}

}  // namespace epochfs
