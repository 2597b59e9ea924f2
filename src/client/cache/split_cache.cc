#include "client/cache/split_cache.h"

namespace epochfs {
namespace {

constexpr size_t kMaxPartitionCount = 16384;

std::pair<int, uint64_t> GetProgress(const DirectorySplits& splits) {
  return {splits.size(), splits.empty() ? 0 : splits.rbegin()->moved_cookie()};
}

}  // namespace

void SplitCache::StoreSplits(InodeId partition, const DirectorySplits& splits) {
  if (splits.empty() || GetProgress(splits) <= GetProgress(GetSplits(partition))) return;
  if (splits_.size() >= kMaxPartitionCount) splits_.clear();
  splits_[partition] = splits;
}

const DirectorySplits& SplitCache::GetSplits(InodeId partition) const {
  // Never destroyed, because the event loop may run during exit.
  static const DirectorySplits& kNoSplits = *new DirectorySplits;
  const auto found = splits_.find(partition);
  return found == splits_.end() ? kNoSplits : found->second;
}

std::vector<pb::DirectorySplit> SplitCache::ListAllSplits(InodeId directory) const {
  const DirectorySplits& own_splits = GetSplits(directory);
  std::vector<pb::DirectorySplit> all_splits(own_splits.begin(), own_splits.end());
  for (size_t index = 0; index < all_splits.size(); ++index) {
    const DirectorySplits& splits = GetSplits(InodeId{all_splits[index].partition()});
    all_splits.insert(all_splits.end(), splits.begin(), splits.end());
  }
  return all_splits;
}

InodeId SplitCache::FindPartition(InodeId directory, std::string_view name) const {
  InodeId partition = directory;
  while (true) {
    const InodeId receiver = FindReceivingPartition(GetSplits(partition), name);
    if (receiver == InodeId{}) return partition;
    partition = receiver;
  }
}

}  // namespace epochfs
