#include "map/server/lineage_service.h"

#include "map/lineage.h"

namespace epochfs {

Task<Result<pb::CheckLineageResponse>> LineageService::CheckLineage(
    const CallContext& /*context*/, const pb::CheckLineageRequest& request) {
  const ClusterMap& map = committer_.committed_map();
  // A restore supersedes every earlier state, also the result of another restore.
  const uint64_t restore_epoch = map.restores().empty() ? 0 : map.restores().back().epoch();
  const pb::Lineage& lineage = committer_.state().lineage;
  if (request.is_start_lost() && request.epoch() >= restore_epoch)
    committer_.Halt("the map lacks the last start of a storage node");
  const bool is_conflicting = request.has_lineage() && request.lineage_epoch() >= restore_epoch &&
                              !IncludesLineage(lineage, request.lineage());
  // One disk of another history halts nothing: see ServerMonitor::RecordOtherHistory.
  if (is_conflicting && request.lineage().history_id() == lineage.history_id()) {
    committer_.Halt(fmt::format(
        "a storage node has seen commit_number={}, but etcd has its commits only up to "
        "commit_number={}",
        GetCommitNumber(request.lineage()), FindLastCommonCommit(lineage, request.lineage())));
  }
  CO_RETURN_IF_ERROR(committer_.CheckNotBehind(Epoch{request.epoch()}));
  pb::CheckLineageResponse response;
  if (is_conflicting || !co_await committer_.WaitForVerification(0s)) co_return response;
  *response.mutable_lineage() = committer_.backup().lineage().value_or(pb::Lineage());
  response.set_epoch(ToInteger(map.epoch()));
  co_return response;
}

}  // namespace epochfs
