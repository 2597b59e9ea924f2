// The encoding of ReadDirectoryResponse.packed_entries, which costs no allocation per entry.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"

namespace epochfs {

struct EntryView {
  std::string_view name;  // At most kMaxNameLength bytes.
  InodeId inode_id{};
  uint32_t file_type = 0;  // The S_IFMT bits.
  uint64_t cookie = 0;
};
using EntryVisitor = absl::FunctionRef<void(const EntryView&)>;

void AppendPackedEntry(const EntryView& entry, std::string& packed_entries);
// Fails with kCorrupt if `packed_entries` ends within an entry.
Status VisitPackedEntries(std::string_view packed_entries, EntryVisitor visitor);

}  // namespace epochfs
