#include "fuse/names/directory_calls.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "fake_caller_inspector.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kFallbackDelay = 2s;

class DirectoryCallsTest : public CallerTest {
 protected:
  DirectoryCallsTest() {
    // A client caches all missing names of an empty directory.
    EXPECT_OK(simulator_.Run(WriteFile(other_, "/parent/file", "")));
    EXPECT_OK(simulator_.Run(ResolvePath(client_, {}, "/parent")));
  }

  // The request is the getattr of /parent.
  bool IsStatBelowParent(const std::string& path) {
    FakeRequest request(callers_, getpid());
    const SystemCall call{.number = SYS_statx,
                          .arguments = {0, StorePath(mount_point_.native() + path)}};
    const auto run_fallback = [this]() -> Task<> {
      co_await Sleep(kFallbackDelay);
      ++fallback_count_;
    };
    return simulator_.Run(IsStatOfDescendant(request, {client_, nodes_, mount_point_, kRootInodeId},
                                             parent_, call, run_fallback()));
  }

  SimulatedCluster cluster_{simulator_};
  Client& client_ = cluster_.AddClient();
  Client& other_ = cluster_.AddClient();
  const KernelNode parent_{simulator_.Run(MakeDirectory(other_, "/parent")).value(), 0};
  const std::filesystem::path mount_point_ = "/proc";  // It must be in the real mount table.
  DirectoryNodes nodes_;
  int fallback_count_ = 0;
};

TEST_F(DirectoryCallsTest, OnlyAPathThatContinuesAfterTheDirectoryIsADescendant) {
  EXPECT_TRUE(IsStatBelowParent("/parent/missing"));
  EXPECT_FALSE(IsStatBelowParent("/parent"));
  EXPECT_FALSE(IsStatBelowParent("/parent/."));
  EXPECT_FALSE(IsStatBelowParent("/other/missing"));
}

TEST_F(DirectoryCallsTest, SlowLookupBelowTheDirectoryStartsNoFallback) {
  SimulatedProcess& process = cluster_.GetClientProcess(client_);
  process.Pause();
  TaskScope tasks;
  tasks.Spawn([&]() -> Task<> {
    co_await Sleep(kFallbackDelay + 1s);
    process.Resume();
  });
  const Duration start_time = simulator_.elapsed();
  EXPECT_TRUE(IsStatBelowParent("/parent/missing"));
  EXPECT_GT(simulator_.elapsed() - start_time, kFallbackDelay)
      << "the lookup did not wait for the shard";
  EXPECT_EQ(fallback_count_, 0);
}

TEST_F(DirectoryCallsTest, FallbackEndsTheWaitForABlockedPathRead) {
  workers_.delay = 1h;
  EXPECT_FALSE(IsStatBelowParent("/parent/missing"));
  EXPECT_EQ(fallback_count_, 1);
}

}  // namespace
}  // namespace epochfs::fuse
