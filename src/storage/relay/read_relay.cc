#include "storage/relay/read_relay.h"

#include "base/metrics.h"

namespace epochfs {
namespace {

constexpr Duration kFetchTimeout = 3s;
constexpr Duration kRangeLifetime = 2 * kFetchTimeout;
// Bounds the number of ranges, whatever their lengths.
constexpr uint64_t kRangeOverheadBytes = 4 * kKiB;

const Counter kRelayedBytes("epochfs_storage_relayed_bytes_total",
                            "Bytes of other groups' hot segments that were returned to readers.");

}  // namespace

Task<Result<Bytes>> ReadRelay::ReadRange(const pb::ReadSegmentRequest& request) {
  const auto refuse = [&](std::string_view cause) {
    return MakeError(ErrorCode::kUntrusted, "cannot relay segment_id={}: {}", request.segment_id(),
                     cause);
  };
  if (request.history_id() != storage_.map().history_id())
    co_return refuse("the reader's map is of another history");
  const ReadKey key = MakeReadKey(request);
  std::shared_ptr<Range> range;
  if (const auto entry = ranges_.find(key); entry != ranges_.end()) {
    range = entry->second;
  } else {
    const uint64_t weight_bytes = request.length() + kRangeOverheadBytes;
    while (size_bytes_ + weight_bytes > capacity_bytes_) {
      if (ranges_by_age_.empty() || !ranges_by_age_.front()->fetched.is_set())
        co_return refuse("the buffer is full");
      RemoveOldestRange();
    }
    range =
        std::make_shared<Range>(key, weight_bytes, storage_.runtime().GetDeadline(kRangeLifetime));
    size_bytes_ += weight_bytes;
    ranges_.emplace(key, ranges_by_age_.emplace_back(range));
    if (expiration_.empty()) expiration_.Spawn(RemoveExpiredRanges());
    pb::Extent extent;
    extent.set_segment_id(request.segment_id());
    extent.set_group_id(request.group_id());
    extent.set_segment_offset(request.segment_offset());
    extent.set_length(request.length());
    fetches_.Spawn(FetchRange(range, std::move(extent)));
  }
  co_await range->fetched.Wait();
  if (!range->data) co_return refuse("no replica returned the range");
  kRelayedBytes.Increment(static_cast<double>(request.length()));
  co_return *range->data;
}

Task<> ReadRelay::FetchRange(std::shared_ptr<Range> range, pb::Extent extent) {
  const std::optional<Result<Bytes>> data =
      co_await storage_.runtime().RunWithTimeout(storage_.ReadExtent(extent), kFetchTimeout);
  if (data && *data && std::get<0>(range->key) == storage_.map().history_id()) range->data = **data;
  range->fetched.Set();
}

Task<> ReadRelay::RemoveExpiredRanges() {
  Runtime& runtime = storage_.runtime();
  while (!ranges_by_age_.empty()) {
    const Duration remaining_time = ranges_by_age_.front()->expiry_time - runtime.GetTime();
    if (remaining_time > 0s) {
      co_await runtime.Sleep(remaining_time);
    } else {
      RemoveOldestRange();
    }
  }
}

void ReadRelay::RemoveOldestRange() {
  size_bytes_ -= ranges_by_age_.front()->weight_bytes;
  ranges_.erase(ranges_by_age_.front()->key);
  ranges_by_age_.pop_front();
}

}  // namespace epochfs
