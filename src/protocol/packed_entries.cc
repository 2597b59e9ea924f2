#include "protocol/packed_entries.h"

#include <dirent.h>

#include <boost/endian/arithmetic.hpp>

namespace epochfs {
namespace {

// Precedes each name.
struct EntryHeader {
  boost::endian::little_uint64_t cookie;
  boost::endian::little_uint64_t inode;
  uint8_t dirent_type;
  uint8_t name_length;
};
static_assert(sizeof(EntryHeader) == 18);

}  // namespace

void AppendPackedEntry(const EntryView& entry, std::string& packed_entries) {
  const EntryHeader header{.cookie = entry.cookie,
                           .inode = ToInteger(entry.inode_id),
                           .dirent_type = static_cast<uint8_t>(IFTODT(entry.file_type)),
                           .name_length = static_cast<uint8_t>(entry.name.size())};
  packed_entries.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(entry.name);
}

Status VisitPackedEntries(std::string_view packed_entries, EntryVisitor visitor) {
  while (!packed_entries.empty()) {
    EntryHeader header{};
    packed_entries.copy(reinterpret_cast<char*>(&header), sizeof(header));
    const size_t entry_size = sizeof(header) + header.name_length;
    if (entry_size > packed_entries.size()) {
      return MakeError(ErrorCode::kCorrupt, "packed directory entry has only {} of {} bytes",
                       packed_entries.size(), entry_size);
    }
    visitor({.name = packed_entries.substr(sizeof(header), header.name_length),
             .inode_id = InodeId{header.inode.value()},
             .file_type = static_cast<uint32_t>(DTTOIF(header.dirent_type)),
             .cookie = header.cookie});
    packed_entries.remove_prefix(entry_size);
  }
  return {};
}

}  // namespace epochfs
