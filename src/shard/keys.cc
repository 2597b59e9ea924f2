#include "shard/keys.h"

#include <boost/endian/conversion.hpp>

#include "base/log.h"
#include "runtime/key_value_store.h"

namespace epochfs {

void AppendKeyField(uint64_t field, std::string& key) {
  const uint64_t big_endian = boost::endian::native_to_big(field);
  key.append(reinterpret_cast<const char*>(&big_endian), kKeyFieldSize);
}

uint64_t DecodeKey(std::string_view key, size_t field_index) {
  CHECK(field_index < key.size() / kKeyFieldSize, "field_index={} key_size={}", field_index,
        key.size());
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()) +
                                     field_index * kKeyFieldSize);
}

Status ParseValue(std::string_view value, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(value.data(), static_cast<int>(value.size()))) return {};
  return MakeError(ErrorCode::kCorrupt, "a stored value of {} bytes is not a valid {}",
                   value.size(), message.GetTypeName());
}

Task<Status> ScanPartition(
    ShardStore& store, Partition partition,
    std::function<Status(std::string_view key, std::string_view value)> visitor) {
  constexpr size_t kPageSize = 1024;
  std::string begin_key;
  std::vector<KeyValue> page;
  while (true) {
    CO_RETURN_IF_ERROR(co_await store.Execute([&](Transaction& transaction) {
      page.clear();
      return transaction.Scan(partition, begin_key,
                              [&](std::string_view key, std::string_view value) {
                                page.push_back({std::string(key), std::string(value)});
                                return page.size() < kPageSize;
                              });
    }));
    for (const auto& [key, value] : page) CO_RETURN_IF_ERROR(visitor(key, value));
    if (page.size() < kPageSize) co_return {};
    begin_key = page.back().key + '\0';
  }
}

}  // namespace epochfs
