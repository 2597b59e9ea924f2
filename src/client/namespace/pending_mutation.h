#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "client/cache/inode_cache.h"

namespace epochfs {

struct EntryName {
  InodeReference directory;
  std::string name;
};

// Keeps the cache coherent across one of this client's own mutations, for which the shard revokes
// nothing that is declared here. The declared state is not served from the cache until this object
// is destroyed. Declare it, call Send, then apply the changed entries without suspending.
class PendingMutation {
 public:
  PendingMutation(InodeCache& cache, ShardSession& session) : cache_(cache), session_(session) {}
  PendingMutation(const PendingMutation&) = delete;
  PendingMutation& operator=(const PendingMutation&) = delete;
  ~PendingMutation();

  // Waits until no other mutation of this client changes either name. Call it at most once.
  Task<> LockNames(EntryName first, std::optional<EntryName> second = std::nullopt);
  void DeclareChangedInode(InodeReference inode);
  // Declare the inode that the cache has under `entry`, if any.
  void DeclareMovedTarget(const EntryName& entry);
  void DeclareRemovedTarget(const EntryName& entry);

  // Sends `request`, and applies the attributes and the inode state of its response.
  template <typename Request, typename Response>
  Task<Result<Reply<Response>>> Send(const Method<Request, Response>& method, Request& request) {
    ListExemptInodes(*request.mutable_header());
    co_await session_.FlushDeferredCalls();
    auto reply = co_await session_.Mutate(method, request);
    if (reply) ApplyResult(reply->message.header(), GetState(reply->message), reply->stamp);
    co_return reply;
  }

 private:
  template <typename Response>
  static const pb::InodeState& GetState(const Response& response) {
    if constexpr (requires { response.state(); }) {
      return response.state();
    } else if constexpr (requires { response.entry(); }) {
      return response.entry().state();
    } else {
      return pb::InodeState::default_instance();
    }
  }
  InodeReference FindTarget(const EntryName& entry);
  void ListExemptInodes(pb::RequestHeader& header) const;
  void ApplyResult(const pb::ResponseHeader& header, const pb::InodeState& state, CallStamp stamp);

  InodeCache& cache_;
  ShardSession& session_;
  absl::InlinedVector<EntryName, 2> locked_names_;
  absl::InlinedVector<InodeReference, 2> changed_inodes_;
  InodeReference described_inode_;  // The inode whose state the response had, or null.
};

}  // namespace epochfs
