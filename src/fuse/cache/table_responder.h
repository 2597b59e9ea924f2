#pragma once

#include <filesystem>
#include <string_view>

#include "fuse/cache/reply_table.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {

// Looks up the kernel's messages in a ReplyTable, and reads the caller's system call if the reply
// depends on that. Thread-safe.
class TableResponder {
 public:
  // The arguments must outlive this object.
  TableResponder(ReplyTable& table, CallerInspector& inspector,
                 const std::filesystem::path& mount_point)
      : table_(table), inspector_(inspector), mount_point_(mount_point) {}

  // Returns whether the table has rows for such requests. Their order does not matter.
  static bool IsQuery(std::string_view message);
  // `message` is a query. Returns false if its handler must answer it. If `may_block`, this can
  // wait for a page fault of the caller, and so for other requests.
  bool FindReply(std::string_view message, bool may_block, TableReply& reply) const;

 private:
  bool FindReadReply(const ReplyTable::Query& query, const fuse_read_in& request, bool may_block,
                     TableReply& reply) const;
  std::optional<SystemCall> ReadSystemCall(pid_t thread_id, bool may_block) const;

  ReplyTable& table_;
  CallerInspector& inspector_;
  const std::filesystem::path& mount_point_;
};

}  // namespace epochfs::fuse
