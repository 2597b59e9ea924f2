#include "storage/store/container_checker.h"

namespace epochfs {

Task<Status> ContainerChecker::RunOnce(DiskFile& probe_file) {
  co_await runtime_.Sleep(kInterval);
  const auto& containers = containers_.containers();
  if (containers.empty()) {
    std::ignore = co_await probe_file.Sync();  // Only its duration matters.
    co_return {};
  }
  const auto next = containers.upper_bound(last_id_);
  const Container container = (next == containers.end() ? containers.begin() : next)->second;
  last_id_ = container.header.id;
  const bool is_header_synced = container.is_cataloged || usage_.GetLiveBytes(last_id_) > 0;
  CO_RETURN_IF_ERROR(containers_.CheckOpenFile(container));
  const auto file = co_await containers_.OpenForCheck(container);
  if (!file) co_return {};  // A read of its records reports a missing file.
  const Result<Bytes> block = co_await (*file)->Read(0, kDiskBlockSize);
  const Result<uint64_t> size = co_await (*file)->GetSize();
  // The file of a released container may have been recycled meanwhile.
  if (!is_header_synced || !containers.contains(last_id_)) co_return {};
  if (!block || size.value_or(0) < container.allocated_size) {
    ReportDamage(last_id_, "is unreadable or truncated");
  }
  const std::string header = EncodeContainerHeader(container.header);
  if (!block || block->size() < kDiskBlockSize || block->view().starts_with(header)) co_return {};
  ReportDamage(last_id_, "has a damaged header");
  containers_.MarkCataloged(last_id_);  // The write must not reach the file's next use.
  if (!container.is_complete())
    CO_RETURN_IF_ERROR(co_await writer_.SealContainer(container.header));
  const MutableBytes repaired_block(kDiskBlockSize, kDiskBlockSize);
  block->view().copy(repaired_block.data(), kDiskBlockSize);
  header.copy(repaired_block.data(), header.size());
  co_return co_await (*file)->WriteAndSync(0, BytesList(1, repaired_block.Share()));
}

void ContainerChecker::ReportDamage(ContainerId id, std::string_view finding) {
  if (!reported_ids_.insert(id).second) return;
  LOG(kError, "container_id={} {}", id, finding);
  damage_.RequestScrub();
}

}  // namespace epochfs
