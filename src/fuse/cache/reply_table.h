// Answers repeated getattr, lookup and xattr requests on any thread, without their handlers.
//
// A row is a copy of a reply that a handler has sent, and exists only while that handler would send
// it again and change nothing but the calling thread's record. Those changes accumulate as Hits,
// which the event loop applies before it uses that record. table_updates.h has the conditions for a
// row, and journal/reply-table.md what ends each of them.
//
// To the kernel, a reply that is sent after the invalidation of its row is a delayed caller.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <linux/fuse.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/adaptive_mutex.h"
#include "client/client_types.h"
#include "fuse/cache/listing_table.h"
#include "fuse/cache/read_table.h"
#include "fuse/names/lookup_history.h"

namespace epochfs::fuse {

struct CountDecrementer {
  void operator()(std::atomic<uint32_t>* count) const { --*count; }
};
// Destroy it once the kernel has the reply; see ReplyTable::GetUnsentReplyCount.
using UnsentReplyGuard = std::unique_ptr<std::atomic<uint32_t>, CountDecrementer>;

// The message for /dev/fuse.
struct TableReply {
  fuse_out_header header{};
  std::array<char, 256> body;
  BytesList data;  // Replaces `body` for a read.
  UnsentReplyGuard unsent_guard;
};

// FindReply is thread-safe. All other methods are for the event loop.
class ReplyTable final : public ExportObserver {
 public:
  struct Query {
    const fuse_in_header& header;
    std::string_view name;     // Of the entry or the extended attribute.
    uint32_t buffer_size = 0;  // For an extended attribute or their list.
    TimePoint time;            // After the request's receipt.
    // These describe the caller's system call, and are false if it was not read.
    bool is_permission_check = false;
    bool creates_no_name = false;
  };
  enum class Outcome : uint8_t { kHit, kMiss, kNeedsSystemCall };

  // What decides a thread's next replies.
  struct CallerState {
    bool follows_lookup = false;  // Its next lookup may be that of a rename's new name.
  };

  // The combined effect of a thread's consecutive hits.
  struct Hits {
    enum class Trace : uint8_t { kUnchanged, kEmpty, kLastLookup };

    uint64_t count = 0;
    Trace trace = Trace::kUnchanged;
    bool has_lookup = false;
    bool has_non_directory_lookup = false;
    LookupHistory::Lookup last_lookup;
    // The last step of a path walk; see RenameBarrier. Its node id is 0 if there is none.
    uint64_t step_node_id = 0;
    bool is_step_lookup = false;
    uint64_t step_count = 0;  // `count` after that step.
    TimePoint step_time;
  };
  using HitsVisitor = absl::FunctionRef<void(pid_t, const Hits&)>;

  // Fills `reply` for a hit. For a read, it only admits the caller, and leaves the data to
  // ReadTable.
  Outcome FindReply(const Query& query, TableReply& reply);

  // The methods that invalidate a file's row also suspend the file there.
  ReadTable& read_table() { return read_table_; }
  // From `expiry` on, the row answers only the lookups of its directory.
  void StoreAttributes(KernelNode node, ExportedAttributes exported, TimePoint expiry,
                       bool allows_acl_replies);
  void AllowAclReplies(KernelNode node);
  // `node` is 0 for a missing name.
  void StoreEntry(KernelNode parent, std::string_view name, KernelNode node, ExportLease lease);
  // Answers the lookups of all other names; see ListingTable.
  void StoreListing(KernelNode directory, const ExportedListing& listing);
  bool HasListing(InodeId directory) const { return listings_.Contains(directory); }

  void InvalidateAttributes(InodeId inode) override;
  void InvalidateEntry(InodeId directory, std::string_view name) override;
  void InvalidateAllEntries(InodeId directory) override;
  // Ignores a directory.
  void InvalidateFile(InodeId inode);
  void InvalidateAllRows();
  // Lowers the expiry of the row.
  void LimitDirectory(InodeId directory, TimePoint expiry);
  // These two leave more lookups to their handlers; see DirectoryTimeouts.
  void DisableDirectoryLookups() { answers_directory_lookups_ = false; }
  void CheckRenamesUntil(TimePoint time) { rename_check_end_time_ = time; }
  // For each ReportedAttributes::Record. Invalidates a row with another version.
  void RecordReport(const pb::Attributes& attributes, uint64_t sequence);
  // Invalidates the row of `directory`, and returns its lookups since the previous call.
  uint64_t TakeLookupCount(KernelNode directory);
  // Returns the getattr hits of `directory` that needed their system calls, since the previous
  // call. At a limit, a directory's getattrs miss, so that their handler can ask for a grant on the
  // times, or give a timeout.
  uint32_t TakeInexactHitCount(InodeId directory);

  // Only the requests of an enabled thread are answered.
  void EnableCaller(pid_t thread_id, const Credentials& credentials, const CallerState& state);
  void DisableCaller(pid_t thread_id);
  void TakeHits(pid_t thread_id, HitsVisitor visit);
  void TakeAllHits(HitsVisitor visit);
  // Positive while a reply to the thread exists, and perhaps for other threads' replies.
  const std::atomic<uint32_t>& GetUnsentReplyCount(pid_t thread_id) const {
    return unsent_reply_counts_[thread_id % unsent_reply_counts_.size()].value;
  }
  // Thread-safe.
  UnsentReplyGuard CountUnsentReply(pid_t thread_id) {
    UnsentReplyGuard guard(&unsent_reply_counts_[thread_id % unsent_reply_counts_.size()].value);
    ++*guard;
    return guard;
  }
  // Call after TakeAllHits. Removes the threads without new hits, which may have exited.
  void RemoveIdleCallers();
  size_t caller_count() const { return callers_.size(); }

 private:
  struct InodeRow {
    uint64_t node_id = 0;
    pb::Attributes attributes;
    fuse_attr encoded_attributes{};
    bool is_exact = false;
    TimePoint expiry;
    bool allows_acl_replies = false;
    mutable uint32_t hit_count = 0;  // Of a directory's getattrs.
  };
  struct EntryRow {
    uint64_t parent_node_id = 0;
    uint64_t node_id = 0;
    ShardId shard_id{};
  };
  struct Caller {
    bool is_enabled = false;
    bool is_listed = false;  // In threads_with_hits_.
    bool follows_lookup = false;
    Credentials credentials;
    Hits hits;
  };
  struct alignas(64) UnsentCount {
    std::atomic<uint32_t> value = 0;
  };

  // These two find nothing after the end of the row's lease.
  const InodeRow* FindInode(KernelNode node, TimePoint time) const;
  std::optional<EntryRow> FindEntry(KernelNode parent, std::string_view name, TimePoint time) const;
  Outcome AnswerGetattr(const Query& query, Caller& caller, TableReply& reply) const;
  Outcome AnswerLookup(const Query& query, Caller& caller, TableReply& reply);
  Outcome AnswerXattr(const Query& query, Caller& caller, TableReply& reply) const;
  static void RecordStep(const Query& query, Hits& hits);

  ReadTable read_table_;
  std::atomic<uint64_t> report_sequence_ = 0;
  std::atomic<bool> answers_directory_lookups_ = true;
  std::atomic<TimePoint> rename_check_end_time_;
  std::vector<UnsentCount> unsent_reply_counts_{1024};
  // Guards the rest. Only the event loop changes rows and adds callers, so it finds them unlocked.
  AdaptiveMutex mutex_;
  std::array<TimePoint, kMaxShardCount> lease_expiries_{};
  absl::node_hash_map<InodeId, InodeRow> inodes_;
  absl::flat_hash_map<InodeId, absl::flat_hash_map<std::string, EntryRow>> entries_;  // By parent.
  size_t entry_count_ = 0;
  ListingTable listings_;
  absl::flat_hash_map<uint64_t, uint64_t> lookup_counts_;  // By the node id of a directory.
  absl::node_hash_map<pid_t, Caller> callers_;
  std::vector<pid_t> threads_with_hits_;
};

}  // namespace epochfs::fuse
