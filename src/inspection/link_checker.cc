#include "inspection/link_checker.h"

#include <sys/stat.h>

#include <algorithm>

#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kConcurrency = 32;

// Reports the entry at `cookie` if it still refers to `inode_id`, which does not exist.
Task<Status> ReportDanglingEntry(InodeSource& source, InodeId directory, uint64_t cookie,
                                 InodeId inode_id, FsckReport& report) {
  const auto page = co_await source.DumpInode(directory, cookie - 1);
  if (HasErrorCode(page, ErrorCode::kStale)) co_return {};
  CO_RETURN_IF_ERROR(page);
  const auto entry =
      std::ranges::find(page->entries(), ToInteger(inode_id), &pb::DirectoryEntry::inode);
  if (entry != page->entries().end()) {
    report.AddProblem("name={:?} in directory={} refers to the missing inode={}", entry->name(),
                      directory, inode_id);
    report.mislinked_inodes.insert(inode_id);
  }
  co_return {};
}

Task<Status> ReportCycle(InodeSource& source, const std::vector<InodeId>& cycle,
                         int64_t scan_start_ns, FsckReport& report) {
  for (const InodeId directory : cycle) {
    const auto dump = co_await source.DumpInode(directory, 0);
    if (HasErrorCode(dump, ErrorCode::kStale)) co_return {};
    CO_RETURN_IF_ERROR(dump);
    if (dump->attributes().ctime_ns() >= scan_start_ns) co_return {};
  }
  report.AddProblem("directory={} is its own ancestor", cycle.front());
  report.mislinked_inodes.insert(cycle.begin(), cycle.end());
  co_return {};
}

}  // namespace

void LinkChecker::AddInode(const pb::Attributes& attributes) {
  const InodeId inode_id{attributes.inode()};
  const Links links = GetLinks(attributes);
  if (links.parent != InodeId{}) parents_[inode_id] = links.parent;
  mismatches_[inode_id].of_inode = links;
  EraseIfMatched(inode_id);
}

void LinkChecker::AddEntry(InodeId directory, const pb::DirectoryEntry& entry) {
  Mismatch& mismatch = mismatches_[InodeId{entry.inode()}];
  Links& links = mismatch.of_entries;
  const bool do_types_differ = links.name_count > 0 && links.file_type != entry.file_type();
  links.file_type = do_types_differ ? S_IFMT : entry.file_type();
  ++links.name_count;
  if (S_ISDIR(entry.file_type())) links.parent = directory;
  mismatch.last_entry_directory = directory;
  mismatch.last_entry_cookie = entry.cookie();
  EraseIfMatched(InodeId{entry.inode()});
}

Task<Status> LinkChecker::ReportMismatches(InodeSource& source, int64_t scan_start_ns,
                                           FsckReport& report) {
  const auto report_mismatch = [&](const auto& element) -> Task<Status> {
    const auto& [inode_id, mismatch] = element;
    const auto dump = co_await source.DumpInode(inode_id, 0);
    if (HasErrorCode(dump, ErrorCode::kStale)) {
      if (mismatch.of_entries.name_count == 0) co_return {};
      co_return co_await ReportDanglingEntry(source, mismatch.last_entry_directory,
                                             mismatch.last_entry_cookie, inode_id, report);
    }
    CO_RETURN_IF_ERROR(dump);
    if (dump->attributes().ctime_ns() >= scan_start_ns) {
      ++report.changed_inode_count;
      co_return {};
    }
    report.mislinked_inodes.insert(inode_id);
    if (mismatch.of_inode) {
      report.AddProblem("inode={} has {}, but its entries have {}", inode_id,
                        mismatch.of_inode->ToString(), mismatch.of_entries.ToString());
    } else {
      report.AddProblem(
          "inode={} has more names than its link_count={} states, one in directory={}", inode_id,
          dump->attributes().link_count(), mismatch.last_entry_directory);
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(mismatches_, kConcurrency, report_mismatch));
  for (const std::vector<InodeId>& cycle : TakeCycles()) {
    CO_RETURN_IF_ERROR(co_await ReportCycle(source, cycle, scan_start_ns, report));
  }
  co_return {};
}

std::string LinkChecker::Links::ToString() const {
  return fmt::format("name_count={} file_type={:o} parent={}", name_count, file_type, parent);
}

LinkChecker::Links LinkChecker::GetLinks(const pb::Attributes& attributes) {
  if (InodeId{attributes.inode()} == kRootInodeId) return {};
  if (S_ISDIR(attributes.mode())) return {1, S_IFDIR, InodeId{attributes.parent()}};
  if (attributes.link_count() == 0) return {};  // Unlinked while it was open.
  return {.name_count = attributes.link_count(), .file_type = attributes.mode() & S_IFMT};
}

void LinkChecker::EraseIfMatched(InodeId inode_id) {
  const auto found = mismatches_.find(inode_id);
  if (found->second.of_inode == found->second.of_entries) mismatches_.erase(found);
}

std::vector<std::vector<InodeId>> LinkChecker::TakeCycles() {
  std::vector<std::vector<InodeId>> cycles;
  while (!parents_.empty()) {
    std::vector<InodeId> chain;
    InodeId current = parents_.begin()->first;
    while (const auto node = parents_.extract(current)) {
      chain.push_back(std::exchange(current, node.mapped()));
    }
    if (const auto start = std::ranges::find(chain, current); start != chain.end()) {
      cycles.emplace_back(start, chain.end());
    }
  }
  return cycles;
}

}  // namespace epochfs
