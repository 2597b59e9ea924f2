#include "runtime/system/async_writer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/text_file.h"
#include "runtime/disk.h"
#include "support/assertions.h"
#include "support/temporary_directory.h"

namespace epochfs {
namespace {

constexpr size_t kBlockCount = 64;

Bytes MakeBlock(size_t value) {
  const MutableBytes block(kDiskBlockSize, kDiskBlockSize);
  std::fill_n(block.data(), block.size(), static_cast<char>(value));
  return block.Share();
}

using Medium = AsyncWriter::Medium;

class AsyncWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(ReplaceTextFile(path_, std::string(kBlockCount * kDiskBlockSize, 'z'), 0600));
    file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_DIRECT));
    if (AsyncWriter::FindMedium(file_.get()) != Medium::kDevice)
      GTEST_SKIP() << "needs ext4 or XFS";
    if (!runtime_->Run(WriteWithRetries(0, {MakeBlock('z')}))) GTEST_SKIP() << "needs Linux AIO";
  }

  // The kernel refuses a write to cached pages, and XFS also one that would change the mtime. A
  // blocking write to the last block updates the mtime.
  Task<std::optional<int>> WriteWithRetries(uint64_t offset, BytesList data) {
    std::optional<int> result;
    for (int attempt = 0; attempt < 100 && !result; ++attempt) {
      posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
      EXPECT_EQ(pwrite(file_.get(), MakeBlock('z').data(), kDiskBlockSize,
                       (kBlockCount - 1) * kDiskBlockSize),
                kDiskBlockSize);
      result = co_await writer_->TryWriteAndSync(file_.get(), offset, data);
    }
    co_return result;
  }

  std::string ReadBlock(size_t index) const {
    return ReadTextFile(path_).value().substr(index * kDiskBlockSize, kDiskBlockSize);
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.path() + "/file";
  FileDescriptor file_;
  std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  std::unique_ptr<AsyncWriter> writer_ = std::make_unique<AsyncWriter>(*runtime_);
};

TEST_F(AsyncWriterTest, CompletesMoreConcurrentWritesThanItsQueueDepth) {
  constexpr size_t kWrittenBlockCount = kBlockCount - 2;
  const auto write_pair = [&](size_t index) -> Task<> {
    BytesList data{MakeBlock(index), MakeBlock(index + 1)};
    EXPECT_EQ(co_await WriteWithRetries(index * kDiskBlockSize, std::move(data)), 0);
  };
  TaskScope writes;
  for (size_t index = 0; index < kWrittenBlockCount; index += 2) writes.Spawn(write_pair(index));
  runtime_->Run(writes.Join());
  for (size_t index = 0; index < kWrittenBlockCount; ++index) {
    EXPECT_EQ(ReadBlock(index), MakeBlock(index).view()) << "index=" << index;
  }
}

TEST_F(AsyncWriterTest, ReportsTheErrorOfAFailedWrite) {
  EXPECT_EQ(runtime_->Run(WriteWithRetries(
                0, {Bytes({}, {reinterpret_cast<const char*>(kDiskBlockSize), kDiskBlockSize})})),
            EFAULT);
}

TEST_F(AsyncWriterTest, RefusesAWriteThatAllocatesBlocks) {
  EXPECT_EQ(runtime_->Run(writer_->TryWriteAndSync(file_.get(), kBlockCount * kDiskBlockSize,
                                                   {MakeBlock('a')})),
            std::nullopt);
}

TEST_F(AsyncWriterTest, KeepsTheDataOfACancelledWrite) {
  auto block = std::make_shared<Bytes>(MakeBlock('a'));
  TaskScope().Spawn(
      [&]() -> Task<> { co_await WriteWithRetries(0, {Bytes(block, block->view())}); });
  EXPECT_EQ(block.use_count(), 2);
  writer_.reset();
  EXPECT_EQ(block.use_count(), 1);
}

// Covers each path of LocalFile: an overwrite, a hole that the kernel refuses, and an extension.
TEST_F(AsyncWriterTest, DiskFileWritesWhatTheKernelRefuses) {
  ASSERT_OK_AND_ASSIGN(const auto file,
                       runtime_->Run(runtime_->disk().OpenFile(path_, {.is_direct = true})));
  const std::array block_indexes{size_t{0}, size_t{1}, 2 * kBlockCount, kBlockCount + 1, size_t{2}};
  for (const size_t index : block_indexes) {
    ASSERT_OK(runtime_->Run(file->WriteAndSync(index * kDiskBlockSize, {MakeBlock(index)})));
  }
  for (const size_t index : block_indexes) {
    EXPECT_EQ(ReadBlock(index), MakeBlock(index).view()) << "index=" << index;
  }
}

TEST(AsyncWriterInMemoryTest, ExtendsAFile) {
  const auto runtime = SystemRuntime::Create();
  AsyncWriter writer(*runtime);
  const FileDescriptor file(memfd_create("file", MFD_CLOEXEC));
  ASSERT_EQ(AsyncWriter::FindMedium(file.get()), Medium::kMemory);
  ASSERT_EQ(runtime->Run(writer.TryWriteAndSync(file.get(), kDiskBlockSize, {MakeBlock('a')},
                                                Medium::kMemory)),
            0);
  EXPECT_EQ(ReadTextFile(fmt::format("/proc/self/fd/{}", file.get())).value(),
            std::string(kDiskBlockSize, '\0') + std::string(kDiskBlockSize, 'a'));
}

// The first write is cancelled, and the others exceed the queue depth.
TEST(AsyncWriterInMemoryTest, CompletesConcurrentWritesWithoutPollingForInput) {
  const auto runtime = SystemRuntime::Create();
  AsyncWriter writer(*runtime);
  const FileDescriptor file(memfd_create("file", MFD_CLOEXEC));
  const auto write_block = [&](size_t index) -> Task<> {
    BytesList data{MakeBlock(index)};
    EXPECT_EQ(co_await writer.TryWriteAndSync(file.get(), index * kDiskBlockSize, std::move(data),
                                              Medium::kMemory),
              0);
  };
  TaskScope().Spawn(write_block(0));
  TaskScope writes;
  for (size_t index = 1; index <= 12; ++index) writes.Spawn(write_block(index));
  bool has_polled = false;
  runtime->Post([&] { has_polled = true; });
  runtime->Run(writes.Join());
  EXPECT_FALSE(has_polled);
}

}  // namespace
}  // namespace epochfs
