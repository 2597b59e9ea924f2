#include "tree/copy_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <span>
#include <tuple>

#include "base/units.h"

namespace epochfs::tree {
namespace {

constexpr time_t kMaxTimeGranularitySeconds = 2;
constexpr time_t kMaxDirtyPageAgeSeconds = 3600;  // Linux writes them back after 30 s by default.
constexpr uint64_t kCostPerFile = 64 * kKiB;
// Records of a lower total cost are never written, so a small copy leaves no file.
constexpr uint64_t kMinBatchCost = 64 * kMiB;

std::string GetLogPath(const std::string& destination_path) {
  std::error_code error;
  const std::string key = std::filesystem::weakly_canonical(
                              std::filesystem::absolute(destination_path, error) / "", error) /
                          "";
  const char* directory = secure_getenv("TMPDIR");
  return fmt::format("{}/epochfs-copy-tree-{}-{:016x}",
                     directory == nullptr ? "/var/tmp" : directory, geteuid(),
                     XXH3_64bits(key.data(), key.size()));
}

// Omits the device number, which changes with each mount.
uint64_t HashVersion(const struct stat& file, uint64_t seed) {
  const auto fields =
      std::to_array<int64_t>({static_cast<int64_t>(file.st_ino), file.st_size, file.st_mtim.tv_sec,
                              file.st_mtim.tv_nsec, file.st_ctim.tv_sec, file.st_ctim.tv_nsec});
  return XXH3_64bits_withSeed(fields.data(), sizeof(fields), seed);
}

uint64_t MakeRecord(const struct stat& source, const struct stat& copy) {
  return HashVersion(copy, HashVersion(source, /*seed=*/0));
}

}  // namespace

CopyLog::CopyLog(const std::string& destination_path) : path_(GetLogPath(destination_path)) {
  const FileDescriptor file = OpenFile(O_RDONLY);
  std::vector<uint64_t> batch(kMiB / sizeof(uint64_t));
  for (ssize_t size = 0; (size = read(file.get(), batch.data(), kMiB)) > 0;) {
    const std::span records = std::span(batch).first(size / sizeof(uint64_t));
    earlier_records_.insert(earlier_records_.end(), records.begin(), records.end());
  }
  std::ranges::sort(earlier_records_);
}

bool CopyLog::HasRecord(const struct stat& source, const struct stat& copy) const {
  return std::ranges::binary_search(earlier_records_, MakeRecord(source, copy));
}

bool CopyLog::PrepareRecord(const HostFile& source) {
  const time_t age = time(nullptr) - source.status.st_ctim.tv_sec;
  if (source.status.st_size == 0 || age <= kMaxTimeGranularitySeconds) return false;
  if (age > kMaxDirtyPageAgeSeconds) return true;
  // A store to a mapped page sets the ctime only if the page is clean.
  const FileDescriptor file(open(source.GetStablePath().c_str(), O_RDONLY | O_CLOEXEC));
  return sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) ==
         0;
}

void CopyLog::AddRecord(const struct stat& source, const struct stat& copy) {
  if (HasRecord(source, copy)) return;
  const std::scoped_lock lock(mutex_);
  pending_records_.push_back(MakeRecord(source, copy));
  pending_cost_ += kCostPerFile + source.st_size;
  if (pending_cost_ < kMinBatchCost) return;
  if (file_.get() < 0) file_ = OpenFile(O_WRONLY | O_CREAT | O_APPEND);
  std::ignore =
      write(file_.get(), pending_records_.data(), std::span(pending_records_).size_bytes());
  pending_records_.clear();
  pending_cost_ = 0;
}

// The directory is shared, so another user may have created the name.
FileDescriptor CopyLog::OpenFile(int flags) const {
  FileDescriptor file(
      open(path_.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status = {};
  const bool is_private = fstat(file.get(), &status) == 0 && status.st_uid == geteuid() &&
                          status.st_mode == (S_IFREG | S_IRUSR | S_IWUSR) && status.st_nlink == 1;
  return is_private ? std::move(file) : FileDescriptor();
}

}  // namespace epochfs::tree
