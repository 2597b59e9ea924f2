#include "fuse/session/reply_writers.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/mman.h>

#include <set>
#include <thread>

#include "base/file_descriptor.h"
#include "base/text_file.h"

namespace epochfs::fuse {
namespace {

bool IsBusyAfterRequests(pid_t thread_count, Duration interval) {
  ReplyWriters writers;
  for (int index = 0; index < 1000; ++index)
    writers.RecordRequest(1 + index % thread_count, TimePoint(index * interval));
  return writers.is_busy();
}

TEST(ReplyWritersTest, OnlyFastConcurrentCallersMakeAMountBusy) {
  EXPECT_TRUE(IsBusyAfterRequests(/*thread_count=*/6, 10us));
  EXPECT_FALSE(IsBusyAfterRequests(/*thread_count=*/1, 10us));
  EXPECT_FALSE(IsBusyAfterRequests(/*thread_count=*/6, 1ms));
}

TEST(ReplyWritersTest, FrequentDirectoryChangesKeepAMountFromBeingBusy) {
  ReplyWriters writers;
  for (int index = 0; index < 1000; ++index) {
    writers.RecordRequest(1 + index % 6, TimePoint(index * 10us));
    if (index % 10 == 0) writers.RecordDirectoryChange();
    ASSERT_FALSE(writers.is_busy());
  }
}

TEST(ReplyWritersTest, WritesTheReplyItselfIfNoThreadCanStart) {
  pthread_attr_t old_attributes;
  pthread_attr_t attributes;
  pthread_getattr_default_np(&old_attributes);
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size_t{1} << 60);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  const FileDescriptor file(memfd_create("replies", 0));
  EXPECT_NO_THROW(ReplyWriters().QueueReply(file.get(), {Bytes::Copy("reply")}));
  pthread_setattr_default_np(&old_attributes);
  EXPECT_EQ(ReadTextFile(fmt::format("/proc/self/fd/{}", file.get())), "reply");
}

TEST(ReplyWritersTest, WritesEachReplyOnceAndWhole) {
  const FileDescriptor file(memfd_create("replies", 0));
  ASSERT_EQ(fcntl(file.get(), F_SETFL, O_APPEND), 0);
  std::multiset<std::string> expected_replies;
  {
    ReplyWriters writers;
    for (int index = 0; index < 2000; ++index) {
      const BytesList message{Bytes::Copy(*expected_replies.insert(std::to_string(index))),
                              Bytes::Copy("\n")};
      writers.QueueReply(file.get(), message);
      if (index % 500 == 0) std::this_thread::sleep_for(1ms);  // Lets the threads block.
    }
  }
  const std::string text = ReadTextFile(fmt::format("/proc/self/fd/{}", file.get())).value();
  const std::multiset<std::string> replies = absl::StrSplit(text, '\n', absl::SkipEmpty());
  EXPECT_EQ(replies, expected_replies);
}

}  // namespace
}  // namespace epochfs::fuse
