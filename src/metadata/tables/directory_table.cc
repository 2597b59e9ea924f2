#include "metadata/tables/directory_table.h"

#include <dirent.h>

#include "shard/keys.h"

namespace epochfs {
namespace {

Partition GetPartition(InodeId directory) { return {Table::kDirectoryEntry, ToInteger(directory)}; }

// A key is the cookie and the name. A value is the inode and one byte of d_type.
std::string EncodeEntryKey(std::string_view name) {
  return EncodeKey(ComputeCookie(name)).append(name);
}

uint32_t DecodeFileType(std::string_view value) { return DTTOIF(value.back()); }

}  // namespace

Result<pb::EntryTarget> FindEntry(Transaction& transaction, InodeId directory,
                                  std::string_view name) {
  ASSIGN_OR_RETURN(const auto value,
                   transaction.Get(GetPartition(directory), EncodeEntryKey(name)));
  pb::EntryTarget target;
  if (value) {
    target.set_inode(DecodeKey(*value));
    target.set_file_type(DecodeFileType(*value));
  }
  return target;
}

void StoreEntry(Transaction& transaction, InodeId directory, std::string_view name,
                const pb::EntryTarget& target) {
  if (target.inode() == 0) {
    transaction.Delete(GetPartition(directory), EncodeEntryKey(name));
  } else {
    transaction.Put(GetPartition(directory), EncodeEntryKey(name),
                    EncodeKey(target.inode()) + static_cast<char>(IFTODT(target.file_type())));
  }
}

Result<bool> ScanEntries(Transaction& transaction, InodeId directory, uint64_t cookie,
                         size_t page_size, EntryVisitor visitor, uint64_t max_cookie) {
  if (cookie >= max_cookie) return true;
  bool is_end = true;
  size_t entry_count = 0;
  uint64_t last_cookie = cookie;
  const auto visit_row = [&](std::string_view key, std::string_view value) {
    const uint64_t entry_cookie = DecodeKey(key);
    if (entry_cookie > max_cookie) return false;
    if (entry_count >= page_size && entry_cookie != last_cookie) {
      is_end = false;
      return false;
    }
    visitor({.name = key.substr(kKeyFieldSize),
             .inode_id = InodeId{DecodeKey(value)},
             .file_type = DecodeFileType(value),
             .cookie = entry_cookie});
    ++entry_count;
    last_cookie = entry_cookie;
    return true;
  };
  RETURN_IF_ERROR(transaction.Scan(GetPartition(directory), EncodeKey(cookie + 1), visit_row));
  return is_end;
}

Result<size_t> CountEntriesWithCookie(Transaction& transaction, InodeId directory, uint64_t cookie,
                                      size_t max_count) {
  size_t entry_count = 0;
  RETURN_IF_ERROR(transaction.Scan(GetPartition(directory), EncodeKey(cookie),
                                   [&](std::string_view key, std::string_view /*value*/) {
                                     return DecodeKey(key) == cookie && ++entry_count < max_count;
                                   }));
  return entry_count;
}

pb::DirectoryEntry MakeDirectoryEntry(const EntryView& view) {
  pb::DirectoryEntry entry;
  entry.set_name(view.name.data(), view.name.size());
  entry.set_inode(ToInteger(view.inode_id));
  entry.set_file_type(view.file_type);
  entry.set_cookie(view.cookie);
  return entry;
}

}  // namespace epochfs
