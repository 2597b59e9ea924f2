#include "feed/feed_json.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/utf8.h"
#include "protocol/directory_partition.h"

namespace epochfs {
namespace {

// Appends one object, without building a document. Keys are not escaped.
class ObjectWriter {
 public:
  explicit ObjectWriter(std::string& output) : output_(output) { output_ += '{'; }
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;
  ~ObjectWriter() { output_ += '}'; }

  // Returns the output, to which the caller appends the value.
  std::string& AddKey(std::string_view key) {
    if (output_.back() != '{') output_ += ',';
    return output_.append(1, '"').append(key).append("\":");
  }
  void AddInteger(std::string_view key, std::integral auto value) {
    const fmt::format_int digits(value);
    AddKey(key).append(digits.data(), digits.size());
  }
  // Bytes that are not UTF-8 get the key "<key>_base64".
  void AddText(std::string_view key, const std::string& text) {
    const auto needs_no_escape = [](char character) {
      return absl::ascii_isprint(character) && character != '"' && character != '\\';
    };
    if (std::ranges::all_of(text, needs_no_escape)) {
      AddKey(key).append(1, '"').append(text).append(1, '"');
    } else if (IsValidUtf8(text)) {
      AddKey(key) += nlohmann::json(text).dump();
    } else {
      AddKey(fmt::format("{}_base64", key)) += nlohmann::json(absl::Base64Escape(text)).dump();
    }
  }
  // Adds nothing if `items` is empty.
  void AddArray(std::string_view key, const auto& items, auto append_item) {
    if (items.empty()) return;
    AddKey(key) += '[';
    for (const auto& item : items) {
      append_item(item, output_);
      output_ += ',';
    }
    output_.back() = ']';
  }

 private:
  std::string& output_;
};

void AppendAttributes(const pb::Attributes& attributes, std::string& output) {
  ObjectWriter object(output);
  object.AddInteger("inode", attributes.inode());
  object.AddInteger("version", attributes.version());
  object.AddInteger("mode", attributes.mode());
  object.AddInteger("uid", attributes.uid());
  object.AddInteger("gid", attributes.gid());
  object.AddInteger("link_count", attributes.link_count());
  object.AddInteger("size", attributes.size());
  object.AddInteger("atime", attributes.atime_ns());
  object.AddInteger("mtime", attributes.mtime_ns());
  object.AddInteger("ctime", attributes.ctime_ns());
  if (attributes.device() != 0) object.AddInteger("device", attributes.device());
  if (BelongsToSplitDirectory(attributes))
    object.AddInteger("mtime_change", attributes.mtime_change_ns());
  if (!attributes.is_partition()) return;
  object.AddInteger("directory", attributes.parent());
  object.AddInteger("subdirectory_delta", attributes.subdirectory_delta());
}

void AppendDependency(const pb::FeedRecord::Dependency& dependency, std::string& output) {
  ObjectWriter object(output);
  object.AddInteger("shard", dependency.shard());
  object.AddInteger("record", dependency.record());
}

void AppendRecord(ShardId shard_id, const pb::FeedRecord& record, std::string& output) {
  ObjectWriter object(output);
  object.AddInteger("shard", ToInteger(shard_id));
  object.AddInteger("record", record.record());
  object.AddText("type", absl::AsciiStrToLower(pb::FeedRecord::Type_Name(record.type())));
  object.AddInteger("time", record.time_ns());
  object.AddInteger("inode", record.inode());
  if (record.type() == pb::FeedRecord::ROLLBACK)
    object.AddInteger("previous_record", record.previous_record());
  if (record.type() == pb::FeedRecord::SNAPSHOT) {
    object.AddText("event", absl::AsciiStrToLower(
                                pb::FeedRecord::SnapshotEvent_Name(record.snapshot_event())));
    object.AddInteger("snapshot_id", record.snapshot_id());
    object.AddText("snapshot", record.snapshot_name());
  }
  object.AddArray("partitions", record.partitions(), AppendAttributes);
  if (record.parent() != 0) {
    object.AddInteger("parent", record.parent());
    object.AddText("name", record.name());
  }
  if (record.new_parent() != 0) {
    object.AddInteger("new_parent", record.new_parent());
    object.AddText("new_name", record.new_name());
    if (record.new_inode() != 0) object.AddInteger("new_inode", record.new_inode());
    object.AddInteger("new_entry_shard", ToInteger(GetNewEntryShard(record)));
  }
  if (!record.path().empty()) object.AddText("path", record.path());
  if (!record.new_path().empty()) object.AddText("new_path", record.new_path());
  if (record.close_reason() != pb::FeedRecord::NOT_CLOSED) {
    object.AddText("close_reason",
                   absl::AsciiStrToLower(pb::FeedRecord::CloseReason_Name(record.close_reason())));
  }
  if (record.has_caller()) {
    object.AddInteger("uid", record.caller().uid());
    object.AddInteger("client", record.caller().instance_id());
  }
  if (record.transaction() != 0) object.AddInteger("transaction", record.transaction());
  object.AddArray("dependencies", record.dependencies(), AppendDependency);
  if (!record.symlink_target().empty()) object.AddText("symlink_target", record.symlink_target());
  if (!record.xattr_name().empty()) object.AddText("xattr_name", record.xattr_name());
  if (record.has_xattr_value()) object.AddText("xattr_value", record.xattr_value());
  if (record.has_attributes()) AppendAttributes(record.attributes(), object.AddKey("attributes"));
  object.AddArray("other_inodes", record.other_inodes(), AppendAttributes);
}

}  // namespace

void AppendRecordJson(ShardId shard_id, const pb::FeedRecord& record, std::string& output) {
  AppendRecord(shard_id, record, output);
  output += '\n';
}

}  // namespace epochfs
