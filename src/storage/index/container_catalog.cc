#include "storage/index/container_catalog.h"

#include <algorithm>
#include <ranges>

#include "proto/storage_disk.pb.h"
#include "storage/index/index_keys.h"

namespace epochfs {
namespace {

std::string EncodeCatalogKey(ContainerId id) {
  return EncodeRowKey(RowKind::kContainerFile, ToInteger(id));
}

std::string EncodeCatalogRow(const Container& container) {
  pb::StoredContainerFile row;
  row.set_file_number(container.file_number);
  row.set_size(container.allocated_size);
  row.set_container_id(ToInteger(container.header.id));
  row.set_log(ToInteger(container.header.log));
  row.set_nonce(container.header.nonce);
  row.set_previous_id(ToInteger(container.header.previous_id));
  row.set_last_abandoned_id(ToInteger(container.header.last_abandoned_id));
  return row.SerializeAsString();
}

}  // namespace

Task<Status> ContainerCatalog::Load(KeyValueStore& store, bool is_valid) {
  CO_ASSIGN_OR_RETURN(const auto rows,
                      co_await ReadRows<pb::StoredContainerFile>(store, RowKind::kContainerFile));
  for (const pb::StoredContainerFile& row : rows) {
    const ContainerId id{row.container_id()};
    if (!is_valid || row.log() >= kLogCount) {
      updates_.push_back({.key = EncodeCatalogKey(id)});
      continue;
    }
    stored_ids_.insert(id);
    loaded_files_[row.file_number()] = {
        .header = {id, static_cast<LogKind>(row.log()), row.nonce(), ContainerId{row.previous_id()},
                   ContainerId{row.last_abandoned_id()}},
        .size = row.size()};
  }
  co_return {};
}

void ContainerCatalog::UpdateRows(ContainerSet& containers, const UsageTable& usage) {
  absl::erase_if(stored_ids_, [&](ContainerId id) {
    if (containers.containers().contains(id)) return false;
    updates_.push_back({.key = EncodeCatalogKey(id)});
    return true;
  });
  for (const auto& [id, container] :
       containers.containers() | std::views::reverse | std::views::drop(kUncatalogedCount)) {
    if (container.is_cataloged || !container.is_complete() || usage.GetLiveBytes(id) == 0) continue;
    containers.MarkCataloged(id);
    stored_ids_.insert(id);
    updates_.push_back({EncodeCatalogKey(id), EncodeCatalogRow(container)});
  }
}

void ContainerCatalog::TakeUpdates(std::vector<KeyUpdate>& batch) {
  std::ranges::move(std::exchange(updates_, {}), std::back_inserter(batch));
}

}  // namespace epochfs
