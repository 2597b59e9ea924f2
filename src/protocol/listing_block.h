// The encoding of pb::ListingBlock: the entries of a range of cookies, as a compressed snapshot and
// the changes since. Neither stores cookies, which are incompressible and follow from the names.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "proto/metadata.pb.h"

namespace epochfs {

struct EntryView {
  std::string_view name;  // At most kMaxNameLength bytes.
  InodeId inode_id{};
  uint32_t file_type = 0;  // The S_IFMT bits.
  uint64_t cookie = 0;
};
using EntryVisitor = absl::FunctionRef<void(const EntryView&)>;

// Stores each byte of the entries' fixed-size fields in a column of its own, followed by the names.
class ListingBlockBuilder {
 public:
  // The entries must ascend by cookie, and then by name.
  void AddEntry(const EntryView& entry);
  // Returns a block without changes.
  pb::ListingBlock Build() const;

  size_t entry_count() const { return columns_.front().size(); }

  static constexpr size_t kColumnCount = 10;

 private:
  std::array<std::string, kColumnCount> columns_;
  std::string names_;
};

// Adds or replaces an entry or, if `entry.inode_id` is 0, removes it. Ignores `entry.cookie`.
void AppendListingChange(const EntryView& entry, pb::ListingBlock& block);

// Returns an upper bound of the number of current entries.
size_t GetMaxEntryCount(const pb::ListingBlock& block);
// Visits the current entries in ascending order. Fails with kCorrupt if `block` is malformed.
Status VisitListingBlock(const pb::ListingBlock& block, EntryVisitor visitor);

}  // namespace epochfs
