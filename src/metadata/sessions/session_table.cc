#include "metadata/sessions/session_table.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include "base/metrics.h"
#include "protocol/metadata_methods.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// Maps an instance id to its latest session id, followed by any of the flags below.
constexpr Partition kSessionPartition{Table::kSession};
constexpr char kUnestablishedFlag = 'u';  // Until the first poll, unless it is established.
// From feature level 2 on, a session that confirms its writer has one of these.
constexpr char kConfirmingMountFlag = 'm';
constexpr char kConfirmingLibraryFlag = 'l';
// Only after one of those two, and followed by a decimal number of milliseconds.
constexpr char kSilenceFlag = 's';

// Just above the time between two polls, and between two forwarded renewals.
constexpr Duration kMinStoredSilence = 3s;
constexpr Duration kMinStoredPassiveSilence = 4s;
// For a session that has a stream or a lock, or that another client waits for.
constexpr Duration kMinStoredBlockingSilence = 1s;
// Below the eviction timeout, so that a successor serves for two ticks before it evicts a client.
constexpr Duration kMaxStoredSilence = kSessionLease + 1500ms;
// How much of the time without a server counts toward an eviction. After a longer outage, a client
// still has the duration of a lease to reconnect.
constexpr Duration kMaxCountedOutage = 2s;

// Allows for different clock rates, like the wait for the previous writer's lease.
constexpr Duration kConfirmationWaitDuration =
    metadata_methods::kWriterConfirmationValidity * 21 / 20;

const Gauge kSessionCount("epochfs_metadata_sessions", "Client sessions of the active shards.");

std::string EncodeSession(uint64_t session_id, bool confirms_writer, bool is_mount) {
  std::string value = EncodeKey(session_id);
  if (confirms_writer) value += is_mount ? kConfirmingMountFlag : kConfirmingLibraryFlag;
  return value;
}

Duration DecodeSilence(std::string_view flags) {
  const size_t index = flags.find(kSilenceFlag);
  int64_t silence_ms = 0;
  if (index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(flags.substr(index + 1)), &silence_ms)) {
    return {};
  }
  return std::chrono::milliseconds(silence_ms);
}

// Returns the silence of a restored session. An outage never counts beyond the end of the lease, so
// the last seconds before an eviction are always ones in which the shard has a server.
Duration AddOutage(const ShardContext& shard, Duration stored_silence) {
  // With a stored silence, a renewal would have needed a journal batch.
  const TimePoint start_time =
      stored_silence > 0s ? shard.previous_write_time : shard.previous_lease_end_time;
  const Duration outage = std::min(shard.runtime.GetTime() - start_time, kMaxCountedOutage);
  return std::max(stored_silence, std::min(stored_silence + outage, kSessionLease));
}

Duration GetMinStoredSilence(Session& session) {
  if (!session.grants.revoked_grants.empty() || !session.kernel_check_ages.empty() ||
      !session.locked_inodes.empty() || !session.grants.ListWriteGrants().empty()) {
    return kMinStoredBlockingSilence;
  }
  return session.is_passive ? kMinStoredPassiveSilence : kMinStoredSilence;
}

// Includes the files whose Create response the client has not received.
std::vector<InodeId> ListOpenInodes(Transaction& transaction, const Session* session,
                                    const pb::OpenSessionRequest& request) {
  std::vector<InodeId> inode_ids;
  for (const uint64_t inode : request.open_inodes()) inode_ids.push_back(InodeId{inode});
  if (session == nullptr) return inode_ids;
  for (const uint64_t request_id : request.create_request_ids()) {
    pb::EntryResponse response;
    if (session->results.LoadOutcome(transaction, request_id, response).value_or(false) &&
        S_ISREG(response.entry().file_type())) {
      inode_ids.push_back(InodeId{response.entry().inode()});
    }
  }
  return inode_ids;
}

}  // namespace

SessionTable::~SessionTable() {
  capabilities_.SetGrantLog(nullptr);
  kSessionCount.Add(-std::ssize(sessions_));
}

Task<Status> SessionTable::LoadSessions() {
  CO_RETURN_IF_ERROR(co_await grant_log_.Start());
  capabilities_.SetGrantLog(&grant_log_);
  CO_RETURN_IF_ERROR(co_await ScanPartition(
      shard_.store, kSessionPartition, [this](std::string_view key, std::string_view value) {
        Session& session = FindOrAddSession(InstanceId{DecodeKey(key)});
        session.session_id = DecodeKey(value);
        session.state = SessionState::kRestored;
        const std::string_view flags = value.substr(kKeyFieldSize);
        const bool is_library = flags.contains(kConfirmingLibraryFlag);
        session.grants.is_mount = flags.contains(kConfirmingMountFlag);
        session.grants.confirms_writer = is_library || session.grants.is_mount;
        session.is_established = !flags.contains(kUnestablishedFlag);
        session.is_durably_established = session.is_established;
        const Duration stored_silence = DecodeSilence(flags);
        StartLease(session, AddOutage(shard_, stored_silence));
        if (stored_silence > 0s) session.stored_silence = stored_silence;
        capabilities_.reconnect_window().AddHolder(session.instance_id(), !is_library);
        capabilities_.SetOpenFilesUnknown(session.grants, true);
        return Status{};
      }));
  CO_RETURN_IF_ERROR(co_await grant_log_.declared_ranges().Load(capabilities_.reconnect_window()));
  reconnect_task_.Spawn(NarrowReconnectWindow());
  co_return co_await ScanPartition(shard_.store, RequestResults::kPartition,
                                   [this](std::string_view key, std::string_view value) {
                                     Session& session =
                                         *sessions_.at(RequestResults::GetRowOwner(key));
                                     session.is_established = true;
                                     session.results.RestoreRow(key, value);
                                     return Status{};
                                   });
}

Task<> SessionTable::NarrowReconnectWindow() {
  ReconnectWindow& window = capabilities_.reconnect_window();
  // No earlier writer has been confirmed since its lease ended, so the unrecorded grants end.
  const TimePoint expiry = shard_.previous_lease_end_time + kConfirmationWaitDuration;
  co_await RunUntil(window.WaitUntilClosed(),
                    shard_.runtime.Sleep(std::max(expiry - shard_.runtime.GetTime(), 0ns)));
  if (window.is_open()) {
    const auto add_grant = [&](InstanceId id, uint64_t hash) { window.AddRecordedGrant(id, hash); };
    if (const Status status = co_await grant_log_.VisitInheritedGrants(add_grant)) {
      for (const auto& [instance_id, session] : sessions_) {
        if (session->grants.confirms_writer) window.EndUnrecordedGrants(instance_id);
      }
    } else {
      LOG(kWarning, "shard={} waits for every client after its takeover: {}", shard_.shard_id,
          status.error().message);
    }
  }
  co_await window.WaitUntilClosed();
  grant_log_.DeleteInheritedGrants();
}

SessionPointer SessionTable::FindSession(InstanceId instance_id) const {
  const auto position = sessions_.find(instance_id);
  return position == sessions_.end() ? nullptr : position->second;
}

Status SessionTable::CheckNotBlocklisted(InstanceId instance_id) const {
  if (!shard_.map().IsBlocklisted(instance_id)) return {};
  return MakeError(ErrorCode::kBlocklisted, "instance_id={} is blocklisted at epoch={}",
                   instance_id, shard_.map().epoch());
}

Status SessionTable::CheckConnected(InstanceId instance_id, const Session* session,
                                    uint64_t session_id) const {
  if (session != nullptr && session->state == SessionState::kConnected &&
      session->session_id == session_id && !session->is_evicted) {
    return {};
  }
  RETURN_IF_ERROR(CheckNotBlocklisted(instance_id));
  return MakeError(ErrorCode::kNoSession, "session_id={} of instance_id={} is not open on shard={}",
                   session_id, instance_id, shard_.shard_id);
}

Result<uint64_t> SessionTable::OpenSession(Transaction& transaction, InstanceId instance_id,
                                           const pb::OpenSessionRequest& request) {
  RETURN_IF_ERROR(CheckNotBlocklisted(instance_id));
  const SessionPointer session = FindSession(instance_id);
  const bool is_connected = session != nullptr && session->state == SessionState::kConnected;
  const uint64_t session_id = is_connected ? session->session_id : transaction.AllocateId();
  const bool confirms_writer = is_connected ? session->grants.confirms_writer
                                            : request.can_confirm_writer() &&
                                                  shard_.feature_level() >= FeatureLevel::kLevel2;
  if (is_connected) {
    transaction.DependOnEarlierWrites();
    RenewLease(transaction, *session);
  } else {
    std::string value = EncodeSession(session_id, confirms_writer, request.is_mount());
    if (session == nullptr || !session->is_established) value += kUnestablishedFlag;
    transaction.Put(kSessionPartition, EncodeKey(instance_id), std::move(value));
  }
  std::vector<InodeId> open_inodes = ListOpenInodes(transaction, session.get(), request);
  if (confirms_writer && request.is_mount()) {
    grant_log_.declared_ranges().RecordMountSession();
    for (const InodeId inode_id : open_inodes)
      grant_log_.declared_ranges().CoverGrant(transaction, instance_id, inode_id);
  }
  transaction.OnCommit([this, instance_id, session_id, confirms_writer, &request,
                        open_inodes = std::move(open_inodes)] {
    Session& connected = FindOrAddSession(instance_id);
    connected.grants.is_mount = request.is_mount();
    connected.grants.confirms_writer = confirms_writer;
    ConnectSession(connected, session_id, open_inodes);
    connected.results.ConfirmThrough(request.confirmed_request_id(),
                                     std::span(request.unconfirmed_request_ids().data(),
                                               request.unconfirmed_request_ids().size()));
  });
  return session_id;
}

void SessionTable::ConnectSession(Session& session, uint64_t session_id,
                                  std::span<const InodeId> open_inodes) {
  if (session.state != SessionState::kConnected) {
    ExpireSession(session);
    session.session_id = session_id;
    session.state = SessionState::kConnected;
    session.poll_count = 0;
  }
  // After the first poll, this is a late duplicate that may name files which are closed by now.
  if (session.poll_count == 0) {
    for (const InodeId inode_id : open_inodes) {
      capabilities_.AddGrant(session.grants, {pb::CAPABILITY_OPEN, inode_id}, pb::CAPABILITY_OPEN,
                             /*sequence=*/1);
    }
  }
  StartLease(session);
}

void SessionTable::StoreAsEstablished(Transaction& transaction, const Session& session) {
  transaction.Put(
      kSessionPartition, EncodeKey(session.instance_id()),
      EncodeSession(session.session_id, session.grants.confirms_writer, session.grants.is_mount));
}

void SessionTable::RenewLease(Transaction& transaction, Session& session) const {
  if (session.stored_silence > 0s) StoreAsEstablished(transaction, session);
  if (session.stored_silence) transaction.DependOnEarlierWrites();  // Such as its removal.
  transaction.OnCommit([this, &session] { StartLease(session); });
}

void SessionTable::StoreSilence(Transaction& transaction, Session& session,
                                Duration tick_duration) const {
  const Duration silence = std::min(
      {session.idle_duration + tick_duration,
       shard_.runtime.GetTime() - (session.lease_expiry - kSessionLease), kMaxStoredSilence});
  if (std::min(silence, session.idle_duration) < GetMinStoredSilence(session) ||
      silence <= session.stored_silence || !session.is_durably_established ||
      !session.grants.confirms_writer || !transaction.ReserveOptionalSpace()) {
    return;
  }
  transaction.Put(
      kSessionPartition, EncodeKey(session.instance_id()),
      fmt::format("{}{}{}", EncodeSession(session.session_id, true, session.grants.is_mount),
                  kSilenceFlag, silence / 1ms));
  transaction.OnCommit([&session, silence] { session.stored_silence = silence; });
}

void SessionTable::StartLease(Session& session, Duration silence) const {
  session.lease_expiry = shard_.runtime.GetTime() + kSessionLease - silence;
  session.idle_duration = silence;
  if (session.stored_silence) session.stored_silence = Duration{};
}

void SessionTable::ExpireSession(Session& session) {
  if (session.state == SessionState::kClosed) return;
  capabilities_.ResetHolder(session.grants);
  capabilities_.ReleaseOpenFiles(session.grants);
  capabilities_.SetOpenFilesUnknown(session.grants, false);
  capabilities_.reconnect_window().RemoveHolder(session.instance_id());
  session.state = SessionState::kExpired;
}

void SessionTable::SuspendSession(Session& session) {
  if (session.state == SessionState::kConnected) {
    capabilities_.RetainOpenFiles(session.grants);
    capabilities_.ResetHolder(session.grants);
    session.state = SessionState::kExpired;
    return;
  }
  ExpireSession(session);
  capabilities_.SetOpenFilesUnknown(session.grants, true);
}

Status SessionTable::RemoveSession(Transaction& transaction, Session& session) {
  transaction.DependOnEarlierWrites();
  if (session.state == SessionState::kClosed) return {};
  const size_t stream_count = session.grants.ListWriteGrants().size();
  if (stream_count > 0 || !session.locked_inodes.empty()) {
    return MakeError(ErrorCode::kBusy, "instance_id={} has stream_count={} locked_file_count={}",
                     session.instance_id(), stream_count, session.locked_inodes.size());
  }
  transaction.Delete(kSessionPartition, EncodeKey(session.instance_id()));
  session.results.DeleteRows(transaction);
  transaction.OnCommit([this, &session] {
    ExpireSession(session);
    session.state = SessionState::kClosed;
    sessions_.erase(session.instance_id());
    capabilities_.SetHolderCount(sessions_.size());
    kSessionCount.Add(-1);
  });
  return {};
}

Session& SessionTable::FindOrAddSession(InstanceId instance_id) {
  SessionPointer& session = sessions_[instance_id];
  if (session == nullptr) {
    session = std::make_shared<Session>(instance_id);
    capabilities_.SetHolderCount(sessions_.size());
    kSessionCount.Add(1);
  }
  return *session;
}

}  // namespace epochfs
