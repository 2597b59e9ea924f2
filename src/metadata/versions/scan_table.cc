#include "metadata/versions/scan_table.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr Duration kSlowScanDuration = 1s;  // Well below the timeout of a client's request.
constexpr size_t kMaxSlowScanCount = 16;    // Each has at most a page of rows.

}  // namespace

std::shared_ptr<ScanTable::Scan> ScanTable::AcquireScan(const Key& key, TimePoint now) {
  const auto entry = scans_.try_emplace(key).first;
  if (std::shared_ptr<Scan> scan = entry->second.lock()) return scan;
  const auto remove_scan = [this, entry](Scan* scan) {
    scans_.erase(entry);
    delete scan;
  };
  std::shared_ptr<Scan> scan(new Scan{.next_key = std::get<std::string>(key), .start_time = now},
                             remove_scan);
  entry->second = scan;
  return scan;
}

void ScanTable::RetainIfSlow(const std::shared_ptr<Scan>& scan, TimePoint now) {
  if (now < scan->start_time + kSlowScanDuration || std::ranges::count(slow_scans_, scan) > 0)
    return;
  if (slow_scans_.size() == kMaxSlowScanCount) slow_scans_.pop_front();
  slow_scans_.push_back(scan);
}

}  // namespace epochfs
