#include "storage/disk_identity.h"

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

TEST(DiskIdentityTest, RefusesAnotherFormatVersion) {
  Simulator simulator;
  simulator.Run([&]() -> Task<> {
    pb::DiskIdentity stored;
    stored.set_format_version(99);
    stored.set_node_name("storage-0");
    stored.set_checksum(ComputeCrc32c(stored.SerializeAsString()));
    Disk& disk = simulator.driver().disk();
    CO_ASSERT_OK(co_await disk.CreateDirectories("/data"));
    CO_ASSERT_OK(co_await disk.ReplaceFile("/data/identity", stored.SerializeAsString()));
    const Status status = co_await DiskIdentity(simulator.driver(), "/data").Load("storage-0");
    EXPECT_THAT(status ? "" : status.error().message, testing::HasSubstr("format_version=99"));
  });
}

}  // namespace
}  // namespace epochfs
