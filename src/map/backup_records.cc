#include "map/backup_records.h"

#include "base/checksum.h"
#include "map/lineage.h"

namespace epochfs {
namespace {

uint32_t ComputeChecksum(const pb::BackupRecord& record) {
  return ComputeCrc32c(record.value(),
                       ComputeCrc32c(fmt::format("{}/{}", record.key(), record.version())));
}

}  // namespace

void BackupRecordSet::Add(ShardId key, uint64_t version, std::string value) {
  if (version <= GetVersion(key)) return;
  pb::BackupRecord& record = records_[key];
  record.set_key(ToInteger(key));
  record.set_version(version);
  record.set_value(std::move(value));
  record.set_checksum(ComputeChecksum(record));
}

Status BackupRecordSet::Merge(const pb::BackupRecords& message) {
  if (!kBackupFormats.IsKnown(message.format_version())) {
    return MakeError(ErrorCode::kCorrupt, "backup has format_version={}; expected 1 to {}",
                     message.format_version(), kBackupFormats.GetHighestVersion());
  }
  for (const pb::BackupRecord& record : message.records()) {
    if (record.checksum() != ComputeChecksum(record) ||
        ShardId{record.key()} > kMapServiceAuthority) {
      return MakeError(ErrorCode::kCorrupt, "backup record with key={} is damaged", record.key());
    }
  }
  if (message.lineage_checksum() != ComputeCrc32c(message.lineage().SerializeAsString())) {
    return MakeError(ErrorCode::kCorrupt, "the backup's lineage is damaged");
  }
  if (message.has_lineage() && epochfs::GetCommitNumber(message.lineage()) >= GetCommitNumber()) {
    lineage_ = message.lineage();
  }
  RaiseFeatureLevel(kBackupFormats.GetLevel(message.format_version()));
  for (const pb::BackupRecord& record : message.records()) {
    Add(ShardId{record.key()}, record.version(), record.value());
  }
  return {};
}

pb::BackupRecords BackupRecordSet::ToMessage() const {
  pb::BackupRecords message;
  message.set_format_version(kBackupFormats.GetVersion(feature_level_));
  for (const auto& [key, record] : records_) *message.add_records() = record;
  if (lineage_) {
    *message.mutable_lineage() = *lineage_;
    message.set_lineage_checksum(ComputeCrc32c(lineage_->SerializeAsString()));
  }
  return message;
}

uint64_t BackupRecordSet::GetCommitNumber() const {
  return lineage_ ? epochfs::GetCommitNumber(*lineage_) : 0;
}

uint64_t BackupRecordSet::GetVersion(ShardId key) const {
  const auto entry = records_.find(key);
  return entry == records_.end() ? 0 : entry->second.version();
}

}  // namespace epochfs
