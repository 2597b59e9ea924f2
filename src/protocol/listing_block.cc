#include "protocol/listing_block.h"

#include <dirent.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <optional>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "protocol/directory_cookie.h"

namespace epochfs {
namespace {

constexpr int kCompressionLevel = 1;  // Compression runs on the shard's event loop.
constexpr size_t kMaxSnapshotSize = 16 * kMiB;

struct EntryFields {
  boost::endian::little_uint64_t inode;
  uint8_t dirent_type;
  uint8_t name_length;
};
using FieldBytes = std::array<char, ListingBlockBuilder::kColumnCount>;

FieldBytes EncodeFields(const EntryView& entry) {
  return std::bit_cast<FieldBytes>(
      EntryFields{.inode = ToInteger(entry.inode_id),
                  .dirent_type = static_cast<uint8_t>(IFTODT(entry.file_type)),
                  .name_length = static_cast<uint8_t>(entry.name.size())});
}

// Removes the entry's name from the front of `input`. Returns nullopt if `input` is too short.
std::optional<EntryView> ConsumeEntry(const FieldBytes& bytes, std::string_view& input) {
  const auto fields = std::bit_cast<EntryFields>(bytes);
  if (fields.name_length > input.size()) return std::nullopt;
  const std::string_view name = input.substr(0, fields.name_length);
  input.remove_prefix(name.size());
  return EntryView{.name = name,
                   .inode_id = InodeId{fields.inode.value()},
                   .file_type = static_cast<uint32_t>(DTTOIF(fields.dirent_type)),
                   .cookie = ComputeCookie(name)};
}

auto GetSortKey(const EntryView& entry) { return std::tie(entry.cookie, entry.name); }

// Returns the last change of each name, in descending order.
Result<std::vector<EntryView>> DecodeChanges(std::string_view input) {
  std::vector<EntryView> changes;
  while (!input.empty()) {
    FieldBytes bytes{};
    const size_t size = input.copy(bytes.data(), bytes.size());
    input.remove_prefix(size);
    const std::optional<EntryView> change = ConsumeEntry(bytes, input);
    if (size < bytes.size() || !change) {
      return MakeError(ErrorCode::kCorrupt, "listing change {} is truncated", changes.size());
    }
    changes.push_back(*change);
  }
  // A later change has its name at a higher address of `input`.
  std::ranges::sort(changes, std::greater(), [](const EntryView& change) {
    return std::tuple(GetSortKey(change), change.name.data());
  });
  changes.erase(std::ranges::unique(changes, {}, GetSortKey).begin(), changes.end());
  return changes;
}

Result<Bytes> DecompressSnapshot(const pb::ListingBlock& block) {
  const MutableBytes buffer(std::min<size_t>(block.uncompressed_size(), kMaxSnapshotSize));
  const size_t size = ZSTD_decompress(buffer.data(), buffer.size(), block.snapshot().data(),
                                      block.snapshot().size());
  if (size != block.uncompressed_size() ||
      size < block.entry_count() * ListingBlockBuilder::kColumnCount) {
    return MakeError(ErrorCode::kCorrupt,
                     "a listing block does not decompress to uncompressed_size={} entry_count={}",
                     block.uncompressed_size(), block.entry_count());
  }
  return buffer.Share();
}

}  // namespace

void ListingBlockBuilder::AddEntry(const EntryView& entry) {
  const FieldBytes bytes = EncodeFields(entry);
  for (size_t index = 0; index < kColumnCount; ++index) columns_[index].push_back(bytes[index]);
  names_ += entry.name;
}

pb::ListingBlock ListingBlockBuilder::Build() const {
  std::string fields;
  for (const std::string& column : columns_) fields += column;
  pb::ListingBlock block;
  block.set_entry_count(entry_count());
  block.set_uncompressed_size(fields.size() + names_.size());
  // Two frames give the fields and the names separate entropy tables.
  for (const std::string_view input : {std::string_view(fields), std::string_view(names_)}) {
    const MutableBytes buffer(ZSTD_compressBound(input.size()));
    const size_t size =
        ZSTD_compress(buffer.data(), buffer.size(), input.data(), input.size(), kCompressionLevel);
    CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
    block.mutable_snapshot()->append(buffer.data(), size);
  }
  return block;
}

void AppendListingChange(const EntryView& entry, pb::ListingBlock& block) {
  const FieldBytes bytes = EncodeFields(entry);
  block.mutable_changes()->append(bytes.data(), bytes.size()).append(entry.name);
}

size_t GetMaxEntryCount(const pb::ListingBlock& block) {
  return std::min<size_t>(block.entry_count(), kMaxSnapshotSize / sizeof(EntryFields)) +
         block.changes().size() / sizeof(EntryFields);
}

Status VisitListingBlock(const pb::ListingBlock& block, EntryVisitor visitor) {
  ASSIGN_OR_RETURN(std::vector<EntryView> changes, DecodeChanges(block.changes()));
  const auto visit_next_change = [&] {
    if (changes.back().inode_id != InodeId{}) visitor(changes.back());
    changes.pop_back();
  };
  ASSIGN_OR_RETURN(const Bytes snapshot, DecompressSnapshot(block));
  const size_t entry_count = block.entry_count();
  std::string_view names = snapshot.view().substr(entry_count * ListingBlockBuilder::kColumnCount);
  for (size_t index = 0; index < entry_count; ++index) {
    FieldBytes bytes;
    for (size_t column = 0; column < bytes.size(); ++column) {
      bytes[column] = snapshot.data()[column * entry_count + index];
    }
    const std::optional<EntryView> entry = ConsumeEntry(bytes, names);
    if (!entry) return MakeError(ErrorCode::kCorrupt, "listing entry {} is truncated", index);
    while (!changes.empty() && GetSortKey(changes.back()) < GetSortKey(*entry)) visit_next_change();
    if (changes.empty() || GetSortKey(changes.back()) != GetSortKey(*entry)) visitor(*entry);
  }
  if (!names.empty()) {
    return MakeError(ErrorCode::kCorrupt, "a listing block has {} excess bytes", names.size());
  }
  while (!changes.empty()) visit_next_change();
  return {};
}

}  // namespace epochfs
