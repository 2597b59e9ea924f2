#include "map/backup_mirror.h"

#include "base/log.h"
#include "map/map_methods.h"
#include "runtime/disk.h"

namespace epochfs {

void BackupMirror::RegisterMethods(RpcServer& server) {
  server.Register(kPutBackupRecords,
                  [this](CallContext&, pb::BackupRecords& request) { return PutRecords(request); });
  server.Register(kGetBackupRecords,
                  [this](CallContext&, pb::GetBackupRecordsRequest&) { return GetRecords(); });
}

Task<Result<pb::PutBackupRecordsResponse>> BackupMirror::PutRecords(
    const pb::BackupRecords& request) {
  BackupRecordSet received;
  CO_RETURN_IF_ERROR(received.Merge(request));
  const Semaphore::Permit permit = co_await write_mutex_.Acquire();
  CO_RETURN_IF_ERROR(co_await runtime_.disk().CreateDirectories(directory_));
  // Checks every record first, so that a leader with rolled-back state overwrites none.
  std::vector<std::pair<std::string, std::string>> files;
  for (const auto& [key, record] : received.records()) {
    std::string path = fmt::format("{}/{}", directory_, key);
    BackupRecordSet stored;
    co_await MergeFile(path, stored);
    if (stored.GetVersion(key) > record.version()) {
      co_return MakeError(
          ErrorCode::kStale,
          "a storage node holds version={} of the record with key={}, but etcd has version={}",
          stored.GetVersion(key), key, record.version());
    }
    if (stored.GetVersion(key) == record.version()) continue;
    stored.Add(key, record.version(), record.value());
    files.emplace_back(std::move(path), stored.ToMessage().SerializeAsString());
  }
  for (auto& [path, content] : files) {
    CO_RETURN_IF_ERROR(co_await runtime_.disk().ReplaceFile(path, std::move(content)));
  }
  co_return {};
}

Task<Result<pb::BackupRecords>> BackupMirror::GetRecords() {
  CO_RETURN_IF_ERROR(co_await runtime_.disk().CreateDirectories(directory_));
  CO_ASSIGN_OR_RETURN(const auto names, co_await runtime_.disk().ListDirectory(directory_));
  BackupRecordSet records;
  for (const std::string& name : names) co_await MergeFile(directory_ + "/" + name, records);
  co_return records.ToMessage();
}

Task<> BackupMirror::MergeFile(std::string path, BackupRecordSet& records) {
  const Result<std::string> content = co_await runtime_.disk().ReadFile(path);
  if (HasErrorCode(content, ErrorCode::kNotFound)) co_return;
  pb::BackupRecords message;
  if (!content || !message.ParseFromString(*content) || !records.Merge(message)) {
    LOG(kWarning, "ignoring the unreadable map backup file {}", path);
  }
}

}  // namespace epochfs
