#include "unit/metadata/single_shard_fixture.h"

#include <sys/stat.h>

#include "stream/storage_methods.h"

namespace epochfs {
namespace {

template <typename Request>
Request MakeEntryRequest(const std::string& name) {
  Request request;
  request.set_parent(ToInteger(kRootInodeId));
  request.set_name(name);
  return request;
}

}  // namespace

RawSession& SingleShardFixture::AddPollingSession() {
  RawSession& session = AddRawSession();
  session.StartPolling();
  return session;
}

pb::CreateRequest SingleShardFixture::MakeCreateRequest(const std::string& name,
                                                        bool should_open_stream) {
  auto request = MakeEntryRequest<pb::CreateRequest>(name);
  request.set_mode(S_IFREG | 0644);
  request.set_should_open_stream(should_open_stream);
  return request;
}

pb::LookupRequest SingleShardFixture::MakeLookupRequest(const std::string& name) {
  return MakeEntryRequest<pb::LookupRequest>(name);
}

pb::CommitStreamRequest SingleShardFixture::MakeCommitRequest(const pb::EntryResponse& file) {
  pb::CommitStreamRequest request;
  request.mutable_header()->add_exempt_inodes(file.entry().inode());
  request.set_inode(file.entry().inode());
  request.set_stream_id(file.stream().stream_id());
  return request;
}

pb::Extent SingleShardFixture::MakeExtent(const pb::SegmentGrant& segment, uint64_t offset,
                                          uint64_t length, uint64_t segment_offset) {
  pb::Extent extent;
  extent.set_offset(offset);
  extent.set_length(length);
  extent.set_segment_id(segment.segment_id());
  extent.set_group_id(segment.group_id());
  extent.set_segment_offset(segment_offset);
  return extent;
}

Result<pb::EntryResponse> SingleShardFixture::CreateWithStream(RawSession& session,
                                                               const std::string& name) {
  pb::CreateRequest request = MakeCreateRequest(name, /*should_open_stream=*/true);
  return session.Mutate(methods::kCreate, request);
}

Status SingleShardFixture::ReleaseGrant(RawSession& session, const pb::Revocation& revocation) {
  pb::EmptyRequest request;
  pb::Release& release = *request.mutable_header()->add_releases();
  release.set_capability(revocation.capability());
  release.set_inode(revocation.inode());
  release.set_name(revocation.name());
  release.set_sequence(revocation.sequence());
  release.set_last_seen_epoch(1);
  RETURN_IF_ERROR(session.Call(methods::kReleaseGrants, request));
  return {};
}

Result<FileHandle> SingleShardFixture::WriteWithoutClosing(Client& client, const std::string& name,
                                                           std::string_view content) {
  ASSIGN_OR_RETURN(const OpenedFile file,
                   RunTask(client.Create(GetSuperuser(), kRootInodeId, name, 0644, O_RDWR)));
  RETURN_IF_ERROR(RunTask(client.Write(file.handle, 0, Bytes::Copy(content))));
  return file.handle;
}

void SingleShardFixture::FailOver() {
  const auto get_takeover_epoch = [&] { return cluster.map().shards()[0].takeover_epoch(); };
  const uint64_t old_epoch = get_takeover_epoch();
  cluster.GetActiveServer(ShardId{0}).Restart();
  ASSERT_TRUE(simulator.RunUntil([&] { return get_takeover_epoch() > old_epoch; }));
  ASSERT_TRUE(RunTask(cluster.WaitUntilShardsServe()));
}

void SingleShardFixture::SetDataQuota(uint64_t quota_bytes) {
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(PoolId::kData));
  request.set_quota_bytes(quota_bytes);
  ASSERT_OK(RunTask(cluster.client().Call(kSetPoolQuota, request)));
}

uint64_t SingleShardFixture::GetUsedBytes() {
  const auto usage = RunTask(cluster.client().Call(kGetSpaceUsage, pb::GetSpaceUsageRequest()));
  CHECK(usage.has_value(), "{}", usage.error().message);
  return usage->used_bytes();
}

std::set<uint64_t> SingleShardFixture::FindUnreferencedSegments(
    const std::set<uint64_t>& segment_ids) {
  pb::FindUnreferencedSegmentsRequest request;
  request.mutable_segment_ids()->Add(segment_ids.begin(), segment_ids.end());
  const RpcClient rpc(cluster.pool());
  const auto response =
      RunTask(CallShard(rpc, cluster.follower(), ShardId{0}, kFindUnreferencedSegments, request));
  CHECK(response.has_value(), "{}", response.error().message);
  return {response->segment_ids().begin(), response->segment_ids().end()};
}

}  // namespace epochfs
