#include "storage/log/entry_format.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>

#include "base/checksum.h"

namespace epochfs {
namespace {

constexpr uint64_t kContainerMagic = 0x3130'544E'4353'4645;  // "EFSCNT01": format version 1.
constexpr size_t kSectorSize = kContainerHeaderSize / 2;

struct StoredContainerHeader {
  uint64_t magic;
  ContainerId id;
  uint64_t nonce;
  ContainerId previous_id;
  ContainerId last_abandoned_id;
  uint32_t log;
  uint32_t checksum;

  uint32_t ComputeChecksum() const {
    return ComputeCrc32c(
        {reinterpret_cast<const char*>(this), offsetof(StoredContainerHeader, checksum)});
  }
};

static_assert(std::endian::native == std::endian::little);
static_assert(std::has_unique_object_representations_v<StoredContainerHeader>);
static_assert(std::has_unique_object_representations_v<EntryFields> && sizeof(EntryFields) == 64);

uint32_t ComputeHeaderChecksum(std::string_view header, uint32_t container_offset) {
  return ComputeCrc32c(header.substr(offsetof(EntryFields, index)),
                       ComputeCrc32c(header.substr(0, sizeof(uint64_t)), container_offset));
}

}  // namespace

std::string EncodeContainerHeader(const ContainerHeader& header) {
  StoredContainerHeader stored{.magic = kContainerMagic,
                               .id = header.id,
                               .nonce = header.nonce,
                               .previous_id = header.previous_id,
                               .last_abandoned_id = header.last_abandoned_id,
                               .log = ToInteger(header.log)};
  stored.checksum = stored.ComputeChecksum();
  std::string data(kContainerHeaderSize, '\0');
  std::memcpy(data.data(), &stored, sizeof(stored));
  std::memcpy(data.data() + kSectorSize, &stored, sizeof(stored));
  return data;
}

std::optional<ContainerHeader> DecodeContainerHeader(std::string_view data) {
  std::optional<ContainerHeader> header;
  for (const size_t offset : {size_t{0}, kSectorSize}) {
    StoredContainerHeader stored{};
    if (data.size() < offset + sizeof(stored)) break;
    std::memcpy(&stored, data.data() + offset, sizeof(stored));
    const bool is_valid = stored.magic == kContainerMagic && stored.log < kLogCount &&
                          stored.checksum == stored.ComputeChecksum();
    if (is_valid && (!header || stored.id > header->id)) {
      header = {stored.id, static_cast<LogKind>(stored.log), stored.nonce, stored.previous_id,
                stored.last_abandoned_id};
    }
  }
  return header;
}

BlockChecksums ComputeBlockChecksums(std::string_view payload) {
  BlockChecksums checksums;
  checksums.reserve(GetChecksumBlockCount(payload.size()));
  uint32_t checksum = 0;
  for (size_t offset = 0; offset < payload.size(); offset += kChecksumBlockSize) {
    checksum = ComputeCrc32c(payload.substr(offset, kChecksumBlockSize), checksum);
    checksums.push_back(checksum);
  }
  return checksums;
}

bool VerifyBlocks(std::span<const uint32_t> checksums, size_t first_block,
                  std::string_view blocks) {
  const size_t last_block = first_block + GetChecksumBlockCount(blocks.size()) - 1;
  return ComputeCrc32c(blocks, first_block == 0 ? 0 : checksums[first_block - 1]) ==
         checksums[last_block];
}

std::string_view EncodeEntryHeader(const EntryHeader& header, uint32_t container_offset,
                                   std::span<char, kMaxEntryHeaderSize> buffer) {
  EntryFields fields = header.fields;
  fields.metadata_size = header.metadata.size();
  std::memcpy(buffer.data(), &fields, sizeof(fields));
  char* const checksums = std::ranges::copy(header.metadata, buffer.data() + sizeof(fields)).out;
  std::memcpy(checksums, header.checksums.data(), header.checksums.size() * sizeof(uint32_t));
  const std::string_view encoded(buffer.data(), header.size());
  const uint32_t checksum = ComputeHeaderChecksum(encoded, container_offset);
  std::memcpy(buffer.data() + offsetof(EntryFields, header_checksum), &checksum, sizeof(checksum));
  return encoded;
}

std::optional<EntryHeader> DecodeEntryHeader(std::string_view data, uint32_t container_offset) {
  EntryFields fields;
  if (data.size() < sizeof(fields)) return std::nullopt;
  std::memcpy(&fields, data.data(), sizeof(fields));
  const size_t size = GetEntryHeaderSize(fields.metadata_size, fields.payload_size);
  if (size > std::min(data.size(), kMaxEntryHeaderSize) ||
      fields.header_checksum != ComputeHeaderChecksum(data.substr(0, size), container_offset)) {
    return std::nullopt;
  }
  EntryHeader header{fields, data.substr(sizeof(fields), fields.metadata_size),
                     BlockChecksums(GetChecksumBlockCount(fields.payload_size))};
  std::memcpy(header.checksums.data(), data.data() + sizeof(fields) + fields.metadata_size,
              header.checksums.size() * sizeof(uint32_t));
  return header;
}

}  // namespace epochfs
