// Typed keys and values for ShardStore.
#pragma once

#include <google/protobuf/message_lite.h>

#include <utility>
#include <vector>

#include "shard/shard_store.h"

namespace epochfs {

inline constexpr size_t kKeyFieldSize = 8;

void AppendKeyField(uint64_t field, std::string& key);

// Encodes unsigned integers or ids as big-endian fields, so that keys sort in numeric order.
template <typename... Fields>
std::string EncodeKey(Fields... fields) {
  std::string key;
  (AppendKeyField(static_cast<uint64_t>(fields), key), ...);
  return key;
}

// Returns the field at `field_index`, which `key` must have.
uint64_t DecodeKey(std::string_view key, size_t field_index = 0);

// Fails with kCorrupt.
Status ParseValue(std::string_view value, google::protobuf::MessageLite& message);

template <typename Message>
Result<Message> ParseValue(std::string_view value) {
  Result<Message> message;
  RETURN_IF_ERROR(ParseValue(value, *message));
  return message;
}

template <typename Message>
Result<std::optional<Message>> GetMessage(Transaction& transaction, Partition partition,
                                          std::string_view key) {
  ASSIGN_OR_RETURN(const std::optional<std::string_view> value, transaction.Get(partition, key));
  Result<std::optional<Message>> message;
  if (value) RETURN_IF_ERROR(ParseValue(*value, message->emplace()));
  return message;
}

inline void PutMessage(Transaction& transaction, Partition partition, std::string_view key,
                       const google::protobuf::MessageLite& message) {
  transaction.Put(partition, key, message.SerializeAsString());
}

// Calls `visitor` once for each key in ascending order, outside any transaction, until it fails.
// Reads one page per transaction, so the result is no snapshot if the partition changes meanwhile.
Task<Status> ScanPartition(
    ShardStore& store, Partition partition,
    std::function<Status(std::string_view key, std::string_view value)> visitor);

// Returns the keys and parsed values of `partition`, read like ScanPartition does.
template <typename Message>
Task<Result<std::vector<std::pair<std::string, Message>>>> LoadPartition(ShardStore& store,
                                                                         Partition partition) {
  std::vector<std::pair<std::string, Message>> pairs;
  CO_RETURN_IF_ERROR(
      co_await ScanPartition(store, partition, [&](std::string_view key, std::string_view value) {
        return ParseValue(value, pairs.emplace_back(key, Message()).second);
      }));
  co_return pairs;
}

}  // namespace epochfs
