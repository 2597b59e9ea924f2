#include "fuse/session/request_queue.h"

namespace epochfs::fuse {

void RequestQueue::AddRequest(uint64_t flow_id, Entry entry) {
  Flow& flow = flows_[flow_id];
  flow.id = flow_id;
  flow.entries.AddRequest(std::move(entry));
  ++queued_count_;
  UpdateFlow(flow);
}

std::optional<RequestQueue::Entry> RequestQueue::StartNextRequest(TimePoint now) {
  if (ready_flows_.empty()) return std::nullopt;
  Flow& flow = *ready_flows_.front();
  ready_flows_.pop_front();
  flow.is_ready = false;
  Entry entry = flow.entries.TakeNextRequest();
  --queued_count_;
  flow.running_cost += entry.cost;
  if (entry.cost > 0) {
    running_requests_[entry.request_id] = {.flow = &flow, .cost = entry.cost, .start_time = now};
  } else {
    contended_request_ids_.insert(entry.request_id);
  }
  UpdateFlow(flow);
  return entry;
}

std::optional<RequestQueue::Entry> RequestQueue::RemoveRequest(uint64_t request_id) {
  for (auto& [flow_id, flow] : flows_) {
    std::optional<Entry> entry = flow.entries.RemoveRequest(request_id);
    if (!entry) continue;
    --queued_count_;
    UpdateFlow(flow);
    return entry;
  }
  return std::nullopt;
}

void RequestQueue::FinishRequest(uint64_t request_id) {
  if (const auto request = running_requests_.extract(request_id)) {
    request.mapped().flow->running_cost -= request.mapped().cost;
    UpdateFlow(*request.mapped().flow);
  } else {
    contended_request_ids_.erase(request_id);
  }
}

int RequestQueue::GetBatchSize() const {
  return contended_request_ids_.size() >= kMinLockBacklogCount ? kShortBatchSize : kBatchSize;
}

void RequestQueue::ExpireCosts(TimePoint now) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kCostTimeout / 2;
  for (auto position = running_requests_.begin(); position != running_requests_.end();) {
    const auto [request_id, request] = *position++;
    if (now - request.start_time >= kCostTimeout) FinishRequest(request_id);
  }
}

void RequestQueue::UpdateFlow(Flow& flow) {
  const bool is_ready = !flow.entries.empty() && flow.running_cost < kMaxRunningCost;
  if (is_ready && !flow.is_ready) ready_flows_.push_back(&flow);
  if (!is_ready && flow.is_ready) std::erase(ready_flows_, &flow);
  flow.is_ready = is_ready;
  if (flow.entries.empty() && flow.running_cost == 0) flows_.erase(uint64_t{flow.id});
}

}  // namespace epochfs::fuse
