// The replicated, transactional key-value state of one shard. It knows nothing about files.
//
// A transaction body is a synchronous function, so it is atomic without locks. If it needs
// something that is not at hand (a key on disk, a revocation), it returns kRetry: its writes are
// discarded, and it runs again from the start once the wait is over. A journal entry holds the
// writes and feed records of successful bodies, so replay needs no file system logic.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "proto/feed_record.pb.h"
#include "runtime/task.h"

namespace epochfs {

// The values are part of the disk format: append only.
enum class Table : uint8_t {
  kShardState = 0,  // Private to the store.
  kInode,
  kDirectoryEntry,
  kExtent,
  kXattr,
  kSession,
  kRequestResult,
  kStream,
  kSegment,
  kFileLock,
  kOrphan,
  kDeletionQueue,
  kPreparedTransaction,
  kTransactionDecision,
  kFeedConsumer,
  kFeedBlock,
  kFeedState,
  kFeedChunk,  // Private to the store.
  kEntryBatch,
  kExtraLink,
  kFormerLink,
  kLinkState,
  kUnclosedFile,
  kQuota,
  kQuotaUsage,
  kGrantLog,
  kCodingQueue,
  // See metadata/snapshots/.
  kUndoInode = 32,
  kUndoDirectoryEntry,
  kUndoExtent,
  kUndoXattr,
  kSnapshotKey,
  kSnapshotCut,
  kRetainedSegment,
  kSnapshot,
  kSharedSegment,
};

// The keys of one table that share an owner, such as a directory's entries. It is the unit of
// scans, and of the cache's knowledge that a key is absent.
struct Partition {
  Table table;
  uint64_t owner = 0;
};

// Sees the writes of earlier transactions, acknowledged or not, and its own.
// Views are valid until the next write through this object, or the end of the body.
class Transaction {
 public:
  // Reads fail with kRetry if they need the disk. The body then runs again whatever it returns, so
  // it may continue reading to have several keys loaded at once.
  virtual Result<std::optional<std::string_view>> Get(Partition partition,
                                                      std::string_view key) = 0;
  // Like Get, but the outcome waits only for the last transaction that called AddPeekBarrier, not
  // for the key's last write. The body may rely only on the fields that such transactions change.
  virtual Result<std::optional<std::string_view>> Peek(Partition partition,
                                                       std::string_view key) = 0;
  virtual void AddPeekBarrier() = 0;
  // Visits the keys from `begin_key` on in ascending order, until `visitor` returns false.
  // The visitor may read, but not write.
  virtual Status Scan(
      Partition partition, std::string_view begin_key,
      absl::FunctionRef<bool(std::string_view key, std::string_view value)> visitor) = 0;

  virtual void Put(Partition partition, std::string_view key, std::string value) = 0;
  virtual void Delete(Partition partition, std::string_view key) = 0;
  // States that `partition` has never had a key, so that reading it needs no disk access.
  virtual void DeclareNew(Partition partition) = 0;
  // Returns a number in [2, 2^52) that no committed transaction of this shard has been given.
  virtual uint64_t AllocateId() = 0;
  // Returns a number above each committed transaction's ids and not above any later one's. A read.
  virtual uint64_t GetFirstUnissuedId() = 0;
  // Reserves space for the transaction and assigns the record number. Fails with kNoSpace or
  // kRetry as shard/store/admission_rules.h decides.
  virtual Status AddFeedRecord(pb::FeedRecord record) = 0;
  // The same admission for a body that stores more but has no feed record.
  virtual Status ReserveSpace() = 0;
  // The same for a removal that does not shrink the checkpoint, whatever the body has declared.
  virtual Status ReserveNameRemovalSpace() = 0;
  // The same for a body that only replaces a value, any number of times. Fails only with kRetry.
  virtual Status ReserveOverwriteSpace() = 0;
  // The same for a body that starts a copy to free file data. No pool's full flag refuses it.
  virtual Status ReserveReclamationSpace() = 0;
  // The same for a body that no request depends on. It is refused first, and never waits.
  virtual Status ReserveOptionalSpace() = 0;
  // The default for the caller of this run's feed records.
  pb::Caller& caller() { return caller_; }
  // States, before its admission, that the body deletes file data although it has no UNLINK record.
  virtual void DeclareDataRemoval() = 0;
  // The same, if the record may be larger than the data and the file keeps most of its bytes.
  virtual void DeclareSmallDataRemoval() = 0;
  // The same, if the body adds a row and frees less than that may take.
  virtual void DeclareGrowingRemoval() = 0;
  // Journals that the feed no longer needs the journal for the records through `last_record`.
  virtual void ReleaseFeedRecords(uint64_t last_record) = 0;
  // Delays the outcome until every earlier transaction is acknowledged. A body calls it if it reads
  // memory that an OnCommit effect derived from a write. A body that writes always waits so long.
  virtual void DependOnEarlierWrites() = 0;
  // Delays the outcome by a few milliseconds, in which the writes may share the journal batch of a
  // later transaction. One that reads them is not delayed. For work that no client waits for.
  virtual void DeferWrites() = 0;

  // Runs `effect` synchronously if the body succeeds, before any other body. A body changes
  // memory outside the store only this way. Effects must not start a transaction inline.
  virtual void OnCommit(std::move_only_function<void()> effect) = 0;
  // Returns kRetry, which the body must return. The body runs again after `wait`.
  virtual std::unexpected<Error> RetryAfter(Task<> wait) = 0;

 protected:
  ~Transaction() = default;

 private:
  pb::Caller caller_;
};

// Runs the bodies of a ShardStore, possibly on a Transaction that wraps the store's.
class BodyRunner {
 public:
  virtual Status RunBody(Transaction& transaction,
                         absl::FunctionRef<Status(Transaction&)> body) = 0;

 protected:
  ~BodyRunner() = default;
};

// Exists while this process is active for the shard. When that ends, the tasks that use it are
// cancelled, so they need no error path for a failover.
class ShardStore {
 public:
  virtual ~ShardStore() = default;

  // Runs `body`, at once and after each kRetry, and applies its writes if it succeeds. Returns its
  // status only when everything that it read or wrote is acknowledged by the journal and, if it
  // wrote nothing, the shard's lease is valid. The outcome may then be exposed.
  // `body` must outlive the task.
  virtual Task<Status> Execute(absl::FunctionRef<Status(Transaction&)> body) = 0;

  // Returns up to `max_count` owners from `begin_owner` on, in ascending order, that have a key in
  // `table`; empty only at the end. Reflects at least the earlier transactions. Bypasses the cache.
  virtual Task<Result<std::vector<uint64_t>>> ListOwners(Table table, uint64_t begin_owner,
                                                         size_t max_count) = 0;

  // Call it before each transaction of a job that rewrites many rows. It waits for a checkpoint
  // before the journal reaches the limit at which every change would have to.
  virtual Task<> WaitForJournalHeadroom() = 0;

  // Returns the recent mean time until the journal acknowledges a write.
  virtual Duration GetCommitLatency() const = 0;

  // Each later run of a body goes through `runner`, unless that is nullptr.
  virtual void SetBodyRunner(BodyRunner* runner) = 0;
};

}  // namespace epochfs
