#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <functional>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/result.h"

namespace epochfs::fuse {

// The only way in which a mount writes to another process's memory. Thread-safe.
//
// process_vm_writev names its target by a thread id, and can wait for a page fault without a limit,
// so no check before it is sufficient. But it reads its source only after that fault, so making the
// source unreadable stops even a call in progress. See journal/caller-access.md.
class RevocableStore {
 public:
  static Result<std::shared_ptr<RevocableStore>> Create(Bytes data);
  RevocableStore(Bytes data, char* source) : data_(std::move(data)), source_(source) {}
  RevocableStore(const RevocableStore&) = delete;
  ~RevocableStore();

  // Returns whether the current pages of `buffers` have all the data. Stops at the next page once
  // `may_continue` returns false. Can block on a page fault.
  bool CopyTo(pid_t thread_id, std::span<const iovec> buffers,
              const std::function<bool()>& may_continue) const;
  // Does not wait for CopyTo, which stores no byte after this returns.
  void Revoke() const;

 private:
  bool CopyToPage(pid_t thread_id, iovec target, size_t offset,
                  const std::function<bool()>& may_continue) const;

  Bytes data_;
  char* source_;  // A mapping with a copy of `data_`. Only the kernel reads it.
};

}  // namespace epochfs::fuse
