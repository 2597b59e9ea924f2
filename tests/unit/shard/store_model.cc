#include "store_model.h"

#include <random>

#include "shard/keys.h"
#include "support/assertions.h"

namespace epochfs {
namespace {

constexpr Partition kHeadPartition{Table::kInode};
constexpr Table kTable = Table::kDirectoryEntry;
constexpr uint64_t kOwnerCount = 12;
constexpr int kWorkerCount = 6;

using Pairs = std::vector<std::pair<std::string, std::string>>;

}  // namespace

// One run of a body. Runs with the same seed perform the same operations.
class ModelServices::RandomTransaction {
 public:
  RandomTransaction(ModelServices& services, Transaction& transaction, uint64_t seed)
      : services_(services), transaction_(transaction), random_(seed) {}

  Status RunOperations(bool is_write) {
    for (uint64_t count = 1 + Draw(is_write ? 12 : 3); count > 0; --count) {
      const ModelKey key = DrawKey();
      const uint64_t choice = Draw(is_write ? 10 : 2);
      if (choice == 0) {
        RETURN_IF_ERROR(CheckGet(key));
      } else if (choice == 1) {
        RETURN_IF_ERROR(CheckScan(key, Draw(30) == 0 ? SIZE_MAX : 1 + Draw(8)));
      } else if (choice < 5) {
        transaction_.Delete({kTable, key.first}, key.second);
        updates_[key] = std::nullopt;
      } else {
        updates_[key] = fmt::format("{:{}}", random_(), 1 + Draw(200));
        transaction_.Put({kTable, key.first}, key.second, *updates_[key]);
      }
    }
    return is_write ? FinishWrite() : Status();
  }

  Status CheckScan(const ModelKey& begin, size_t max_count) {
    Pairs actual;
    RETURN_IF_ERROR(transaction_.Scan({kTable, begin.first}, begin.second,
                                      [&](std::string_view key, std::string_view value) {
                                        actual.emplace_back(key, value);
                                        return actual.size() < max_count;
                                      }));
    for (const auto& [key, value] : updates_) services_.versions_.try_emplace(key);
    Pairs expected;
    for (auto entry = services_.versions_.lower_bound(begin);
         entry != services_.versions_.end() && entry->first.first == begin.first &&
         expected.size() < max_count;
         ++entry) {
      if (auto value = ReadModel(entry->first)) expected.emplace_back(entry->first.second, *value);
    }
    EXPECT_EQ(actual, expected);
    return {};
  }

  // The index of the newest commit that this run read or made.
  uint64_t seen_index() const { return seen_index_; }

 private:
  uint64_t Draw(uint64_t bound) { return random_() % bound; }

  // Partition 0 spans several pages of a scan, and the others are small and contended.
  ModelKey DrawKey() {
    const uint64_t owner = Draw(2) == 0 ? 0 : Draw(kOwnerCount);
    const uint64_t number = Draw(owner == 0 ? 1200 : owner * owner);
    return {owner, number == 0 ? "" : std::to_string(number)};
  }

  std::optional<std::string> ReadModel(const ModelKey& key) {
    if (updates_.contains(key)) return updates_[key];
    const Version& version = services_.versions_[key];
    seen_index_ = std::max(seen_index_, version.commit_index);
    return version.value;
  }

  Status CheckGet(const ModelKey& key) {
    ASSIGN_OR_RETURN(const auto value, transaction_.Get({kTable, key.first}, key.second));
    EXPECT_EQ(value, ReadModel(key));
    return {};
  }

  Status FinishWrite() {
    std::vector<ModelCommit>& commits = services_.model_.commits;
    const ModelCommit commit{.id = commits.size(),
                             .parent_id = services_.history_.back(),
                             .index = services_.history_.size(),
                             .allocated_id = transaction_.AllocateId(),
                             .time_ns = services_.context_.clock.GenerateTimestamp(),
                             .updates = updates_};
    EXPECT_GT(commit.allocated_id, commits[commit.parent_id].allocated_id);
    EXPECT_GT(commit.time_ns, commits[commit.parent_id].time_ns);
    transaction_.Put(kHeadPartition, "", EncodeKey(commit.id));
    pb::FeedRecord record;
    record.set_transaction(commit.id);
    RETURN_IF_ERROR(transaction_.AddFeedRecord(record));
    transaction_.OnCommit([&services = services_, &commits, commit] {
      commits.push_back(commit);
      services.ApplyCommit(commit);
    });
    if (Draw(8) == 0) return MakeError(ErrorCode::kBusy, "the body fails after its writes");
    seen_index_ = commit.index;
    return {};
  }

  ModelServices& services_;
  Transaction& transaction_;
  std::minstd_rand random_;
  ModelUpdates updates_;
  uint64_t seen_index_ = 0;
};

Task<Status> ModelServices::Start() {
  uint64_t head_id = 0;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto head, transaction.Get(kHeadPartition, ""));
    if (head) head_id = DecodeKey(*head);
    if (!head) transaction.DeclareNew({kTable, 0});
    return {};
  }));
  std::vector<uint64_t> ids{head_id};
  while (ids.back() != 0) ids.push_back(model_.commits[ids.back()].parent_id);
  for (auto id = ids.rbegin(); id != ids.rend(); ++id) ApplyCommit(model_.commits[*id]);
  EXPECT_EQ(context_.feed_buffer.last_record(), model_.commits[head_id].index);
  EXPECT_LE(context_.feed_buffer.released_record(), model_.requested_release);

  for (int index = 0; index < kWorkerCount; ++index) {
    tasks_.Spawn(RunTransactions(/*is_writer=*/index % 2 == 0));
  }
  tasks_.Spawn(CheckFeed());
  tasks_.Spawn(CheckAllKeys());
  co_return {};
}

void ModelServices::ApplyCommit(const ModelCommit& commit) {
  history_.push_back(commit.id);
  for (const auto& [key, value] : commit.updates) {
    if (versions_[key].value != value) versions_[key] = {value, commit.index};
  }
}

bool ModelServices::IsInHistory(uint64_t commit_id) const {
  const uint64_t index = model_.commits[commit_id].index;
  return index < history_.size() && history_[index] == commit_id;
}

void ModelServices::ExposeCommit(uint64_t index) {
  std::vector<uint64_t>& exposed = model_.exposed_history;
  EXPECT_TRUE(IsInHistory(exposed[std::min(index, exposed.size() - 1)])) << "a commit was lost";
  while (exposed.size() <= index) exposed.push_back(history_[exposed.size()]);
}

Task<> ModelServices::RunTransactions(bool is_writer) {
  Runtime& runtime = context_.runtime;
  while (!testing::Test::HasFailure()) {
    co_await runtime.Sleep(runtime.GetRandom(runtime.GetRandom(4) == 0 ? 200'000 : 100) * 1us);
    const uint64_t seed = runtime.GetRandom(UINT32_MAX);
    const uint64_t newest_exposed_id = model_.exposed_history.back();
    bool should_wait = runtime.GetRandom(10) == 0;
    uint64_t seen_index = 0;
    const Status status = co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      RandomTransaction run(*this, transaction, seed);
      Status run_status = run.RunOperations(is_writer);
      seen_index = run.seen_index();
      if (std::exchange(should_wait, false)) return transaction.RetryAfter(runtime.Sleep(1ms));
      return run_status;
    });
    if (!status) EXPECT_ERROR(status, ErrorCode::kBusy);
    EXPECT_TRUE(IsInHistory(newest_exposed_id)) << "stale read";
    ExposeCommit(seen_index);
  }
}

Task<> ModelServices::CheckFeed() {
  FeedBuffer& buffer = context_.feed_buffer;
  while (true) {
    uint64_t next_record = buffer.released_record() + 1;
    for (const FeedChunk& chunk : buffer.GetChunks(next_record, UINT64_MAX)) {
      CO_ASSERT_OK_AND_ASSIGN(const auto batch,
                              ParseValue<pb::FeedRecordBatch>(chunk.batch.view()));
      for (const pb::FeedRecord& record : batch.records()) {
        if (record.record() <= buffer.released_record()) continue;
        CO_ASSERT_EQ(record.record(), next_record++);
        CO_ASSERT_EQ(record.transaction(), history_.at(record.record()));
      }
    }
    CO_ASSERT_EQ(next_record, buffer.last_record() + 1);
    ExposeCommit(buffer.last_record());

    const uint64_t release = (buffer.released_record() + buffer.last_record()) / 2;
    model_.requested_release = std::max(model_.requested_release, release);
    EXPECT_OK(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      transaction.ReleaseFeedRecords(release);
      return {};
    }));
    EXPECT_EQ(buffer.released_record(), release);
    co_await context_.runtime.Sleep(200ms);
  }
}

Task<> ModelServices::CheckAllKeys() {
  while (true) {
    co_await context_.runtime.Sleep(3s);
    EXPECT_OK(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
      RandomTransaction run(*this, transaction, /*seed=*/1);
      for (uint64_t owner = 0; owner < kOwnerCount; ++owner) {
        RETURN_IF_ERROR(run.CheckScan({owner, ""}, SIZE_MAX));
      }
      return {};
    }));
    ++model_.full_check_count;
  }
}

}  // namespace epochfs
