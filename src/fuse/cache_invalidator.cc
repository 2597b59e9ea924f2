#include "fuse/cache_invalidator.h"

namespace epochfs::fuse {

void CacheInvalidator::StartEntryInvalidation(KernelNode parent, std::string name) {
  if (is_stopped_) return;
  notifications_.Spawn(
      runtime_.RunOnWorker([this, parent, name] { session_.InvalidateEntry(parent, name); }));
}

Task<> CacheInvalidator::Stop() {
  is_stopped_ = true;
  co_await notifications_.Join();
}

}  // namespace epochfs::fuse
