#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/file_descriptor.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {
namespace {

InodeId GetInodeId(int descriptor) {
  struct stat values{};
  EXPECT_EQ(fstat(descriptor, &values), 0);
  return InodeId{values.st_ino};
}

TEST(ProcInspectorTest, FilePositionFollowsSeeksAndAReusedDescriptor) {
  CallerInspector& inspector = GetProcInspector();
  const FileDescriptor other_file(memfd_create("other", 0));
  const int descriptor = memfd_create("first", 0);
  const InodeId first_inode = GetInodeId(descriptor);
  const InodeId other_inode = GetInodeId(other_file.get());
  EXPECT_EQ(inspector.ReadFilePosition(gettid(), descriptor, first_inode), 0U);
  lseek(descriptor, 123, SEEK_SET);
  EXPECT_EQ(inspector.ReadFilePosition(gettid(), descriptor, first_inode), 123U);
  close(descriptor);
  EXPECT_EQ(inspector.ReadFilePosition(gettid(), descriptor, first_inode), std::nullopt);
  const FileDescriptor duplicate(dup2(other_file.get(), descriptor));
  EXPECT_EQ(inspector.ReadFilePosition(gettid(), descriptor, first_inode), std::nullopt);
  EXPECT_EQ(inspector.ReadFilePosition(gettid(), descriptor, other_inode), 0U);
}

// Each chunk wakes the thread, which stays in its call. A running thread's stack is empty.
TEST(ProcInspectorTest, FindsTheKernelFunctionOfAThreadThatWakesBriefly) {
  if (geteuid() != 0) GTEST_SKIP() << "reading a kernel stack requires root";
  constexpr size_t kChunkCount = 1000;
  const std::string chunk(size_t{64} << 10, 'x');
  constexpr std::array<std::string_view, 1> kPrefixes{"unix_stream_"};
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const FileDescriptor reader(descriptors[0]);
  std::promise<pid_t> started;
  const std::jthread thread([&] {
    std::vector<char> buffer((kChunkCount + 1) * chunk.size());
    started.set_value(gettid());
    recv(reader.get(), buffer.data(), buffer.size(), MSG_WAITALL);
  });
  const FileDescriptor writer(descriptors[1]);  // Its close ends the thread.
  const pid_t thread_id = started.get_future().get();
  while (GetProcInspector().IsInKernelFunction(thread_id, kPrefixes) != true)
    std::this_thread::yield();
  size_t miss_count = 0;
  for (size_t index = 0; index < kChunkCount; ++index) {
    ASSERT_EQ(write(writer.get(), chunk.data(), chunk.size()), chunk.size());
    for (int repetition = 0; repetition < 10; ++repetition) {
      if (GetProcInspector().IsInKernelFunction(thread_id, kPrefixes) != true) ++miss_count;
    }
  }
  EXPECT_EQ(miss_count, 0);
}

TEST(ProcInspectorTest, KernelFunctionIsUnknownWithoutAStack) {
  constexpr std::array<std::string_view, 1> kPrefixes{"vfs_read"};
  EXPECT_EQ(GetProcInspector().IsInKernelFunction(/*thread_id=*/0, kPrefixes), std::nullopt);
}

TEST(ProcInspectorTest, ThreadReadsItsOwnStack) {
  if (geteuid() != 0) GTEST_SKIP() << "reading a kernel stack requires root";
  EXPECT_EQ(GetProcInspector().IsInKernelFunction(gettid(), {}), false);
}

TEST(ProcInspectorTest, ReadsTheCallOfABlockedThread) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor reader(descriptors[0]);
  std::array<char, 0xAB> buffer{};
  std::promise<pid_t> thread_id;
  const std::jthread thread([&] {
    thread_id.set_value(gettid());
    EXPECT_EQ(read(reader.get(), buffer.data(), buffer.size()), 0);
  });
  const FileDescriptor writer(descriptors[1]);  // Closing it ends the thread.
  const pid_t blocked_thread_id = thread_id.get_future().get();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  SystemCall call;
  while (call.number != SYS_read && std::chrono::steady_clock::now() < deadline) {
    call = GetProcInspector()
               .ReadSystemCall(blocked_thread_id, GetInodeId(reader.get()))
               .value_or(SystemCall());
  }
  EXPECT_EQ(call.type, SystemCall::Type::kSynchronous);
  EXPECT_EQ(call.arguments[0], static_cast<uint64_t>(reader.get()));
  EXPECT_EQ(call.arguments[1], std::bit_cast<uint64_t>(buffer.data()));
  EXPECT_EQ(call.arguments[2], buffer.size());
}

TEST(ProcInspectorTest, ReadsThePathsOfDescriptors) {
  CallerInspector& inspector = GetProcInspector();
  const FileDescriptor root(open("/", O_PATH));
  EXPECT_EQ(inspector.ReadDescriptorPath(gettid(), root.get()), "/");
  EXPECT_EQ(inspector.ReadDescriptorPath(gettid(), AT_FDCWD), std::filesystem::current_path());
  EXPECT_EQ(inspector.ReadDescriptorPath(gettid(), -1), "");
}

}  // namespace
}  // namespace epochfs::fuse
