#include "fuse/page_writes.h"

#include <absl/cleanup/cleanup.h>

#include <boost/icl/interval_set.hpp>

namespace epochfs::fuse {

Task<Status> PageWrites::RunDirectWrite(InodeId inode, uint64_t length,
                                        Task<Result<uint64_t>> write) {
  const auto state = std::make_shared<Write>();
  state->is_direct = true;
  const absl::Cleanup end_write = [&] { EndWrite(inode, state); };
  co_await BeginWrite(inode, state);
  CO_ASSIGN_OR_RETURN(state->offset, co_await write);
  state->length = length;
  state->applied.Set();
  co_await cache_invalidator_.DropPages(inode, state->offset, length);
  co_return {};
}

Task<Status> PageWrites::WriteBack(FileHandle file, InodeId inode, uint64_t offset, Bytes data) {
  using Interval = boost::icl::right_open_interval<uint64_t>;
  const auto state = std::make_shared<Write>();
  const absl::Cleanup end_write = [&] { EndWrite(inode, state); };
  const Writes direct_writes = co_await BeginWrite(inode, state);
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, co_await client_.GetAttributes(inode));
  boost::icl::interval_set<uint64_t, std::less, Interval> ranges;
  ranges += Interval(offset, std::clamp(attributes.size(), offset, offset + data.size()));
  for (const auto& write : direct_writes) {
    ranges -= Interval(write->offset, write->offset + write->length);
  }
  for (const Interval& range : ranges) {
    CO_RETURN_IF_ERROR(co_await client_.Write(
        file, range.lower(), data.Slice(range.lower() - offset, range.upper() - range.lower())));
  }
  co_return {};
}

Task<PageWrites::Writes> PageWrites::BeginWrite(InodeId inode, std::shared_ptr<Write> write) {
  Writes& writes = writes_by_inode_[inode];
  Writes earlier_writes;
  std::ranges::copy_if(writes, std::back_inserter(earlier_writes),
                       [&](const auto& other) { return other->is_direct != write->is_direct; });
  writes.push_back(write);
  for (const auto& earlier_write : earlier_writes) co_await earlier_write->applied.Wait();
  co_return earlier_writes;
}

void PageWrites::EndWrite(InodeId inode, const std::shared_ptr<Write>& write) {
  write->applied.Set();
  Writes& writes = writes_by_inode_.at(inode);
  std::erase(writes, write);
  if (writes.empty()) writes_by_inode_.erase(inode);
}

}  // namespace epochfs::fuse
