#pragma once

#include <functional>
#include <string_view>

#include "fuse/cache/reply_table.h"
#include "fuse/caller/caller_inspector.h"

namespace epochfs::fuse {

// Looks up the kernel's messages in a ReplyTable, and reads the caller's system call if the reply
// depends on that. Thread-safe.
class TableResponder {
 public:
  // The arguments must outlive this object.
  TableResponder(ReplyTable& table, CallerInspector& inspector)
      : table_(table), inspector_(inspector) {}

  // `observer` gets each query that has a reply, with its time, on the thread of FindReply. Call
  // this before any FindReply.
  void SetHitObserver(std::function<void(const fuse_in_header&, TimePoint)> observer) {
    hit_observer_ = std::move(observer);
  }

  // Returns whether the table has rows for such requests. Their order does not matter.
  static bool IsQuery(std::string_view message);
  // `message` is a query. Returns false if its handler must answer it. If `may_yield`, this
  // yields the core to a caller that has yet to block.
  bool FindReply(std::string_view message, bool may_yield, TableReply& reply) const;

 private:
  bool FindReadReply(const ReplyTable::Query& query, const fuse_read_in& request, bool may_yield,
                     TableReply& reply) const;
  std::optional<SystemCall> ReadSystemCall(pid_t thread_id, bool may_yield) const;
  void RecordHit(const ReplyTable::Query& query) const;

  ReplyTable& table_;
  CallerInspector& inspector_;
  std::function<void(const fuse_in_header&, TimePoint)> hit_observer_;
};

}  // namespace epochfs::fuse
