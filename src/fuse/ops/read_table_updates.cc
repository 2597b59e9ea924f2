#include "fuse/ops/read_table_updates.h"

#include "fuse/ops/mount_state.h"

namespace epochfs::fuse {
namespace {

// Bounds the delay of a busy handle's bytes in the metrics and the load report.
constexpr Duration kUsageReportInterval = 1s;

}  // namespace

void PublishReads(MountState& mount, KernelNode node, const ReadTable::Read& read,
                  uint64_t result_size) {
  ReadTable& table = mount.reply_table.read_table();
  // An earlier reply may have enabled the handle since the start of this read.
  if (mount.split_reads.HasSnapshot(read.handle)) return RecallReads(mount, read.handle);
  const Transfer transfer{read.handle, static_cast<int>(read.open_flags), /*is_write=*/false,
                          read.offset};
  // Most files are read in one call, or in one and another that finds the end.
  if (result_size < read.size || !table.RecordRead(read.handle, node.inode()) ||
      mount.io_uring_tracker.NeedsInspection(transfer) ||
      mount.page_cache.MayHaveAnyWritableMapping()) {
    return;
  }
  const std::optional<ExportedAttributes> exported = mount.client.ExportOpenFile(read.handle);
  if (!exported) return;
  const ReadTable::FileState state{.inode = node.inode(),
                                   .version = GetContentVersion(exported->attributes),
                                   .size = exported->attributes.size(),
                                   .expiry = exported->lease.expiry};
  if (!mount.kernel_sizes.HasReportedSize(node, state.size) ||
      mount.page_cache.MayHaveOlderPages(node.inode(), state.version)) {
    return;
  }
  table.Publish(read, state, mount.runtime.GetDeadline(kUsageReportInterval), [&] {
    return mount.client.ExportCachedRanges(read.handle, read.offset, read.size);
  });
}

void RecallReads(MountState& mount, FileHandle handle) {
  const ReadTable::Usage usage = mount.reply_table.read_table().DisableHandle(handle);
  if (usage.byte_count > 0)
    mount.client.RecordExportedReads(handle, usage.byte_count, usage.end_offset);
}

}  // namespace epochfs::fuse
