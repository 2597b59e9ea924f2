#include "shard/journal/batch_format.h"

#include <boost/endian/conversion.hpp>

#include "base/varint.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr size_t kHeaderSize = 4;
constexpr size_t kPartitionPrefixSize = 1 + kKeyFieldSize;

void AppendStoredKey(Partition partition, std::string_view key, std::string& output) {
  output.push_back(static_cast<char>(partition.table));
  AppendKeyField(partition.owner, output);
  output.append(key);
}

std::optional<std::string_view> ConsumeString(std::string_view& input) {
  const std::optional<uint64_t> size = ConsumeVarint(input);
  if (!size || *size > input.size()) return std::nullopt;
  return std::exchange(input, input.substr(*size)).substr(0, *size);
}

}  // namespace

std::string EncodeStoredKey(Partition partition, std::string_view key) {
  std::string stored_key;
  AppendStoredKey(partition, key, stored_key);
  return stored_key;
}

std::string EncodePartitionEnd(Partition partition) {
  if (++partition.owner == 0) partition.table = static_cast<Table>(ToInteger(partition.table) + 1);
  return EncodeStoredKey(partition);
}

uint64_t GetOwner(std::string_view stored_key) { return DecodeKey(stored_key.substr(1)); }

std::string_view GetKeyInPartition(std::string_view stored_key) {
  return stored_key.substr(kPartitionPrefixSize);
}

BatchBuilder::BatchBuilder() : buffer_(kHeaderSize, '\0') {}

void BatchBuilder::AddUpdate(UpdateType type, Partition partition, std::string_view key,
                             std::string_view value) {
  buffer_.push_back(static_cast<char>(type));
  AppendVarint(kPartitionPrefixSize + key.size(), buffer_);
  AppendStoredKey(partition, key, buffer_);
  AppendVarint(value.size(), buffer_);
  buffer_.append(value);
}

Bytes BatchBuilder::TakeBatch() {
  CHECK(size() <= UINT32_MAX, "size={}", size());
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(buffer_.data()),
                                  size() - kHeaderSize);
  Bytes batch = Bytes::Copy(buffer_);
  Truncate(kHeaderSize);
  return batch;
}

std::optional<Bytes> ConsumeBatch(Bytes& journal) {
  if (journal.size() < kHeaderSize) return std::nullopt;
  const size_t size = kHeaderSize + boost::endian::load_little_u32(
                                        reinterpret_cast<const unsigned char*>(journal.data()));
  if (journal.size() < size) return std::nullopt;
  return std::exchange(journal, journal.Slice(size)).Slice(0, size);
}

Status VisitUpdates(const Bytes& batch, absl::FunctionRef<void(const JournalUpdate&)> visitor) {
  for (std::string_view input = batch.view().substr(kHeaderSize); !input.empty();) {
    const size_t offset = batch.size() - input.size();
    const auto type = static_cast<UpdateType>(input.front());
    input.remove_prefix(1);
    const std::optional<std::string_view> key = ConsumeString(input);
    const std::optional<std::string_view> value = ConsumeString(input);
    if (type < UpdateType::kPut || type > UpdateType::kDelete || !key || !value ||
        key->size() < kPartitionPrefixSize) {
      return MakeError(ErrorCode::kCorrupt, "a journal batch has a malformed update at offset={}",
                       offset);
    }
    visitor({type, *key, *value});
  }
  return {};
}

}  // namespace epochfs
