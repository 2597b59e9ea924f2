// The disk format of a container: two copies of a ContainerHeader, then entries. Each group commit
// starts at a block boundary and is padded with zeros to the next one. Integers are little-endian.
//
//   entry  = header, payload
//   header = EntryFields, metadata, one CRC32C for each checksum block of the payload
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/units.h"
#include "stream/storage_methods.h"

namespace epochfs {

// A log sequence number: it orders the entries of all logs of one node.
using Lsn = uint64_t;

// One use of a container file: the LSN at which that use began. Recycling a file gives it a new id.
enum class ContainerId : uint64_t {};

struct ContainerRange {
  ContainerId container_id{};
  uint32_t offset = 0;
  uint32_t length = 0;

  uint32_t end_offset() const { return offset + length; }
};

// Each log has its own containers and commit queue, so that records of similar lifetime share
// containers and bulk data does not delay small commits.
enum class LogKind : uint8_t { kJournal, kData, kBackground, kDeletion, kBulkData };
inline constexpr size_t kLogCount = 5;

// Small files and metadata wait for these logs, so the others yield the disk to them.
constexpr bool IsLatencyCritical(LogKind log) {
  return log == LogKind::kJournal || log == LogKind::kData;
}
constexpr bool HoldsFileData(LogKind log) {
  return log == LogKind::kData || log == LogKind::kBulkData;
}

struct ContainerHeader {
  ContainerId id{};
  LogKind log{};
  // Random. Every entry repeats it, which tells it from the entries of the file's earlier uses.
  uint64_t nonce = 0;
  ContainerId previous_id{};  // In the same log; 0 for the first container after a restart.
  // A write failed in this earlier container of the log, so containers through it may have no seal.
  ContainerId last_abandoned_id{};
};

// One sector for each copy, so that a torn write leaves each copy either old or new.
inline constexpr size_t kContainerHeaderSize = 1024;

std::string EncodeContainerHeader(const ContainerHeader& header);
// Returns the newer of the valid copies at the start of `data`.
std::optional<ContainerHeader> DecodeContainerHeader(std::string_view data);

enum class EntryType : uint16_t {  // NOLINT(performance-enum-size): the disk format's width.
  kRecord = 1,                     // A record of a segment, or a newer copy of one.
  kDeletion = 2,                   // Deletes the records of a segment that have a lower LSN.
  kRelease = 3,     // The container `object_id` has no live record and may be overwritten.
  kMarker = 4,      // Starts a commit, only to prove that the previous commit was synced.
  kSeal = 5,        // The last entry of a container.
  kCommitCopy = 6,  // Only in the file of CommitCopies.
};

struct EntryFields {
  uint64_t nonce = 0;
  uint32_t header_checksum = 0;  // Of the rest of the header, seeded with the entry's offset.
  uint32_t index = 0;            // Consecutive within the container, from 0.
  // The entries before this index were synced before this entry was written.
  uint32_t synced_entry_count = 0;
  EntryType type{};
  uint16_t metadata_size = 0;
  Lsn lsn = 0;
  uint64_t object_id = 0;  // A segment id or a container id.
  uint64_t segment_offset = 0;
  uint64_t group_version = 0;
  GroupId group_id{};
  uint32_t payload_size = 0;
};

inline constexpr size_t kChecksumBlockSize = 16 * kKiB;
inline constexpr size_t kMaxMetadataSize = 512;

// Element i is the CRC32C of the payload through the end of block i. So the last element is the
// writer's checksum, and any run of blocks can be verified without the others.
using BlockChecksums = absl::InlinedVector<uint32_t, 8>;

constexpr size_t GetChecksumBlockCount(size_t payload_size) {
  return (payload_size + kChecksumBlockSize - 1) / kChecksumBlockSize;
}
constexpr size_t GetEntryHeaderSize(size_t metadata_size, size_t payload_size) {
  return sizeof(EntryFields) + metadata_size +
         (GetChecksumBlockCount(payload_size) * sizeof(uint32_t));
}
inline constexpr size_t kMaxEntryHeaderSize = GetEntryHeaderSize(kMaxMetadataSize, kMaxRecordSize);

BlockChecksums ComputeBlockChecksums(std::string_view payload);
// `blocks` is a non-empty run of whole checksum blocks that starts with block `first_block`.
bool VerifyBlocks(std::span<const uint32_t> checksums, size_t first_block, std::string_view blocks);

struct EntryHeader {
  EntryFields fields;
  std::string_view metadata;
  BlockChecksums checksums;

  size_t size() const { return GetEntryHeaderSize(metadata.size(), fields.payload_size); }
};

// Fills in metadata_size and header_checksum, and returns the encoded header, a view of `buffer`.
std::string_view EncodeEntryHeader(const EntryHeader& header, uint32_t container_offset,
                                   std::span<char, kMaxEntryHeaderSize> buffer);
// Returns nullopt unless `data` starts with a header that was written at `container_offset`.
std::optional<EntryHeader> DecodeEntryHeader(std::string_view data, uint32_t container_offset);

}  // namespace epochfs
