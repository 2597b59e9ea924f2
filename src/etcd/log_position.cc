#include "etcd/log_position.h"

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/units.h"
#include "proto/etcd_wal.pb.h"

namespace epochfs {
namespace {

constexpr uint64_t kRecordSizeMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kFrameAlignment = 8;
constexpr uint64_t kMaxWalRecordSize = 16 * kMiB;

// A frame is a little-endian word with the record's size, the record, and padding.
bool ReadRecord(std::istream& file, pb::EtcdWalRecord& record) {
  uint64_t size = 0;
  file.read(reinterpret_cast<char*>(&size), sizeof(size));
  size &= kRecordSizeMask;
  if (!file || size == 0 || size > kMaxWalRecordSize) return false;
  std::string frame((size + kFrameAlignment - 1) / kFrameAlignment * kFrameAlignment, '\0');
  return file.read(frame.data(), std::ssize(frame)) &&
         record.ParseFromArray(frame.data(), static_cast<int>(size));
}

void ApplyRecord(const pb::EtcdWalRecord& record, EtcdLogSummary& summary) {
  EtcdLogPosition& position = summary.position;
  pb::EtcdWalEntry entry;
  pb::EtcdWalSnapshot snapshot;
  pb::EtcdWalMetadata metadata;
  if (record.type() == pb::EtcdWalRecord::METADATA && metadata.ParseFromString(record.data())) {
    position.cluster_id = metadata.cluster_id();
    summary.member_id = metadata.member_id();
  } else if (record.type() == pb::EtcdWalRecord::ENTRY && entry.ParseFromString(record.data())) {
    // An entry truncates the log at its index.
    position = {entry.term(), entry.index(), position.cluster_id};
  } else if (record.type() == pb::EtcdWalRecord::SNAPSHOT &&
             snapshot.ParseFromString(record.data())) {
    position =
        std::max(position, EtcdLogPosition{snapshot.term(), snapshot.index(), position.cluster_id});
  }
}

}  // namespace

Task<Result<EtcdLogSummary>> ReadEtcdLogSummary(Disk& disk, std::string wal_directory) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await disk.ListDirectory(wal_directory));
  EtcdLogSummary summary;
  for (const std::string& name : names) {
    if (!name.ends_with(".wal")) continue;
    std::ifstream file(std::filesystem::path(wal_directory) / name, std::ios::binary);
    for (pb::EtcdWalRecord record; ReadRecord(file, record);) ApplyRecord(record, summary);
  }
  co_return summary;
}

}  // namespace epochfs
