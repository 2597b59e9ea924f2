#include "fuse/caller/split_reads.h"

#include <sys/syscall.h>

#include "fake_caller_inspector.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kReader = 1;
constexpr int kDescriptor = 3;

class SplitReadsTest : public CallerTest {
 protected:
  void BeginCall(uint64_t position, uint64_t size, pid_t thread_id = kReader) {
    GetThread(thread_id).file_positions[kDescriptor] = position;
    GetThread(thread_id).call = {.type = SystemCall::Type::kSynchronous,
                                 .number = SYS_read,
                                 .arguments = {kDescriptor, 0, size}};
  }
  // Returns the first byte of the reply to a request for 1 MiB, or "" at the end of the file.
  std::string ReadPart(uint64_t offset, pid_t thread_id = kReader) {
    const auto get_last_size = [] { return UINT64_MAX; };
    const auto get_attributes = [this]() -> Task<Result<pb::Attributes>> {
      pb::Attributes attributes;
      attributes.set_size(content_.size());
      co_return attributes;
    };
    const auto read_range = [this](uint64_t start, uint64_t size) -> Task<Result<BytesList>> {
      co_return BytesList{Bytes::Copy(content_.substr(std::min(start, content_.size()), size))};
    };
    FakeRequest request(callers_, thread_id);
    const SplitReads::File file{InodeId{7}, FileHandle{1}, get_last_size, get_attributes,
                                read_range};
    const Result<BytesList> data = simulator_.Run(reads_.ReadPart(request, file, offset, kMiB));
    EXPECT_OK(data);
    return std::string(Concatenate(data.value_or(BytesList())).view().substr(0, 1));
  }
  void SetContent(char byte, size_t size = 6 * kMiB) { content_.assign(size, byte); }

  std::string content_ = std::string(6 * kMiB, 'a');
  SplitReads reads_;
};

TEST_F(SplitReadsTest, ChangeBetweenTwoRequestsReachesOnlyTheNextCall) {
  BeginCall(/*position=*/0, 3 * kMiB);
  EXPECT_EQ(ReadPart(0), "a");
  SetContent('b');
  EXPECT_EQ(ReadPart(kMiB) + ReadPart(2 * kMiB), "aa");
  BeginCall(3 * kMiB, 3 * kMiB);
  EXPECT_EQ(ReadPart(3 * kMiB), "b");
}

TEST_F(SplitReadsTest, AppendBetweenTwoRequestsDoesNotMoveTheEnd) {
  SetContent('a', kMiB);
  BeginCall(/*position=*/0, 3 * kMiB);
  EXPECT_EQ(ReadPart(0), "a");
  SetContent('b');
  EXPECT_EQ(ReadPart(kMiB), "");
}

TEST_F(SplitReadsTest, EqualCallAfterAnEarlyEndGetsNoOldSnapshot) {
  BeginCall(/*position=*/0, 3 * kMiB);
  EXPECT_EQ(ReadPart(0), "a");  // An invalid buffer then ends the call.
  SetContent('b');
  BeginCall(kMiB, 3 * kMiB);
  EXPECT_EQ(ReadPart(kMiB), "b");
}

TEST_F(SplitReadsTest, ThreadsOfOneDescriptorHaveSeparateSnapshots) {
  constexpr pid_t kOtherReader = 2;
  for (const pid_t thread_id : {kReader, kOtherReader}) BeginCall(0, 2 * kMiB, thread_id);
  EXPECT_EQ(ReadPart(0), "a");
  SetContent('b');
  EXPECT_EQ(ReadPart(0, kOtherReader), "b");
  SetContent('c');
  EXPECT_EQ(ReadPart(kMiB, kOtherReader), "b");
  EXPECT_EQ(ReadPart(kMiB), "a");
}

TEST_F(SplitReadsTest, SnapshotOfAStoppedCallerExpires) {
  BeginCall(/*position=*/0, 3 * kMiB);
  EXPECT_EQ(ReadPart(0), "a");
  SetContent('b');
  simulator_.RunFor(29s);
  EXPECT_EQ(ReadPart(kMiB), "a");
  simulator_.RunFor(31s);
  EXPECT_EQ(ReadPart(2 * kMiB), "b");
}

TEST_F(SplitReadsTest, FirstRequestWaitsUntilItsThreadHasBlocked) {
  BeginCall(/*position=*/0, 2 * kMiB);
  GetThread(kReader).state = ThreadState::kRunning;
  TaskScope tasks;
  tasks.Spawn([this]() -> Task<> {
    co_await Sleep(1s);
    GetThread(kReader).state = ThreadState::kSleeping;
  });
  EXPECT_EQ(ReadPart(0), "a");
  SetContent('b');
  EXPECT_EQ(ReadPart(kMiB), "a");
}

}  // namespace
}  // namespace epochfs::fuse
