#include "map/segment_grant.h"

namespace epochfs {
namespace {

constexpr std::string_view kSignaturePurpose = "segment-grant";

}  // namespace

pb::SegmentGrant IssueSegmentGrant(const Keyring& keyring, SegmentId segment_id,
                                   const ReplicaGroup& group, InstanceId writer) {
  pb::SegmentGrant grant;
  grant.set_segment_id(ToInteger(segment_id));
  grant.set_group_id(ToInteger(group.group_id));
  grant.set_group_version(group.version);
  grant.set_epoch(group.version);
  grant.set_token(keyring.SignFields(kSignaturePurpose,
                                     {grant.segment_id(), grant.group_id(), grant.group_version(),
                                      grant.epoch(), ToInteger(writer)}));
  return grant;
}

bool VerifySegmentGrant(const Keyring& keyring, const pb::SegmentGrant& grant, InstanceId writer) {
  return keyring.VerifySignature(grant.token(), kSignaturePurpose,
                                 {grant.segment_id(), grant.group_id(), grant.group_version(),
                                  grant.epoch(), ToInteger(writer)});
}

}  // namespace epochfs
