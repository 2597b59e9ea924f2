// The behavior that the system runtime and the simulator share.
#include <gmock/gmock.h>

#include <algorithm>

#include "base/metrics.h"
#include "runtime/metrics_server.h"
#include "runtime/system_runtime.h"
#include "support/simulation/simulator.h"
#include "support/temporary_directory.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

Task<std::string> ReadToEnd(Connection& connection) {
  std::string content;
  std::string buffer(64 * kKiB, '\0');
  while (true) {
    co_await connection.WaitUntilReadable();
    const Result<size_t> size = connection.Read(buffer);
    if (!size) co_return content;
    content.append(buffer, 0, *size);
  }
}

Task<std::string> FormatRange(KeyValueStore& store, std::string begin_key = "a",
                              std::string end_key = "z", size_t max_count = 100) {
  const auto pairs = co_await store.Scan(begin_key, end_key, max_count);
  std::string text;
  for (const auto& [key, value] : pairs.value()) text += fmt::format("{}={};", key, value);
  co_return text;
}

class RuntimeContractTest : public testing::TestWithParam<bool> {
 protected:
  Runtime& runtime() {
    return GetParam() ? static_cast<Runtime&>(simulator_.driver()) : *system_runtime_;
  }
  Disk& disk() { return runtime().disk(); }
  Network& network() { return runtime().network(); }
  std::string GetPath(std::string_view name) {
    return fmt::format("{}/{}", directory_.path(), name);
  }

  void RunTest(const std::function<Task<>()>& test) {
    const auto run = [&]() -> Task<> {
      CO_ASSERT_OK(co_await disk().CreateDirectories(directory_.path()));
      co_await test();
    };
    GetParam() ? simulator_.Run(run()) : system_runtime_->Run(run());
  }

 private:
  TemporaryDirectory directory_;
  Simulator simulator_;
  std::unique_ptr<SystemRuntime> system_runtime_ = SystemRuntime::Create();
};

INSTANTIATE_TEST_SUITE_P(, RuntimeContractTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Simulated" : "System"; });

TEST_P(RuntimeContractTest, EarlierTimerPreemptsALaterOne) {
  RunTest([&]() -> Task<> {
    TaskScope scope;
    scope.Spawn(runtime().Sleep(1h));
    EXPECT_OK(co_await disk().ListDirectory(GetPath("")));
    const TimePoint start_time = runtime().GetTime();
    co_await runtime().Sleep(2ms);
    EXPECT_GE(runtime().GetTime() - start_time, 2ms);
    EXPECT_FALSE(scope.empty());
  });
}

TEST_P(RuntimeContractTest, YieldingTasksDoNotStarveInput) {
  RunTest([&]() -> Task<> {
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      while (true) co_await runtime().Sleep(0s);
    });
    scope.Spawn([&]() -> Task<> {
      while (true) co_await runtime().WaitForIdle();
    });
    EXPECT_OK(co_await disk().ListDirectory(GetPath("")));
  });
}

TEST_P(RuntimeContractTest, ConnectionDeliversAGatheredWriteAndThenEnds) {
  RunTest([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto listener, network().Listen("127.0.0.1:0"));
    const Address address = listener->GetAddress();
    EXPECT_FALSE(network().Listen(address).has_value());
    BytesList buffers;
    for (size_t index = 0; index < 500; ++index) {
      buffers.push_back(Bytes::FromString(runtime().GetSecureRandomBytes(index * 67)));
    }
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(const auto connection, co_await network().Connect(address));
      EXPECT_OK(co_await connection->Write(buffers));
    });
    CO_ASSERT_OK_AND_ASSIGN(const auto connection, co_await listener->Accept());
    EXPECT_TRUE(co_await ReadToEnd(*connection) == Concatenate(buffers).view());
    listener.reset();
    EXPECT_ERROR(co_await network().Connect(address), ErrorCode::kConnectionRefused);
  });
}

TEST_P(RuntimeContractTest, MetricsServerAnswersValidAndInvalidRequests) {
  Counter("test_scrapes_total", "Scrapes.").Increment();
  RunTest([&]() -> Task<> {
    MetricsServer server(runtime());
    CO_ASSERT_OK_AND_ASSIGN(const Address address, server.Listen("127.0.0.1:0"));
    const auto send_request = [&](std::string_view text) -> Task<std::string> {
      const auto connection = (co_await network().Connect(address)).value();
      const Bytes request = Bytes::Copy(text);
      EXPECT_OK(co_await connection->Write({&request, 1}));
      co_return co_await ReadToEnd(*connection);
    };
    EXPECT_THAT(co_await send_request("\x01\r\n\r\n"), StartsWith("HTTP/1.1 400"));
    EXPECT_THAT(co_await send_request("GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
    EXPECT_THAT(co_await send_request("GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n"),
                AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("test_scrapes_total")));
  });
}

TEST_P(RuntimeContractTest, FileReadsHolesAsZerosAndStopsAtItsEnd) {
  RunTest([&]() -> Task<> {
    EXPECT_ERROR(co_await disk().OpenFile(GetPath("file"), {}), ErrorCode::kNotFound);
    CO_ASSERT_OK_AND_ASSIGN(const auto file,
                            co_await disk().OpenFile(GetPath("file"), {.should_create = true}));
    CO_ASSERT_OK(co_await file->Write(8190, {Bytes::Copy("abc"), Bytes(), Bytes::Copy("de")}));
    CO_ASSERT_OK(co_await file->Sync());
    EXPECT_EQ(co_await file->GetSize(), 8195);
    CO_ASSERT_OK_AND_ASSIGN(const Bytes content, co_await file->Read(1, 10000));
    EXPECT_EQ(content.view(), std::string(8189, '\0') + "abcde");
  });
}

TEST_P(RuntimeContractTest, DirectFileReadsAndWritesAlignedBlocks) {
  RunTest([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(
        const auto file,
        co_await disk().OpenFile(GetPath("file"), {.should_create = true, .is_direct = true}));
    const MutableBytes block(kDiskBlockSize, kDiskBlockSize);
    std::fill_n(block.data(), block.size(), 'x');
    CO_ASSERT_OK(co_await file->WriteAndSync(kDiskBlockSize, {block.Share()}));
    CO_ASSERT_OK_AND_ASSIGN(const Bytes content,
                            co_await file->Read(kDiskBlockSize, 2 * kDiskBlockSize));
    EXPECT_EQ(content.view(), block.Share().view());
  });
}

TEST_P(RuntimeContractTest, RenamesListsAndRemovesDirectoryTrees) {
  RunTest([&]() -> Task<> {
    EXPECT_ERROR(co_await disk().ReplaceFile(GetPath("old/b"), ""), ErrorCode::kNotFound);
    CO_ASSERT_OK(co_await disk().CreateDirectories(GetPath("old/a/nested")));
    CO_ASSERT_OK(co_await disk().ReplaceFile(GetPath("old/b"), "first content"));
    CO_ASSERT_OK(co_await disk().ReplaceFile(GetPath("old/b"), "second"));
    CO_ASSERT_OK(co_await disk().Rename(GetPath("old"), GetPath("new")));
    EXPECT_THAT((co_await disk().ListDirectory(GetPath("new"))).value(), ElementsAre("a", "b"));
    EXPECT_EQ(co_await disk().ReadFile(GetPath("new/b")), "second");
    CO_ASSERT_OK(co_await disk().RemoveAll(GetPath("new")));
    EXPECT_OK(co_await disk().RemoveAll(GetPath("new/a")));
    EXPECT_ERROR(co_await disk().ListDirectory(GetPath("new")), ErrorCode::kNotFound);
  });
}

TEST_P(RuntimeContractTest, KeyValueStoreKeepsFlushedBatches) {
  RunTest([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto store, co_await disk().OpenKeyValueStore(GetPath("store"), {}));
    CO_ASSERT_OK(co_await store->Write({{"a", "1"}, {"b", "2"}, {"c", ""}, {"d", "4"}}));
    CO_ASSERT_OK(co_await store->Write({{"b", std::nullopt}}));
    CO_ASSERT_OK(co_await store->Flush());
    store.reset();
    CO_ASSERT_OK_AND_ASSIGN(store, co_await disk().OpenKeyValueStore(GetPath("store"), {}));
    const auto cached = store->GetIfCached("a");
    EXPECT_TRUE(HasErrorCode(cached, ErrorCode::kWouldBlock) || cached == "1");
    EXPECT_EQ(co_await store->Get("a"), "1");
    EXPECT_EQ(co_await store->Get("b"), std::nullopt);
    EXPECT_EQ(co_await FormatRange(*store, "a", "d"), "a=1;c=;");
    EXPECT_EQ(co_await FormatRange(*store, "b", "z", 1), "c=;");
  });
}

TEST_P(RuntimeContractTest, KeyValueStoreReclaimsTheSpaceOfDeletedRows) {
  RunTest([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto store, co_await disk().OpenKeyValueStore(GetPath("store"), {}));
    std::vector<KeyUpdate> insertions{{"a", "1"}};
    std::vector<KeyUpdate> deletions;
    for (int index = 0; index < 20; ++index) {
      insertions.push_back({fmt::format("b{}", index), runtime().GetSecureRandomBytes(50 * kKiB)});
      deletions.push_back({insertions.back().key, std::nullopt});
    }
    CO_ASSERT_OK(co_await store->Write(std::move(insertions)));
    CO_ASSERT_OK_AND_ASSIGN(uint64_t table_bytes, co_await store->ReclaimSpace());
    EXPECT_GT(table_bytes, 1000 * kKiB);
    CO_ASSERT_OK(co_await store->Write(std::move(deletions)));
    CO_ASSERT_OK_AND_ASSIGN(table_bytes, co_await store->ReclaimSpace());
    EXPECT_LT(table_bytes, 4 * kKiB);
    EXPECT_EQ(co_await FormatRange(*store), "a=1;");
  });
}

TEST_P(RuntimeContractTest, DamagedCheckpointFailsVerificationOrHasItsContent) {
  RunTest([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto store, co_await disk().OpenKeyValueStore(GetPath("store"), {}));
    CO_ASSERT_OK(co_await store->Write({{"a", "1"}}));
    for (size_t index = 0; index < 24; ++index) {
      const std::string directory = GetPath(std::to_string(index));
      CO_ASSERT_OK_AND_ASSIGN(auto files, co_await store->CreateCheckpoint(directory));
      std::ranges::sort(files, {}, &CheckpointFile::name);
      const std::vector table_names{files.front().name};
      CO_ASSERT_OK(co_await store->VerifyCheckpoint(directory, table_names));

      const std::string path = directory + "/" + files[index / 2 % files.size()].name;
      CO_ASSERT_OK_AND_ASSIGN(std::string content, co_await disk().ReadFile(path));
      if (content.empty()) continue;
      if (index % 2 == 0) content[index % content.size()] ^= 1;
      if (index % 2 == 1) content.resize(content.size() - std::min(index * 2, content.size()));
      CO_ASSERT_OK(co_await disk().ReplaceFile(path, content));
      if (!co_await store->VerifyCheckpoint(directory, table_names)) continue;
      CO_ASSERT_OK_AND_ASSIGN(auto copy, co_await disk().OpenKeyValueStore(directory, {}));
      EXPECT_EQ(co_await FormatRange(*copy), "a=1;") << path;
    }
  });
}

TEST_P(RuntimeContractTest, CheckpointCanBeCopiedFileByFile) {
  RunTest([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(auto store, co_await disk().OpenKeyValueStore(GetPath("store"), {}));
    for (int index = 0; index < 12; ++index) {
      CO_ASSERT_OK(co_await store->Flush());
      CO_ASSERT_OK(co_await store->Write({{index == 0 ? "a" : "b", std::to_string(index)}}));
    }
    CO_ASSERT_OK_AND_ASSIGN(const auto files, co_await store->CreateCheckpoint(GetPath("source")));
    CO_ASSERT_OK(co_await store->Write({{"c", "later"}}));
    EXPECT_TRUE(std::ranges::any_of(files, &CheckpointFile::is_immutable));
    CO_ASSERT_OK(co_await disk().CreateDirectories(GetPath("copy")));
    for (const CheckpointFile& file : files) {
      CO_ASSERT_OK_AND_ASSIGN(const auto content,
                              co_await disk().ReadFile(GetPath("source/" + file.name)));
      EXPECT_EQ(content.size(), file.size);
      CO_ASSERT_OK(co_await disk().ReplaceFile(GetPath("copy/" + file.name), content));
    }
    CO_ASSERT_OK_AND_ASSIGN(store, co_await disk().OpenKeyValueStore(GetPath("copy"), {}));
    EXPECT_EQ(co_await FormatRange(*store), "a=0;b=11;");
  });
}

}  // namespace
}  // namespace epochfs
