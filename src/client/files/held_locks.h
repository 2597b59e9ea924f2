// The advisory locks that a client's callers rely on. Unlike a shard's, they outlive an eviction:
// they then expire, and each owner's locks on a file are either reclaimed or lost. A lost lock
// fences the client until its owner releases it. This class does no I/O.
#pragma once

#include <boost/icl/interval_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "client/client_types.h"
#include "proto/map_service.pb.h"
#include "runtime/sync.h"

namespace epochfs {

class HeldLocks {
 public:
  struct Key {
    InodeId inode_id{};
    uint64_t owner_id = 0;
    bool is_flock = false;

    auto operator<=>(const Key&) const = default;
  };
  using Ranges = boost::icl::interval_map<uint64_t, int>;  // The values are pb::FileLock::Type.
  using Recorder = std::function<Result<std::shared_ptr<void>>(InodeId)>;

  // One owner's locks on one file.
  struct Owner {
    // Returns the locks in `ranges`.
    std::vector<pb::FileLock> ListLocks() const;

    Key key;
    std::shared_ptr<Semaphore> file_mutex;  // Orders the lock requests of all owners of the file.
    // Of the latest lock request. It is 0 from the start of an unlock of the whole file on.
    FileHandle handle{};
    Credentials credentials;
    uint32_t process_id = 0;
    // What a shard has granted, without the unlocks that no longer wait for an earlier mutation.
    Ranges ranges;
    std::shared_ptr<void> record_guard;  // Of the recorder, from a request until `ranges` is empty.
    // False if an eviction has ended the locks, or discarded stores that they protected.
    bool is_intact = false;
    std::vector<InstanceId> instance_ids;  // See pb::ReclaimLocksRequest.
    std::string loss_reason;
    std::string path;  // Set some time after the loss of the locks.
    uint32_t use_count = 0;
  };
  // An owner exists while it is in use or has a handle.
  using OwnerPointer = std::shared_ptr<Owner>;

  static Ranges::interval_type GetRange(const pb::FileLock& lock);

  OwnerPointer FindOrAddOwner(const Key& key);
  // Returns nullptr if the owner does not exist.
  OwnerPointer FindOwner(const Key& key);
  // Returns the owners whose latest lock request used `handle`.
  std::vector<Key> ListOwners(InodeId inode_id, FileHandle handle) const;
  // Returns nullptr if the file has no owner.
  std::shared_ptr<Semaphore> FindFileMutex(InodeId inode_id) const;
  bool HasOwner(ShardId shard_id) const;

  // See Client.
  void set_recorder(Recorder recorder) { recorder_ = std::move(recorder); }
  void set_inherited_locks(std::vector<pb::LostLock> locks) { inherited_locks_ = std::move(locks); }

  // Call before each request for a lock.
  Status RecordRequest(Owner& owner);
  static void RecordGrant(Owner& owner, const pb::FileLock& lock, InstanceId instance_id);
  void RecordUnlock(Owner& owner, const pb::FileLock& unlock);
  // Makes all locks expire that are not lost already.
  void RecordEviction();
  std::vector<OwnerPointer> ListExpiredOwners() { return AcquireOwners(expired_keys_); }
  std::vector<OwnerPointer> ListLostOwners() { return AcquireOwners(lost_keys_); }
  bool has_expired_locks() const { return !expired_keys_.empty(); }
  void RecordReclaim(Owner& owner, InstanceId instance_id, bool has_lost_stores);
  void RecordLoss(Owner& owner, std::string reason);

  // Fails with kIo while a lock is lost or inherited.
  Status CheckNotFenced() const;
  // Returns a report that has only the fields for lost locks.
  pb::ClientActivity BuildReport() const;

 private:
  OwnerPointer AcquireOwner(Owner& owner);
  std::vector<OwnerPointer> AcquireOwners(const std::set<Key>& keys);

  std::map<Key, Owner> owners_;
  std::set<Key> expired_keys_;
  std::set<Key> lost_keys_;
  std::vector<pb::LostLock> inherited_locks_;
  Recorder recorder_;
};

// Names the file and the process of `owner`, for a log or an error.
std::string DescribeLock(const HeldLocks::Owner& owner);

}  // namespace epochfs
