#include "map/backup_mirror.h"

#include <absl/strings/numbers.h>

#include "base/log.h"
#include "map/lineage.h"
#include "map/map_methods.h"
#include "runtime/disk.h"

namespace epochfs {
namespace {

constexpr std::string_view kMissedCommitPrefix = "missed.";

}  // namespace

void BackupMirror::RegisterMethods(RpcServer& server) {
  server.Register(kPutBackupRecords,
                  [this](CallContext&, pb::BackupRecords& request) { return PutRecords(request); });
  server.Register(kGetBackupRecords,
                  [this](CallContext&, pb::GetBackupRecordsRequest&) { return GetRecords(); });
}

Task<Status> BackupMirror::MoveAside() {
  const Semaphore::Permit permit = co_await write_mutex_.Acquire();
  is_lineage_loaded_ = false;
  const Status status = co_await runtime_.disk().Rename(
      directory_, fmt::format("{}.{:016x}", directory_, runtime_.GetRandom(UINT64_MAX)));
  co_return HasErrorCode(status, ErrorCode::kNotFound) ? Status() : status;
}

Task<Result<pb::PutBackupRecordsResponse>> BackupMirror::PutRecords(
    const pb::BackupRecords& request) {
  BackupRecordSet received;
  CO_RETURN_IF_ERROR(received.Merge(request));
  const Semaphore::Permit permit = co_await write_mutex_.Acquire();
  const pb::Lineage& lineage = request.lineage();
  if (cluster_id_file_.history_id() != lineage.history_id()) {
    co_return MakeError(ErrorCode::kUnavailable, "the node has not joined history_id={:016x}",
                        lineage.history_id());
  }
  if (!is_lineage_loaded_) {
    const Result<pb::BackupRecords> stored = co_await GetRecords();
    if (!stored) co_return MakeError(ErrorCode::kIo, "{}", stored.error().message);
    lineage_ = stored->has_lineage() ? std::optional(stored->lineage()) : std::nullopt;
    is_lineage_loaded_ = true;
  }
  if (lineage_ && !IncludesLineage(lineage, *lineage_)) {
    if (is_foreign_start_ && is_foreign_start_(request.node_start())) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the disk is of a clone: it lacks start_id={:016x}",
                          request.node_start().start_id());
    }
    co_return MakeError(ErrorCode::kStale,
                        "a storage node holds commit_number={}, but etcd has its commits only up "
                        "to commit_number={}",
                        GetCommitNumber(*lineage_), FindLastCommonCommit(lineage, *lineage_));
  }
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
    stored.set_lineage(lineage);
    stored.RaiseFeatureLevel(received.feature_level());
    files.emplace_back(std::move(path), stored.ToMessage().SerializeAsString());
  }
  for (auto& [path, content] : files) {
    const Status status = co_await runtime_.disk().ReplaceFile(path, std::move(content));
    if (HasErrorCode(status, ErrorCode::kNoSpace) &&
        !co_await MarkCommitAsMissed(GetCommitNumber(lineage))) {
      co_return MakeError(ErrorCode::kIo, "{}", status.error().message);
    }
    CO_RETURN_IF_ERROR(status);
    lineage_ = lineage;
  }
  // A file that remains only makes a restore more cautious.
  std::ignore = co_await RemoveMissedCommitFiles(GetCommitNumber(lineage) + 1);
  co_return {};
}

Task<Status> BackupMirror::MarkCommitAsMissed(uint64_t commit_number) {
  CO_RETURN_IF_ERROR(co_await runtime_.disk().ReplaceFile(
      fmt::format("{}/{}{}", directory_, kMissedCommitPrefix, commit_number), ""));
  co_return co_await RemoveMissedCommitFiles(commit_number);
}

Task<Status> BackupMirror::RemoveMissedCommitFiles(uint64_t end_commit_number) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await runtime_.disk().ListDirectory(directory_));
  for (const std::string& name : names) {
    uint64_t commit_number = 0;
    if (name.starts_with(kMissedCommitPrefix) &&
        (!absl::SimpleAtoi(name.substr(kMissedCommitPrefix.size()), &commit_number) ||
         commit_number < end_commit_number)) {
      CO_RETURN_IF_ERROR(co_await runtime_.disk().RemoveAll(directory_ + "/" + name));
    }
  }
  co_return {};
}

Task<Result<pb::BackupRecords>> BackupMirror::GetRecords() {
  CO_RETURN_IF_ERROR(co_await runtime_.disk().CreateDirectories(directory_));
  CO_ASSIGN_OR_RETURN(const auto names, co_await runtime_.disk().ListDirectory(directory_));
  BackupRecordSet records;
  bool is_complete = true;
  for (const std::string& name : names) {
    is_complete &= !name.starts_with(kMissedCommitPrefix);
    if (name.contains('.')) continue;  // The temporary file of an interrupted replacement.
    is_complete &= co_await MergeFile(directory_ + "/" + name, records);
  }
  pb::BackupRecords response = records.ToMessage();
  if (is_complete) *response.mutable_disk() = describe_disk_();
  co_return response;
}

Task<bool> BackupMirror::MergeFile(std::string path, BackupRecordSet& records) {
  const Result<std::string> content = co_await runtime_.disk().ReadFile(path);
  if (HasErrorCode(content, ErrorCode::kNotFound)) co_return true;
  pb::BackupRecords message;
  if (!content || !message.ParseFromString(*content) || !records.Merge(message)) {
    LOG(kWarning, "ignoring the unreadable map backup file {}", path);
    co_return false;
  }
  co_return true;
}

}  // namespace epochfs
