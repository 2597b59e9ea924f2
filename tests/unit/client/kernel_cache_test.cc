#include "client_fixture.h"

namespace epochfs {
namespace {

// `mount_` has "file" open, and takes `update_duration_` to update its kernel.
class KernelCacheTest : public ClientTest, public KernelCacheObserver {
 protected:
  KernelCacheTest() {
    simulator_.Run([&]() -> Task<> {
      CO_ASSERT_OK(co_await WriteFile(first_, "file", "content"));
      CO_ASSERT_OK_AND_ASSIGN(file_, co_await OpenFileHandle(mount_, "file", O_RDONLY));
    });
    mount_.SetKernelCacheObserver(this);
  }
  ~KernelCacheTest() override { mount_.SetKernelCacheObserver(nullptr); }

  Task<> WaitForPageReads(InodeId /*inode*/) override { co_return; }
  Task<> DropPages(InodeId /*inode*/) override { co_return; }
  Task<> UpdateOwner(pb::Attributes /*attributes*/) override { co_return; }
  bool MayHaveOpenDirectoryOrFifo(ShardId /*shard_id*/) const override { return false; }
  Task<> UpdateAttributes(InodeId /*inode*/, KnownAttributesGetter /*get_attributes*/) override {
    co_await Sleep(update_duration_);
    is_updated_ = true;
  }

  Task<Result<pb::Attributes>> TruncateFile() {
    pb::AttributeChanges changes;
    changes.set_size(1);
    co_return co_await first_.SetAttributes(GetSuperuser(), *mount_.GetInodeId(file_), changes);
  }

  Client& mount_ = cluster_.AddClient({.mount_point = "/mnt"});
  FileHandle file_{};
  Duration update_duration_{};
  bool is_updated_ = false;
};

TEST_F(KernelCacheTest, ChangeWaitsForASlowKernel) {
  update_duration_ = 45s;
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await TruncateFile());
    EXPECT_TRUE(is_updated_);
    co_await Sleep(60s);
    CO_ASSERT_OK(mount_.GetInodeId(file_));
  });
}

TEST_F(KernelCacheTest, MountWithABlockedKernelIsEvicted) {
  update_duration_ = 1000s;
  simulator_.Run([&]() -> Task<> {
    const Duration start_time = simulator_.elapsed();
    CO_ASSERT_OK(co_await TruncateFile());
    EXPECT_LT(simulator_.elapsed() - start_time, 75s);
    EXPECT_TRUE(HasErrorCode(mount_.GetInodeId(file_), ErrorCode::kIo));
  });
}

}  // namespace
}  // namespace epochfs
