#include "unit/snapshots/space_fixture.h"

namespace epochfs {

bool SpaceFixture::WaitUntilNotFull(PoolId pool_id) {
  return simulator().RunUntil([&] { return !IsFull(pool_id); }, 5min);
}

pb::ClusterStatus SpaceFixture::GetStatus() {
  return RunTask(cluster().client().Call(kGetClusterStatus, {})).value();
}

void SpaceFixture::SetQuota(uint64_t quota_bytes) {
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(PoolId::kData));
  request.set_quota_bytes(quota_bytes);
  EXPECT_OK(RunTask(cluster().client().Call(kSetPoolQuota, request)));
}

void SpaceFixture::CodeFiles(uint64_t later_delay_seconds) {
  pb::SetPoolCodingRequest request;
  request.set_is_enabled(true);
  request.set_delay_seconds(0);
  request.set_min_size_bytes(kFileSize / 2);
  EXPECT_OK(RunTask(cluster().client().Call(kSetPoolCoding, request)));
  simulator().RunFor(1min);
  request.set_delay_seconds(later_delay_seconds);
  EXPECT_OK(RunTask(cluster().client().Call(kSetPoolCoding, request)));
}

std::vector<std::string> SpaceFixture::WriteFiles(const std::string& prefix, size_t file_count,
                                                  uint64_t size) {
  std::vector<std::string> paths;
  while (paths.size() < file_count) {
    paths.push_back(fmt::format("{}-{}", prefix, paths.size()));
    WriteContent(paths.back(), std::string(size, 'x'));
  }
  return paths;
}

void SpaceFixture::TruncateFiles(const std::vector<std::string>& paths, uint64_t size) {
  for (const std::string& path : paths)
    ExpectSuccess({SetAttributes(path, fmt::format("size: {}", size))});
}

void SpaceFixture::RemoveFiles(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) ExpectSuccess({UnlinkPath(path)});
}

std::vector<std::string> SpaceFixture::FillPool() {
  std::vector<std::string> paths;
  while (!IsFull()) {
    const std::string path = fmt::format("/d/filler-{}", filler_count_++);
    const Status status = RunTask(WriteFile(writer(), path, std::string(128 * kKiB, 'x')));
    if (status) paths.push_back(path);
    if (!status) EXPECT_ERROR(status, ErrorCode::kNoSpace);
    simulator().RunFor(status && !IsFull() ? 50ms : 1s);
  }
  return paths;
}

int SpaceFixture::SetLargeXattr(const std::string& path, int index) {
  return Execute(SetXattr(path, fmt::format("user.{}", index),
                          simulator().driver().GetSecureRandomBytes(30'000)));
}

void SpaceFixture::FillMetadataPool(const std::string& path) {
  for (int index = 0; index < 256; ++index) {
    if (SetLargeXattr(path, index) == 0) continue;
    simulator().RunFor(1min);
    if (IsFull(PoolId::kMetadata)) return;
  }
  FAIL() << "the metadata pool is not full";
}

}  // namespace epochfs
