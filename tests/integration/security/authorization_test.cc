// Sends requests that no command sends to the running cluster of EPOCHFS_CONFIG, which must refuse
// them. test_security.py starts the cluster and runs this program.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "config/cluster_config.h"
#include "feed/feed_methods.h"
#include "map/map_service_client.h"
#include "map/shard_call.h"
#include "metadata/peers/cross_shard_methods.h"
#include "protocol/inspection_methods.h"
#include "protocol/metadata_methods.h"
#include "runtime/system_runtime.h"
#include "stream/storage_methods.h"
#include "support/assertions.h"

namespace epochfs {
namespace {

constexpr std::string_view kPayload = "content";
constexpr Duration kTimeout = 1min;

template <typename T>
T GetValue(Result<T> result) {
  CHECK(result.has_value(), "{}", result.error().message);
  return *std::move(result);
}

// A registered instance that holds only the key of its role.
class Caller {
 public:
  Caller(SystemRuntime& runtime, Role role)
      : runtime_(runtime),
        access_(GetValue(LoadClusterAccess(std::getenv(kConfigEnvironmentVariable), role))),
        pool_(runtime, access_.keyring),
        map_service_(pool_, access_.map_addresses),
        registration_(GetValue(runtime.Run(map_service_.RegisterInstance()))),
        rpc_(pool_, registration_.identity),
        follower_(rpc_, {.source = MapSource::kRelays,
                         .source_addresses = registration_.relay_addresses}) {
    runtime.Run(follower_.WaitForEpoch(registration_.epoch));
  }

  const Identity& identity() const { return registration_.identity; }
  const ClusterMap& map() const { return follower_.map(); }

  template <typename Request, typename Response>
  Result<Response> CallMapService(const Method<Request, Response>& method) {
    return runtime_.Run(map_service_.Call(method, Request()));
  }

  template <typename Request, typename Response>
  Result<Response> CallRootShard(const Method<Request, Response>& method, Request request = {}) {
    return runtime_.Run(
        CallShard(rpc_, follower_, ShardId{0}, method, request, {.timeout = kTimeout}));
  }

  template <typename Request, typename Response>
  Result<Response> CallNode(const Method<Request, Response>& method, NodeId node_id,
                            Request request = {}) {
    return runtime_.Run(
        rpc_.Call(method, map().FindNode(node_id)->address(), request, {.timeout = kTimeout}));
  }

  Result<pb::AppendResponse> Append(NodeId node_id, const pb::SegmentGrant& grant,
                                    const Identity& claimed_identity) {
    pb::AppendRequest request;
    *request.mutable_grant() = grant;
    request.set_node_id(ToInteger(node_id));
    request.set_checksum(ComputeCrc32c(kPayload));
    return runtime_.Run(RpcClient(pool_, claimed_identity)
                            .Call(kAppend, map().FindNode(node_id)->address(), request,
                                  {.timeout = kTimeout, .payload = {Bytes::Copy(kPayload)}}));
  }

  // Creates a file with a stream in the root directory, in a new session.
  Result<pb::EntryResponse> CreateFile(uint32_t uid) {
    pb::OpenSessionRequest open_request;
    open_request.set_epoch(ToInteger(map().epoch()));
    ASSIGN_OR_RETURN(const auto session,
                     CallRootShard(metadata_methods::kOpenSession, open_request));
    pb::CreateRequest request;
    pb::RequestHeader& header = *request.mutable_header();
    header.set_session_id(session.session_id());
    header.set_epoch(open_request.epoch());
    header.set_request_id(1);
    header.mutable_credentials()->set_uid(uid);
    header.mutable_credentials()->set_gid(uid);
    request.set_parent(ToInteger(kRootInodeId));
    request.set_name(fmt::format("file-{}", rpc_.instance_id()));
    request.set_mode(S_IFREG | 0600);
    request.set_should_open_stream(true);
    return CallRootShard(metadata_methods::kCreate, request);
  }

 private:
  SystemRuntime& runtime_;
  ClusterAccess access_;
  ConnectionPool pool_;
  MapServiceClient map_service_;
  Registration registration_;
  RpcClient rpc_;
  MapFollower follower_;
};

// Also matches the message, because some handlers return kNotPermitted for other reasons.
template <typename... Responses>
void ExpectRoleIsRefused(const Result<Responses>&... results) {
  for (const Error& error : {(results ? Error{.message = "succeeded"} : results.error())...}) {
    EXPECT_EQ(error.code, ErrorCode::kNotPermitted) << error.message;
    EXPECT_TRUE(error.message.contains("may not call")) << error.message;
  }
}

class AuthorizationTest : public testing::Test {
 protected:
  GroupMembers GetMembers(const pb::SegmentGrant& grant) const {
    return client_.map().FindGroup(GroupId{grant.group_id()})->node_ids;
  }

  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  Caller client_{*runtime_, Role::kClient};
  Caller consumer_{*runtime_, Role::kConsumer};
  Caller admin_{*runtime_, Role::kAdmin};
  const NodeId node_id_ = client_.map().nodes().begin()->first;
};

TEST_F(AuthorizationTest, OnlyAnAdministratorCallsAdminMethods) {
  for (Caller* caller : {&client_, &consumer_}) {
    ExpectRoleIsRefused(
        caller->CallMapService(kBlocklist), caller->CallMapService(kSetPoolQuota),
        caller->CallMapService(kAddShards), caller->CallMapService(kChangeNode),
        caller->CallMapService(kRestoreState), caller->CallMapService(kGetBackupRecords),
        caller->CallMapService(kGetClusterStatus), caller->CallNode(kQuerySegment, node_id_),
        caller->CallNode(kVerifySegments, node_id_), caller->CallRootShard(kAcceptLostWrites),
        caller->CallRootShard(kRepairInode), caller->CallRootShard(kRemoveInvalidName));
  }
  ExpectRoleIsRefused(client_.CallRootShard(kDumpInode));
  EXPECT_OK(admin_.CallMapService(kGetClusterStatus));
  EXPECT_OK(admin_.CallNode(kVerifySegments, node_id_));
}

TEST_F(AuthorizationTest, OnlyAServerCallsServerMethods) {
  for (Caller* caller : {&client_, &consumer_, &admin_}) {
    ExpectRoleIsRefused(
        caller->CallMapService(kStartStorageNode), caller->CallMapService(kStartMetadataServer),
        caller->CallMapService(kReportFailure), caller->CallMapService(kSwapManifest),
        caller->CallRootShard(kPrepare), caller->CallRootShard(kRenewLeases),
        caller->CallNode(kDeleteSegments, node_id_), caller->CallNode(kPutBackupRecords, node_id_));
  }
}

TEST_F(AuthorizationTest, ClientsAndConsumersCannotCallEachOthersMethods) {
  ExpectRoleIsRefused(client_.CallRootShard(kReadFeed), client_.CallRootShard(kAcknowledgeFeed),
                      client_.CallRootShard(kDeregisterConsumer),
                      consumer_.CallRootShard(metadata_methods::kOpenSession),
                      consumer_.CallNode(kAppend, node_id_));
}

TEST_F(AuthorizationTest, OnlyTheGranteeAppendsToASegment) {
  Caller other_client(*runtime_, Role::kClient);
  const pb::SegmentGrant grant = GetValue(client_.CreateFile(/*uid=*/0)).stream().segments().at(0);
  pb::SegmentGrant altered_grant =
      GetValue(other_client.CreateFile(/*uid=*/0)).stream().segments().at(0);
  altered_grant.set_segment_id(grant.segment_id());
  const Identity forged_identity{client_.identity().instance_id, other_client.identity().ticket};
  for (const NodeId node_id : GetMembers(grant)) {
    EXPECT_ERROR(other_client.Append(node_id, grant, other_client.identity()),
                 ErrorCode::kNotPermitted);
    EXPECT_ERROR(other_client.Append(node_id, altered_grant, other_client.identity()),
                 ErrorCode::kNotPermitted);
    EXPECT_ERROR(other_client.Append(node_id, grant, {}), ErrorCode::kNotPermitted);
    EXPECT_ERROR(other_client.Append(node_id, grant, forged_identity), ErrorCode::kUnauthenticated);
    EXPECT_OK(client_.Append(node_id, grant, client_.identity()));
  }
}

TEST_F(AuthorizationTest, ConsumerCannotReadFileContent) {
  const pb::SegmentGrant grant = GetValue(client_.CreateFile(/*uid=*/0)).stream().segments().at(0);
  const NodeId node_id = GetMembers(grant).front();
  ASSERT_OK(client_.Append(node_id, grant, client_.identity()));
  pb::ReadSegmentRequest request;
  request.set_segment_id(grant.segment_id());
  request.set_group_id(grant.group_id());
  request.set_length(kPayload.size());
  EXPECT_OK(client_.CallNode(kReadSegment, node_id, request));
  EXPECT_ERROR(consumer_.CallNode(kReadSegment, node_id, request), ErrorCode::kNotPermitted);
  for (const ReplicaGroup& feed_group : consumer_.map().groups(PoolId::kFeed)) {
    request.set_group_id(ToInteger(feed_group.group_id));
    EXPECT_FALSE(consumer_.CallNode(kReadSegment, node_id, request));
    EXPECT_ERROR(client_.CallNode(kReadSegment, node_id, request), ErrorCode::kNotPermitted);
  }
}

// No client library or kernel checks the permission first.
TEST_F(AuthorizationTest, ShardChecksPermissions) {
  EXPECT_ERROR(client_.CreateFile(/*uid=*/61001), ErrorCode::kAccessDenied);
}

}  // namespace
}  // namespace epochfs
