#include "fuse/session/flow_queue.h"

#include <algorithm>

namespace epochfs::fuse {

void FlowQueue::AddRequest(QueuedRequest request) {
  if (!request.thread_rank) {
    unranked_requests_.push_back(std::move(request));
    return;
  }
  const uint64_t request_id = request.request_id;
  ranks_.emplace(*request.thread_rank, request_id);
  ranked_requests_.emplace(request_id, std::move(request));
}

QueuedRequest FlowQueue::TakeNextRequest() {
  const bool is_overloaded = unranked_requests_.size() + ranked_requests_.size() > kMaxFifoCount;
  bool is_ranked = !ranked_requests_.empty();
  if (is_ranked && !unranked_requests_.empty()) {
    is_ranked = is_overloaded
                    ? ++take_count_ % kRankedInterval == 0
                    : ranked_requests_.begin()->first < unranked_requests_.front().request_id;
  }
  if (is_ranked) {
    const bool is_oldest_next = !is_overloaded || ++ranked_take_count_ % kFifoInterval == 0;
    return TakeRankedRequest(is_oldest_next ? ranked_requests_.begin()->first
                                            : ranks_.begin()->second);
  }
  QueuedRequest request = std::move(unranked_requests_.front());
  unranked_requests_.pop_front();
  return request;
}

std::optional<QueuedRequest> FlowQueue::RemoveRequest(uint64_t request_id) {
  if (ranked_requests_.contains(request_id)) return TakeRankedRequest(request_id);
  const auto position =
      std::ranges::find(unranked_requests_, request_id, &QueuedRequest::request_id);
  if (position == unranked_requests_.end()) return std::nullopt;
  QueuedRequest request = std::move(*position);
  unranked_requests_.erase(position);
  return request;
}

QueuedRequest FlowQueue::TakeRankedRequest(uint64_t request_id) {
  QueuedRequest request = std::move(ranked_requests_.extract(request_id).mapped());
  ranks_.erase({*request.thread_rank, request_id});
  return request;
}

}  // namespace epochfs::fuse
