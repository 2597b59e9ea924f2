#include "metadata/sessions/request_results.h"

#include <algorithm>

#include "base/log.h"
#include "protocol/limits.h"
#include "shard/keys.h"

namespace epochfs {

// A row maps (instance id, slot) to the request id followed by the serialized response.

void RequestResults::ConfirmThrough(uint64_t request_id,
                                    std::span<const uint64_t> unconfirmed_ids) {
  if (request_id <= confirmed_request_id_) return;
  confirmed_request_id_ = request_id;
  unconfirmed_ids = unconfirmed_ids.first(std::min(unconfirmed_ids.size(), kMaxUnconfirmedIdCount));
  unconfirmed_ids_.assign(unconfirmed_ids.begin(), unconfirmed_ids.end());
  std::ranges::sort(unconfirmed_ids_);
  auto position = entries_.begin();
  while (position != entries_.end() && position->first <= request_id) {
    position = position->second.is_running || !IsConfirmed(position->first) ? std::next(position)
                                                                            : EraseEntry(position);
  }
}

bool RequestResults::IsConfirmed(uint64_t request_id) const {
  return request_id <= confirmed_request_id_ &&
         !std::ranges::binary_search(unconfirmed_ids_, request_id);
}

Status RequestResults::ValidateRequestId(uint64_t request_id) const {
  if (!IsConfirmed(request_id) &&
      request_id - std::min(request_id, confirmed_request_id_) <= kRequestWindowSize) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "request_id={} is not among the {} ids after confirmed_request_id={}",
                   request_id, kRequestWindowSize, confirmed_request_id_);
}

bool RequestResults::TryBeginRequest(uint64_t request_id) {
  return !std::exchange(entries_[request_id].is_running, true);
}

void RequestResults::EndRequest(uint64_t request_id) {
  const auto position = entries_.find(request_id);
  Entry& entry = position->second;
  entry.is_running = false;
  if (IsConfirmed(request_id) || std::holds_alternative<std::monostate>(entry.outcome)) {
    EraseEntry(position);
  }
  request_ended_.NotifyAll();
}

Result<bool> RequestResults::LoadOutcome(Transaction& transaction, uint64_t request_id,
                                         google::protobuf::MessageLite& response) const {
  const auto entry = entries_.find(request_id);
  if (entry == entries_.end()) return false;
  const auto& outcome = entry->second.outcome;
  if (const Error* error = std::get_if<Error>(&outcome)) return std::unexpected(*error);
  const Slot* slot = std::get_if<Slot>(&outcome);
  if (slot == nullptr) return false;
  ASSIGN_OR_RETURN(const auto value, transaction.Get(kPartition, EncodeKey(instance_id_, *slot)));
  CHECK(value && DecodeKey(*value) == request_id, "request_id={} slot={}", request_id, *slot);
  RETURN_IF_ERROR(ParseValue(value->substr(kKeyFieldSize), response));
  return true;
}

void RequestResults::StoreResponse(Transaction& transaction, uint64_t request_id,
                                   const google::protobuf::MessageLite& response) {
  const Slot slot = free_slots_.empty() ? slot_count_ : free_slots_.back();
  std::string value = EncodeKey(request_id);
  response.AppendToString(&value);
  transaction.Put(kPartition, EncodeKey(instance_id_, slot), std::move(value));
  transaction.OnCommit([this, request_id, slot] {
    if (slot == slot_count_) {
      ++slot_count_;
    } else {
      free_slots_.pop_back();
    }
    entries_.at(request_id).outcome = slot;
  });
}

void RequestResults::StoreError(uint64_t request_id, const Error& error) {
  auto& outcome = entries_.at(request_id).outcome;
  if (std::holds_alternative<std::monostate>(outcome)) outcome = error;
}

InstanceId RequestResults::GetRowOwner(std::string_view key) { return InstanceId{DecodeKey(key)}; }

void RequestResults::RestoreRow(std::string_view key, std::string_view value) {
  const Slot slot = DecodeKey(key, 1);
  slot_count_ = std::max(slot_count_, slot + 1);
  entries_[DecodeKey(value)].outcome = slot;
}

void RequestResults::DeleteRows(Transaction& transaction) const {
  for (Slot slot = 0; slot < slot_count_; ++slot) {
    transaction.Delete(kPartition, EncodeKey(instance_id_, slot));
  }
}

RequestResults::Entries::iterator RequestResults::EraseEntry(Entries::iterator position) {
  if (const Slot* slot = std::get_if<Slot>(&position->second.outcome)) free_slots_.push_back(*slot);
  return entries_.erase(position);
}

}  // namespace epochfs
