#pragma once

#include <absl/container/btree_map.h>
#include <google/protobuf/message_lite.h>

#include <span>
#include <variant>
#include <vector>

#include "runtime/sync.h"
#include "shard/shard_store.h"

namespace epochfs {

// The outcomes of one instance's mutations, until the client confirms them.
//
// A response is journaled in a numbered slot, which a later request overwrites once the client has
// confirmed it, so confirming costs no write. An error is kept in memory only: after a failover, a
// late duplicate of the request has an obsolete session id.
class RequestResults {
 public:
  static constexpr Partition kPartition{Table::kRequestResult};

  explicit RequestResults(InstanceId instance_id) : instance_id_(instance_id) {}

  // Confirms all but `unconfirmed_ids`. Does nothing unless `request_id` is the highest so far.
  void ConfirmThrough(uint64_t request_id, std::span<const uint64_t> unconfirmed_ids);
  // Fails unless `request_id` is unconfirmed and within the window.
  Status ValidateRequestId(uint64_t request_id) const;

  // Returns false if the request is already running.
  bool TryBeginRequest(uint64_t request_id);
  void EndRequest(uint64_t request_id);
  Condition::Awaiter WaitForRequestEnd() { return request_ended_.Wait(); }

  // Returns false if the request has no outcome. Otherwise fills `response` or returns its error.
  Result<bool> LoadOutcome(Transaction& transaction, uint64_t request_id,
                           google::protobuf::MessageLite& response) const;
  // The following two methods require a running request.
  void StoreResponse(Transaction& transaction, uint64_t request_id,
                     const google::protobuf::MessageLite& response);
  // Does nothing if the request already has an outcome.
  void StoreError(uint64_t request_id, const Error& error);

  // For a takeover: the owner of a row of Table::kRequestResult, and the row's restoration.
  static InstanceId GetRowOwner(std::string_view key);
  void RestoreRow(std::string_view key, std::string_view value);
  void DeleteRows(Transaction& transaction) const;

 private:
  using Slot = uint64_t;
  struct Entry {
    std::variant<std::monostate, Slot, Error> outcome;
    bool is_running = false;
  };
  using Entries = absl::btree_map<uint64_t, Entry>;

  bool IsConfirmed(uint64_t request_id) const;
  Entries::iterator EraseEntry(Entries::iterator position);

  InstanceId instance_id_;
  uint64_t confirmed_request_id_ = 0;
  std::vector<uint64_t> unconfirmed_ids_;  // Sorted.
  Entries entries_;
  Slot slot_count_ = 0;
  std::vector<Slot> free_slots_;
  Condition request_ended_;
};

}  // namespace epochfs
