// The grants of one session. Only CapabilityTable adds, revokes and removes them.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "proto/metadata.pb.h"
#include "protocol/grant_key.h"
#include "runtime/sync.h"

namespace epochfs {

struct GrantHolder;

using AutoUnlinkMode = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

struct HeldGrant : boost::intrusive::list_base_hook<AutoUnlinkMode> {
  GrantHolder* holder = nullptr;
  const GrantKey* key = nullptr;
  uint64_t sequence = 0;  // For a write grant, the stream id.
  // How long the holder has been responsible for an unanswered revocation.
  Duration revocation_age{};
  // How long the revocation was in transit before that.
  Duration delivery_duration{};
  uint64_t revocation_number = 0;  // Compares with GrantHolder::confirmed_revocation_count.
  // For GrantLog. The row id is 0 until the grant is written.
  boost::intrusive::list_member_hook<AutoUnlinkMode> log_hook;
  uint64_t log_row_id = 0;
  pb::Capability capability{};
  bool is_revoked = false;
  bool is_page_stream = false;
  // The writer has asked for segments since the revocation, so storage delays its last writes.
  bool is_writer_stalled = false;
};

using GrantList = boost::intrusive::list<HeldGrant, boost::intrusive::constant_time_size<false>>;
using LoggedGrantList = boost::intrusive::list<
    HeldGrant, boost::intrusive::constant_time_size<false>,
    boost::intrusive::member_hook<HeldGrant, decltype(HeldGrant::log_hook), &HeldGrant::log_hook>>;

// Invariant: each of the holder's grants is in exactly one of the three lists.
struct GrantHolder {
  std::vector<HeldGrant*> ListWriteGrants();

  InstanceId instance_id{};
  bool is_mount = false;
  // See pb::OpenSessionResponse::takeover_epoch. Only the grants of such a holder are recorded.
  bool confirms_writer = false;
  uint64_t last_sequence = 1;
  uint64_t last_log_position = 0;  // For GrantLog.

  GrantList cache_grants;  // Least recently granted first.
  GrantList open_and_write_grants;
  GrantList revoked_grants;
  size_t cache_grant_count = 0;  // Includes the revoked ones.
  bool has_unknown_open_files = false;
  std::vector<InodeId> retained_inode_ids;  // See CapabilityTable::RetainOpenFiles.

  // The revocations whose receipt the client has not confirmed, and how many preceded them.
  std::deque<pb::Revocation> revocations;
  uint64_t confirmed_revocation_count = 0;
  Condition poll_wakeup;
};

}  // namespace epochfs
