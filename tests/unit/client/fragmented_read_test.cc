// A read of more extents than one response has, while another client keeps changing the file.
#include "unit/client/client_fixture.h"

namespace epochfs {
namespace {

class FragmentedReadTest : public ClientTest {
 protected:
  static constexpr uint64_t kExtentCount = 10000;

  // Expects that a read of all extents ends beside a stream of writes at `write_offset`.
  Task<> ReadBesideWrites(std::optional<uint64_t> write_offset) {
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "/log", O_RDWR | O_CREAT));
    // Descending offsets keep the extents from coalescing.
    std::string expected(kExtentCount, '\0');
    for (uint64_t offset = kExtentCount; offset-- > 0;) {
      expected[offset] = static_cast<char>('a' + offset % 26);
      CO_ASSERT_OK(co_await first_.Write(file, offset, Bytes::Copy(expected.substr(offset, 1))));
    }
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle reader,
                            co_await OpenFileHandle(second_, "/log", O_RDONLY));
    TaskScope writers;
    for (int index = 0; index < 4; ++index) {
      writers.Spawn([&]() -> Task<> {
        while (true) CO_ASSERT_OK(co_await first_.Write(file, write_offset, Bytes::Copy("a")));
      });
    }
    CO_ASSERT_OK(co_await ReadFile(second_, reader, 0, 1));  // Each later write has a commit.
    co_await Sleep(100ms);
    simulator_.network().SetLinkFaults(cluster_.GetClientProcess(second_),
                                       {.max_extra_latency = 20ms});
    const auto content =
        co_await simulator_.driver().RunWithTimeout(ReadFile(second_, reader, 0, kExtentCount), 2s);
    CO_ASSERT_TRUE(content.has_value());
    EXPECT_TRUE(*content == expected);
  }
};

TEST_F(FragmentedReadTest, EndsBesideAppends) { simulator_.Run(ReadBesideWrites(std::nullopt)); }

TEST_F(FragmentedReadTest, KeptExtentsAreCurrentAfterOwnAndForeignChanges) {
  simulator_.Run([&]() -> Task<> {
    const std::array clients{&first_, &second_};
    std::vector<FileHandle> files;
    files.reserve(clients.size());
    for (Client* client : clients)
      files.push_back((co_await OpenFileHandle(*client, "/file", O_RDWR | O_CREAT)).value());
    std::string expected;
    for (int step = 0; step < 500; ++step) {
      const size_t writer = simulator_.random().DrawInteger(2);
      const size_t offset = simulator_.random().DrawInteger(2) == 0
                                ? expected.size()
                                : simulator_.random().DrawInteger(expected.size() + 3);
      expected.resize(std::max(expected.size(), offset + 1));
      expected[offset] = static_cast<char>('a' + step % 26);
      CO_ASSERT_OK(co_await clients[writer]->Write(files[writer], offset,
                                                   Bytes::Copy(expected.substr(offset, 1))));
      if (simulator_.random().DrawInteger(8) == 0) co_await Sleep(5s);  // Ends the contention.
      const size_t reader = simulator_.random().DrawInteger(2);
      if (simulator_.random().DrawInteger(2) == 0)
        CO_ASSERT_TRUE(co_await ReadFile(*clients[reader], files[reader]) == expected);
    }
  });
}

TEST_F(FragmentedReadTest, EndsBesideOverwrites) { simulator_.Run(ReadBesideWrites(0)); }

}  // namespace
}  // namespace epochfs
