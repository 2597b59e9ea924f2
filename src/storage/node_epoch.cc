#include "storage/node_epoch.h"

namespace epochfs {

void NodeEpoch::Start(const Registration& registration) {
  node_id_ = registration.node_id;
  instance_id_ = registration.identity.instance_id;
  subscription_ = follower_.Subscribe([this](const MapChange&) { AdvanceAdoptedEpoch(); });
  AdvanceAdoptedEpoch();
}

bool NodeEpoch::IsCurrentInstance() const {
  return instance_id_ != InstanceId{} && !map().IsBlocklisted(instance_id_);
}

bool NodeEpoch::IsTrustedMember(GroupId group_id) const {
  const ReplicaGroup* group = map().FindGroup(group_id);
  return IsCurrentInstance() && group != nullptr && group->HasTrustedMember(node_id_) &&
         group->HasMemberAt(node_id_, group_id);
}

Status NodeEpoch::CheckRecipient(NodeId node_id, GroupId group_id, uint64_t group_version) const {
  if (node_id != node_id_ || !IsCurrentInstance()) {
    return MakeError(ErrorCode::kVersionMismatch, "instance_id={} is not node_id={} at epoch={}",
                     instance_id_, node_id, map().epoch());
  }
  const ReplicaGroup* group = map().FindGroup(group_id);
  if (group != nullptr && group->version == group_version) return {};
  return MakeError(ErrorCode::kVersionMismatch, "group_id={} is not at version={} in epoch={}",
                   group_id, group_version, map().epoch());
}

Task<Status> NodeEpoch::WaitForMap(Epoch epoch, TimePoint deadline) {
  if (adopted_epoch_ == Epoch{})
    CO_RETURN_IF_ERROR(co_await WaitForAdoptedEpoch(Epoch{1}, deadline));
  if (follower_.epoch() < epoch) {
    Runtime& runtime = follower_.runtime();
    runtime.ReachTracePoint("storage.request_parked");
    if (!co_await follower_.WaitForEpoch(epoch, deadline - runtime.GetTime())) {
      co_return MakeError(ErrorCode::kUnavailable, "node_id={} has epoch={} and needs epoch={}",
                          node_id_, follower_.epoch(), epoch);
    }
  }
  if (IsCurrentInstance()) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "instance_id={} of node_id={} was replaced",
                      instance_id_, node_id_);
}

Task<Status> NodeEpoch::WaitForAdoption(Epoch epoch, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await WaitForMap(epoch, deadline));
  if (adopted_epoch_ < epoch) follower_.runtime().ReachTracePoint("storage.appends_draining");
  co_return co_await WaitForAdoptedEpoch(epoch, deadline);
}

Task<Status> NodeEpoch::WaitForAdoptedEpoch(Epoch epoch, TimePoint deadline) {
  while (adopted_epoch_ < epoch) {
    if (!co_await follower_.runtime().WaitUntil(epoch_adopted_, deadline)) {
      co_return MakeError(ErrorCode::kUnavailable, "the node has adopted epoch={}, not epoch={}",
                          adopted_epoch_, epoch);
    }
  }
  co_return {};
}

Epoch NodeEpoch::AdmitAppend() {
  ++admission_counts_[follower_.epoch()];
  return follower_.epoch();
}

void NodeEpoch::FinishAppend(Epoch admission_epoch) {
  if (--admission_counts_[admission_epoch] > 0) return;
  admission_counts_.erase(admission_epoch);
  AdvanceAdoptedEpoch();
}

void NodeEpoch::AdvanceAdoptedEpoch() {
  const Epoch epoch =
      admission_counts_.empty() ? follower_.epoch() : admission_counts_.begin()->first;
  if (epoch == adopted_epoch_) return;
  adopted_epoch_ = epoch;
  follower_.runtime().RecordAuditEvent({.type = AuditEventType::kEpochAdopted, .epoch = epoch});
  epoch_adopted_.NotifyAll();
}

}  // namespace epochfs
