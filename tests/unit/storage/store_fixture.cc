#include "unit/storage/store_fixture.h"

#include <algorithm>

#include "storage/store/segment_cursor.h"

namespace epochfs {

StoreFixture::StoreFixture(uint64_t seed, uint64_t quota_bytes, uint64_t memory_budget_bytes)
    : simulator_(seed) {
  process_.Start([=, this](Runtime& runtime) -> Task<> {
    LocalStore store(runtime, {"/data", quota_bytes, memory_budget_bytes});
    CO_ASSERT_OK(co_await store.Open());
    if (has_commit_copies_) CO_ASSERT_OK(co_await store.EnableCommitCopies());
    store_ = &store;
    co_await Event().Wait();
  });
  Reopen();
}

void StoreFixture::EnableCommitCopies() {
  has_commit_copies_ = true;
  Reopen();
}

void StoreFixture::RemoveFiles(const std::string& prefix) {
  SimulatedDisk::Snapshot snapshot = disk().TakeSnapshot();
  std::erase_if(snapshot, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  disk().RestoreSnapshot(snapshot);
}

void StoreFixture::Reopen() {
  store_ = nullptr;
  process_.Restart();
  CHECK(simulator_.RunUntil([this] { return store_ != nullptr; }), "the store did not open");
}

void StoreFixture::RunInStore(const std::function<Task<>()>& function) {
  bool is_finished = false;
  process_.Spawn([&]() -> Task<> {
    co_await function();
    is_finished = true;
  });
  CHECK(simulator_.RunUntil([&] { return is_finished; }), "the task did not end");
}

void StoreFixture::CutPowerAtEachWakeup(const std::function<Task<>()>& function,
                                        const std::function<void()>& check) {
  const SimulatedDisk::Snapshot snapshot = disk().TakeSnapshot();
  uint64_t wakeup_count = 0;
  for (bool is_finished = false; !is_finished && !testing::Test::HasFailure();) {
    SCOPED_TRACE(fmt::format("wakeup_count={}", ++wakeup_count));
    process_.Crash();
    disk().RestoreSnapshot(snapshot);
    Reopen();
    process_.PauseAfterWakeups(wakeup_count);
    process_.Spawn([&]() -> Task<> {
      co_await function();
      is_finished = true;
    });
    ASSERT_TRUE(simulator_.RunUntil([&] { return process_.is_paused(); }));
    process_.CutPower();
    Reopen();
    EXPECT_FALSE(store().may_have_lost_records());
    check();
  }
}

Task<Status> StoreFixture::Append(uint64_t number, uint64_t offset, size_t length,
                                  pb::SpaceClass space_class, LogKind log, bool is_writeback) {
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_->LoadSegment(GetKey(number)));
  const Record record = MakeRecord(SegmentId{number}, offset, length);
  CO_ASSIGN_OR_RETURN(const CommitPtr commit, co_await store_->RetryWhileBlocked([&] {
    return store_->Append(*segment, record, space_class, log, is_writeback);
  }));
  co_return co_await WaitForCommit(commit);
}

Task<Status> StoreFixture::ReadAndCompare(uint64_t number, uint64_t offset, size_t length) {
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_->LoadSegment(GetKey(number)));
  CO_ASSIGN_OR_RETURN(const BytesList payload,
                      co_await store_->reader().ReadPayload(*segment, offset, length));
  EXPECT_TRUE(Concatenate(payload).view() == MakePayload(SegmentId{number}, offset, length))
      << fmt::format("segment={} offset={} length={}", number, offset, length);
  co_return {};
}

Task<uint64_t> StoreFixture::GetLength(uint64_t number) {
  co_return (co_await store_->LoadSegment(GetKey(number))).value()->length();
}

Task<> StoreFixture::Delete(uint64_t number) {
  const std::array keys = {GetKey(number)};
  EXPECT_OK(co_await store_->DeleteSegments(keys));
}

Task<std::vector<uint64_t>> StoreFixture::ListSegments() {
  std::vector<uint64_t> numbers;
  SegmentCursor cursor(process_, *store_);
  while (true) {
    const std::vector<SegmentKey> keys = (co_await cursor.ReadNextBatch()).value();
    if (keys.empty()) break;
    for (const SegmentKey& key : keys) numbers.push_back(ToInteger(key.segment_id));
  }
  std::ranges::sort(numbers);
  co_return numbers;
}

}  // namespace epochfs
