#include "storage/disk_identity.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/disk.h"
#include "storage/bad_sectors.h"

namespace epochfs {
namespace {

// Covers the identity file, the containers and the index.
constexpr FormatVersions kDiskFormats{.at_level_1 = 1};

uint32_t ComputeChecksum(pb::DiskIdentity identity) {
  identity.clear_checksum();
  return ComputeCrc32c(identity.SerializeAsString());
}

}  // namespace

Task<Status> DiskIdentity::Load(const std::string& node_name) {
  content_.set_format_version(kDiskFormats.GetVersion(feature_level_));
  content_.set_node_name(node_name);
  const auto file = co_await runtime_.disk().OpenFile(path_, {});
  if (HasErrorCode(file, ErrorCode::kNotFound)) co_return {};
  if (!file) co_return std::unexpected(file.error());
  CO_ASSIGN_OR_RETURN(const std::optional<Bytes> block,
                      co_await ReadBlockUnlessBad(runtime_, data_directory_, **file, /*offset=*/0));
  pb::DiskIdentity stored;
  if (!block || block->view().empty() || !stored.ParseFromString(std::string(block->view())) ||
      stored.checksum() != ComputeChecksum(stored)) {
    LOG(kError, "{} is damaged or unreadable, so the disk check fails", path_);
    co_return {};
  }
  if (!kDiskFormats.IsKnown(stored.format_version()) || stored.node_name() != node_name) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{} has node_name={} format_version={}, expected {} and 1 to {}", path_,
                        stored.node_name(), stored.format_version(), node_name,
                        kDiskFormats.GetHighestVersion());
  }
  content_ = std::move(stored);
  feature_level_ = kDiskFormats.GetLevel(content_.format_version());
  co_return {};
}

Task<Status> DiskIdentity::RecordBoot(uint64_t disk_id, bool is_intact, const pb::NodeInfo* node) {
  content_.set_disk_id(is_intact ? disk_id : 0);
  content_.set_boot_count(std::max(boot_count(), node == nullptr ? 0 : node->boot_count()) + 1);
  return WriteFile();
}

Task<Status> DiskIdentity::RecordStart(uint64_t disk_id, uint64_t start_id,
                                       NodeStarts earlier_starts, Epoch epoch) {
  content_.mutable_start()->set_boot_count(boot_count());
  content_.mutable_start()->set_start_id(start_id);
  *content_.mutable_starts() = std::move(earlier_starts);
  *content_.add_starts() = start();
  content_.set_disk_id(disk_id);
  return RecordEpoch(epoch);
}

Task<Status> DiskIdentity::RecordEpoch(Epoch epoch) {
  content_.set_epoch(ToInteger(epoch));
  return WriteFile();
}

Task<Status> DiskIdentity::AdvanceProgressMark() {
  content_.set_progress_mark(progress_mark() + 1);
  return WriteFile();
}

Task<Status> DiskIdentity::RecordFeatureLevel(FeatureLevel level) {
  if (level == feature_level_) co_return {};
  content_.set_format_version(kDiskFormats.GetVersion(level));
  CO_RETURN_IF_ERROR(co_await WriteFile());
  feature_level_ = level;
  co_return {};
}

Task<Status> DiskIdentity::WriteFile() {
  content_.set_checksum(ComputeChecksum(content_));
  return runtime_.disk().ReplaceFile(path_, content_.SerializeAsString());
}

}  // namespace epochfs
