#include "etcd/join_lock.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "map/server/etcd_store.h"

namespace epochfs {
namespace {

// Names the latest member to begin, as "<previous id> <peer URL>".
constexpr const char* kLockKey = "member-join-lock";
// The holder appends this to the value after a failed attempt, if another member is waiting.
constexpr const char* kReleaseSuffix = " released";
// Limits the wait for a lock holder that has failed. Each write of the key restarts it.
constexpr Duration kLockTimeout = 20s;
constexpr Duration kRenewalInterval = 5s;
constexpr Duration kReadTimeout = 10s;

}  // namespace

Task<Result<std::vector<EtcdMember>>> JoinLock::Acquire(const NodeConfig& node,
                                                        bool is_peer_waiting) {
  const auto store = CreateEtcdStore(runtime_, network_, {node.address});
  const std::string key = kLockKey;
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await store->ReadRange({key, key + '\0'}, kReadTimeout));
  const ConsensusStore::Entry lock = entries.empty() ? ConsensusStore::Entry() : entries.front();
  // At least as new as the linearizable read.
  CO_ASSIGN_OR_RETURN(const std::vector<EtcdMember> members, co_await client_.ListMembers(node));
  if (members.empty()) co_return MakeError(ErrorCode::kUnavailable, "no member list");
  const auto [previous_id, holder_url] =
      std::pair<std::string, std::string>(absl::StrSplit(lock.value, ' '));
  if (std::exchange(revision_, lock.revision) != lock.revision) revision_time_ = runtime_.GetTime();
  const bool has_holder_joined = std::ranges::any_of(members, [&](const EtcdMember& member) {
    return member.peer_url == holder_url && member.has_run &&
           std::to_string(member.id) != previous_id;
  });
  if (!entries.empty() && !has_holder_joined &&
      runtime_.GetTime() - revision_time_ < kLockTimeout) {
    const bool is_released = lock.value.ends_with(kReleaseSuffix);
    if (holder_url != peer_url_ && !is_released) {
      co_return MakeError(ErrorCode::kBusy, "{} is joining", holder_url);
    }
    // A member that fails after each acquisition must not starve the others.
    if (holder_url == peer_url_ && is_peer_waiting) {
      if (!is_released) CO_RETURN_IF_ERROR(co_await WriteValue(node, lock.value + kReleaseSuffix));
      co_return MakeError(ErrorCode::kBusy, "the join lock is released to another member");
    }
  }
  const auto member = std::ranges::find(members, peer_url_, &EtcdMember::peer_url);
  const std::string value =
      fmt::format("{} {}", member == members.end() ? 0 : member->id, peer_url_);
  CO_RETURN_IF_ERROR(co_await WriteValue(node, value));
  co_return members;
}

Task<Status> JoinLock::Renew(const NodeConfig& node) {
  if (runtime_.GetTime() - revision_time_ < kRenewalInterval) co_return {};
  co_return co_await WriteValue(node, value_);
}

Task<Status> JoinLock::WriteValue(const NodeConfig& node, std::string value) {
  const auto store = CreateEtcdStore(runtime_, network_, {node.address});
  const ConsensusStore::Transaction transaction{
      .guard_key = kLockKey, .guard_revision = revision_, .puts = {{kLockKey, value}}};
  const TimePoint start_time = runtime_.GetTime();
  CO_ASSIGN_OR_RETURN(revision_, co_await store->Commit(transaction));
  value_ = std::move(value);
  revision_time_ = start_time;
  co_return {};
}

}  // namespace epochfs
