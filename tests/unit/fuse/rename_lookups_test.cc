#include "fuse/names/rename_lookups.h"

#include <sys/syscall.h>

#include <cstdio>

#include "fake_caller_inspector.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kCaller = 1;

// A test changes the names through another client between the two lookups of a rename.
class RenameLookupsTest : public CallerTest {
 protected:
  RenameLookupsTest() {
    EXPECT_OK(simulator_.Run(WriteFile(other_, "/source", "")));
    GetThread(kCaller).call = {.number = SYS_renameat2,
                               .arguments = {0, 0, 0, 0, RENAME_NOREPLACE}};
  }

  Result<pb::Attributes> BeginLookup(const std::string& name) {
    request_.lookup_history().BeginLookup(ToInteger(kRootInodeId), name,
                                          reported_attributes_.sequence());
    return simulator_.Run(StatPath(client_, "/" + name));
  }
  KernelNode LookUpName(const std::string& name) {
    const Result<pb::Attributes> attributes = BeginLookup(name);
    return simulator_.Run(RecordLookupResult(request_, client_, FileNodes(), attributes));
  }
  void LinkSource(std::string_view name) {
    const InodeId inode{simulator_.Run(StatPath(other_, "/source")).value().inode()};
    EXPECT_OK(simulator_.Run(other_.Link(GetSuperuser(), inode, kRootInodeId, name)));
  }
  bool IsTargetAliased() { return LookUpName("target").alias_index() != 0; }
  bool IsTargetHidden() {
    const InodeId inode{BeginLookup("target").value().inode()};
    return simulator_.Run(
        ShouldHideDestination(request_, client_, reported_attributes_, DirectoryNodes(), inode));
  }

  SimulatedCluster cluster_{simulator_};
  Client& client_ = cluster_.AddClient();
  Client& other_ = cluster_.AddClient();
  ReportedAttributes reported_attributes_;
  FakeRequest request_{callers_, kCaller};
};

TEST_F(RenameLookupsTest, FileThatMovesToTheTargetGetsAnAliasOnlyInARename) {
  LookUpName("source");
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/source", "/target")));
  EXPECT_TRUE(IsTargetAliased());
  GetThread(kCaller).call = {.number = SYS_statx};
  EXPECT_FALSE(IsTargetAliased());
}

TEST_F(RenameLookupsTest, HardLinkGetsNoAliasBesideAThirdLink) {
  LinkSource("target");
  LookUpName("source");
  LinkSource("third");
  EXPECT_FALSE(IsTargetAliased());
}

TEST_F(RenameLookupsTest, TargetIsHiddenIfItNeverExistedBesideTheSource) {
  LookUpName("source");
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/source", "/target")));
  EXPECT_TRUE(IsTargetHidden());
  GetThread(kCaller).call.arguments = {};
  EXPECT_FALSE(IsTargetHidden()) << "the rename may replace it";
}

TEST_F(RenameLookupsTest, TargetThatIsOlderThanTheCallIsNotHidden) {
  ASSERT_OK(simulator_.Run(WriteFile(other_, "/target", "")));
  reported_attributes_.Record(simulator_.Run(StatPath(client_, "/target")).value());
  LookUpName("source");
  ASSERT_OK(simulator_.Run(UnlinkPath(other_, "/source")));
  EXPECT_FALSE(IsTargetHidden());
}

}  // namespace
}  // namespace epochfs::fuse
