#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "fuse/kernel_session.h"
#include "proto/inode.pb.h"

namespace epochfs::fuse {

// Decides when the kernel may cache a regular file's attributes, which saves the getattr request
// that otherwise follows each lookup. Calls stay linearizable without any timing assumption:
//  - A call by path sends a lookup, because file entries are never cached. If the attributes have
//    changed, the cached ones are invalidated before the reply, and never cached again. That also
//    makes the kernel ignore an older reply whose thread has not run yet.
//  - A call by descriptor finds nothing cached, because an open invalidates the attributes.
// An O_PATH descriptor or a bind mount of a file sends neither, and relies on InvalidateAttributes.
// That misses an inode that a delayed thread has yet to create, so the reply that creates it has a
// timeout only if its call makes no such reference.
class FileAttributeCache {
 public:
  // The kernel rounds this up to its clock tick, which lasts for the rest of the call.
  static constexpr Duration kTimeout = 1ms;

  FileAttributeCache(Runtime& runtime, const KernelSession& session)
      : runtime_(runtime), session_(session) {}

  // Call before each reply to a lookup that has the file's inode id as its node id. Returns whether
  // the reply may have kTimeout, which requires `is_granted`. The task then has not suspended.
  // `is_stat_or_open` inspects the call of `thread_id`.
  Task<bool> PrepareReply(const pb::Attributes& attributes, bool is_granted, pid_t thread_id,
                          absl::FunctionRef<bool()> is_stat_or_open);
  // Call before the client's grant on `inode` ends.
  void InvalidateAttributes(InodeId inode);

  // Mirror the kernel's references to `inode`. RecordOpen precedes its reply.
  void RecordLookup(InodeId inode) { ++files_[inode].lookup_count; }
  void ForgetLookups(InodeId inode, uint64_t lookup_count);
  void RecordOpen(InodeId inode);
  void RecordClose(InodeId inode);
  // Call with a request for `inode`, which proves that the kernel has created it.
  void RecordUse(InodeId inode);

 private:
  struct File {
    uint64_t lookup_count = 0;
    size_t attributes_hash = 0;  // Of the last reply; 0 before the first.
    uint32_t open_count = 0;
    std::optional<pid_t> creating_thread;  // Set if the first reply had a timeout.
    bool is_used = false;                  // See RecordUse.
    bool was_cacheable = false;            // Any reply had a timeout.
    bool is_cached = false;                // A reply had a timeout since the last invalidation.
    bool has_changed = false;              // The attributes changed after was_cacheable was set.
  };

  // Returns false if the kernel has yet to create the inode from an earlier reply.
  bool TryInvalidate(InodeId inode);
  void EraseIfUnused(InodeId inode);

  Runtime& runtime_;
  const KernelSession& session_;
  absl::flat_hash_map<InodeId, File> files_;
};

}  // namespace epochfs::fuse
