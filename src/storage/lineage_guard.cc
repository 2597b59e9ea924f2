#include "storage/lineage_guard.h"

#include "map/backup_records.h"
#include "map/map_methods.h"
#include "runtime/disk.h"

namespace epochfs {
namespace {

constexpr Duration kCallTimeout = 2s;
// A change of the groups or of the feature level ends the longer interval early.
constexpr Duration kMinUpdateInterval = 1s;
constexpr Duration kMaxUpdateInterval = 10s;

// A leader of release 0.3.0 or earlier lacks the method, and has only its mirrors' check.
Status IgnoreUnknownMethod(Error error) {
  if (error.code == ErrorCode::kUnsupported) return {};
  return std::unexpected(std::move(error));
}

}  // namespace

Task<pb::CheckLineageRequest> LineageGuard::BuildRequest() {
  pb::CheckLineageRequest request;
  const Result<std::string> content = co_await follower_.runtime().disk().ReadFile(GetPath());
  pb::BackupRecords message;
  BackupRecordSet stored;
  if (content && message.ParseFromString(*content) && stored.Merge(message)) {
    *request.mutable_lineage() = message.lineage();
    request.set_lineage_epoch(stored.GetVersion(kMapServiceAuthority));
  }
  request.set_epoch(ToInteger(follower_.epoch()));
  co_return request;
}

Task<Status> LineageGuard::CheckLeader(bool is_start_lost) {
  pb::CheckLineageRequest request = co_await BuildRequest();
  request.set_is_start_lost(is_start_lost);
  const auto response = co_await map_client_.Call(kCheckLineage, std::move(request), kCallTimeout);
  co_return response ? Status() : IgnoreUnknownMethod(response.error());
}

Task<Status> LineageGuard::StoreVerifiedLineage() {
  const Semaphore::Permit permit = co_await write_mutex_.Acquire();
  const pb::CheckLineageRequest request = co_await BuildRequest();
  const auto response = co_await map_client_.Call(kCheckLineage, request, kCallTimeout);
  if (!response) co_return IgnoreUnknownMethod(response.error());
  if (!response->has_lineage())
    co_return MakeError(ErrorCode::kUnavailable, "the mirrors have not verified the map leader");
  if (response->lineage().SerializeAsString() == request.lineage().SerializeAsString())
    co_return {};
  BackupRecordSet records;
  records.set_lineage(response->lineage());
  records.RaiseFeatureLevel(follower_.map().feature_level());
  records.Add(kMapServiceAuthority, response->epoch(), /*value=*/"");
  Disk& disk = follower_.runtime().disk();
  Status status = co_await disk.CreateDirectories(directory_);
  if (status)
    status = co_await disk.ReplaceFile(GetPath(), records.ToMessage().SerializeAsString());
  // Only a deletion may be able to free the space.
  co_return HasErrorCode(status, ErrorCode::kNoSpace) ? Status() : status;
}

Task<> LineageGuard::RunUpdates() {
  Runtime& runtime = follower_.runtime();
  bool is_update_due = false;
  FeatureLevel level = follower_.map().feature_level();
  Condition update_requested;
  const MapFollower::Subscription subscription = follower_.Subscribe([&](const MapChange& change) {
    if (change.group_ids.empty() && level == follower_.map().feature_level()) return;
    level = follower_.map().feature_level();
    is_update_due = true;
    update_requested.NotifyAll();
  });
  while (true) {
    is_update_due = false;
    const Status status = co_await StoreVerifiedLineage();
    co_await runtime.Sleep(kMinUpdateInterval);
    if (status && !is_update_due)
      co_await runtime.WaitUntil(update_requested, runtime.GetDeadline(kMaxUpdateInterval));
  }
}

}  // namespace epochfs
