#include "client_fixture.h"

namespace epochfs {
namespace {

class LazyWriteTest : public ClientTest {
 protected:
  WriteData MakeLazyData(size_t size, Duration load_delay, size_t readable_size = SIZE_MAX) {
    return {size, [=, this](size_t offset, size_t length) -> Task<Result<Bytes>> {
              if (load_delay > 0s) co_await cluster_.GetClientProcess(first_).Sleep(load_delay);
              if (offset >= readable_size)
                co_return MakeError(WriteData::kLoadErrorCode, "offset={} is unreadable", offset);
              co_return Bytes::FromString(std::string(length, 'x'));
            }};
  }
};

TEST_F(LazyWriteTest, FailedLoadCancelsNoOtherWrite) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_WRONLY));
    for (const size_t readable_size : {0 * kMiB, 20 * kMiB}) {
      std::vector<Task<Result<uint64_t>>> appends;
      appends.push_back(first_.Write(file, std::nullopt, Bytes::Copy("a")));
      appends.push_back(first_.Write(file, std::nullopt, MakeLazyData(kGiB, 0s, readable_size)));
      appends.push_back(first_.Write(file, std::nullopt, Bytes::Copy("b")));
      const auto results = co_await WaitForAll(std::move(appends));
      EXPECT_OK(results[0]);
      EXPECT_ERROR(results[1], WriteData::kLoadErrorCode);
      EXPECT_OK(results[2]);
    }
    EXPECT_EQ(co_await ReadFile(second_, "file"), "abab");
  });
}

TEST_F(LazyWriteTest, RevocationDuringALongWriteEvictsNobody) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "file", O_CREAT | O_WRONLY));
    const InodeId inode = *first_.GetInodeId(file);
    TaskScope writes;
    writes.Spawn([&]() -> Task<> {
      EXPECT_OK(co_await first_.Write(file, 0, MakeLazyData(80 * kMiB, 4s)));
    });
    co_await Sleep(1s);
    CO_ASSERT_OK_AND_ASSIGN(const auto attributes, co_await second_.GetAttributes(inode));
    EXPECT_EQ(attributes.size(), 80 * kMiB);
    co_await writes.Join();
  });
}

}  // namespace
}  // namespace epochfs
