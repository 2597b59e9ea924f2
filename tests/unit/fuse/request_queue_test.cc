#include "fuse/session/request_queue.h"

#include <gmock/gmock.h>

#include <vector>

namespace epochfs::fuse {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RequestQueueTest : public testing::Test {
 protected:
  void AddRequests(uint64_t flow_id, const std::vector<uint64_t>& request_ids, uint32_t cost = 1) {
    for (const uint64_t request_id : request_ids)
      queue_.AddRequest(flow_id, {.request_id = request_id, .cost = cost});
  }
  std::vector<uint64_t> StartRequests(Duration elapsed_time = 0s) {
    queue_.ExpireCosts(TimePoint(elapsed_time));
    std::vector<uint64_t> request_ids;
    while (const auto entry = queue_.StartNextRequest(TimePoint(elapsed_time)))
      request_ids.push_back(entry->request_id);
    return request_ids;
  }

  RequestQueue queue_;
};

TEST_F(RequestQueueTest, FlowsTakeTurns) {
  AddRequests(1, {10, 11, 12, 13});
  AddRequests(2, {20, 21});
  EXPECT_THAT(StartRequests(), ElementsAre(10, 20, 11, 21, 12, 13));
  EXPECT_TRUE(queue_.empty());
}

TEST_F(RequestQueueTest, FlowAtItsLimitDelaysNoOtherFlow) {
  AddRequests(1, {10, 11, 12, 13}, RequestQueue::kMaxRunningCost / 2);
  EXPECT_THAT(StartRequests(), ElementsAre(10, 11));
  AddRequests(2, {20});
  EXPECT_THAT(StartRequests(), ElementsAre(20));
  queue_.FinishRequest(11);
  EXPECT_THAT(StartRequests(), ElementsAre(12));
}

TEST_F(RequestQueueTest, BatchesAreShortOnlyWhileRequestsWaitForAContendedDirectory) {
  AddRequests(1, {10, 11, 12, 13});
  AddRequests(2, {20, 21, 22}, /*cost=*/0);
  StartRequests();
  EXPECT_EQ(queue_.GetBatchSize(), RequestQueue::kBatchSize);
  AddRequests(2, {23}, /*cost=*/0);
  StartRequests(10 * RequestQueue::kCostTimeout);
  EXPECT_EQ(queue_.GetBatchSize(), RequestQueue::kShortBatchSize);
  queue_.FinishRequest(20);
  EXPECT_EQ(queue_.GetBatchSize(), RequestQueue::kBatchSize);
}

TEST_F(RequestQueueTest, BlockedRequestStopsCountingOnce) {
  AddRequests(1, {10, 11, 12}, RequestQueue::kMaxRunningCost);
  EXPECT_THAT(StartRequests(), ElementsAre(10));
  EXPECT_THAT(StartRequests(RequestQueue::kCostTimeout / 2), IsEmpty());
  EXPECT_THAT(StartRequests(RequestQueue::kCostTimeout), ElementsAre(11));
  queue_.FinishRequest(10);
  EXPECT_THAT(StartRequests(RequestQueue::kCostTimeout), IsEmpty());
}

TEST_F(RequestQueueTest, RemovedRequestDoesNotStart) {
  AddRequests(1, {10, 11});
  AddRequests(2, {20});
  EXPECT_TRUE(queue_.RemoveRequest(10));
  EXPECT_TRUE(queue_.RemoveRequest(20));
  EXPECT_THAT(StartRequests(), ElementsAre(11));
  EXPECT_FALSE(queue_.RemoveRequest(11));
  EXPECT_TRUE(queue_.empty());
}

TEST(FlowQueueTest, OverloadPrefersLowRanksButStarvesNoThread) {
  for (const uint32_t thread_count : {100, 1000}) {
    FlowQueue queue;
    uint64_t request_id = 0;
    for (uint32_t rank = 0; rank < thread_count; ++rank)
      queue.AddRequest({.request_id = ++request_id, .thread_rank = rank});
    std::vector<uint64_t> start_counts(thread_count);
    for (uint64_t index = 0; index < FlowQueue::kFifoInterval * thread_count; ++index) {
      const uint32_t rank = queue.TakeNextRequest().thread_rank.value();
      ++start_counts[rank];
      queue.AddRequest({.request_id = ++request_id, .thread_rank = rank});
    }
    EXPECT_GT(start_counts.back(), 0U);
    EXPECT_EQ(start_counts.front() > start_counts.back(), thread_count > FlowQueue::kMaxFifoCount);
  }
}

TEST(FlowQueueTest, OverloadFinishesTasksOfMostlyUnrankedRequestsInTurn) {
  constexpr uint32_t kThreadCount = 1000;
  constexpr uint32_t kTaskRequestCount = 1200;  // One of 20 is ranked.
  FlowQueue queue;
  std::vector<uint32_t> threads_by_request;
  std::vector<uint32_t> request_counts(kThreadCount);
  const auto add_request = [&](uint32_t thread) {
    const bool is_ranked = request_counts[thread]++ % 20 == 10;
    queue.AddRequest({.request_id = threads_by_request.size(),
                      .thread_rank = is_ranked ? std::optional(thread) : std::nullopt});
    threads_by_request.push_back(thread);
  };
  for (uint32_t thread = 0; thread < kThreadCount; ++thread) add_request(thread);
  uint32_t finished_task_count = 0;
  for (uint32_t count = 0; count < kThreadCount * kTaskRequestCount / 2; ++count) {
    const uint32_t thread = threads_by_request[queue.TakeNextRequest().request_id];
    if (request_counts[thread] == kTaskRequestCount) {
      ++finished_task_count;
    } else {
      add_request(thread);
    }
  }
  EXPECT_GT(finished_task_count, 0.7 * kThreadCount / 2);
}

}  // namespace
}  // namespace epochfs::fuse
