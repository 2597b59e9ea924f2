#include "support/raw_session.h"

namespace epochfs {
namespace {

Identity RegisterClient(StorageClusterFixture& cluster, ConnectionPool& pool) {
  MapServiceClient map_service(pool, cluster.addresses());
  const Result<Registration> registration = cluster.simulator().Run(map_service.RegisterInstance());
  CHECK(registration.has_value(), "{}", registration.error().message);
  return registration->identity;
}

}  // namespace

RawSession::RawSession(StorageClusterFixture& cluster)
    : cluster_(cluster),
      pool_(cluster.simulator().driver(), MapServiceFixture::GetKeyring(Role::kClient)),
      rpc_(pool_, RegisterClient(cluster, pool_)) {
  EXPECT_OK(Open());
}

Status RawSession::Open(const std::vector<InodeId>& open_inodes) {
  pb::OpenSessionRequest request;
  request.set_epoch(ToInteger(cluster_.map().epoch()));
  for (const InodeId inode_id : open_inodes) request.add_open_inodes(ToInteger(inode_id));
  ASSIGN_OR_RETURN(const auto response, Call(metadata_methods::kOpenSession, request));
  session_id_ = response.session_id();
  return {};
}

void RawSession::StartPolling() {
  poll_loop_.Cancel();
  revocations_.clear();
  poll_loop_.Spawn([this]() -> Task<> {
    pb::PollSessionRequest request;
    while (const auto response = co_await Send(metadata_methods::kPollSession, request)) {
      std::ranges::copy(response->revocations(), std::back_inserter(revocations_));
      request.set_received_revocation_count(revocations_.size());
    }
  });
}

void RawSession::FillHeader(pb::RequestHeader& header) const {
  if (header.session_id() == 0) header.set_session_id(session_id_);
  if (header.epoch() == 0) header.set_epoch(ToInteger(cluster_.map().epoch()));
}

}  // namespace epochfs
