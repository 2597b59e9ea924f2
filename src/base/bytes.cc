#include "base/bytes.h"

namespace epochfs {

Bytes Bytes::Copy(std::string_view data) {
  if (data.empty()) return {};
  const MutableBytes buffer(data.size(), 1);
  data.copy(buffer.data(), data.size());
  return buffer.Share();
}

Bytes Bytes::FromString(std::string data) {
  auto owner = std::make_shared<const std::string>(std::move(data));
  const std::string_view view = *owner;
  return {std::move(owner), view};
}

size_t GetTotalSize(const BytesList& list) {
  size_t total_size = 0;
  for (const Bytes& bytes : list) total_size += bytes.size();
  return total_size;
}

Bytes Concatenate(const BytesList& list) {
  if (list.empty()) return {};
  if (list.size() == 1) return list.front();
  const MutableBytes buffer(GetTotalSize(list));
  char* output = buffer.data();
  for (const Bytes& bytes : list) output += bytes.view().copy(output, bytes.size());
  return buffer.Share();
}

MutableBytes::MutableBytes(size_t size, size_t alignment) : size_(size) {
  size_t capacity = size + alignment;
  // One allocation holds the reference count and the bytes.
  auto storage = std::make_shared_for_overwrite<char[]>(capacity);  // NOLINT(*-avoid-c-arrays)
  void* start = storage.get();
  std::align(alignment, size, start, capacity);
  buffer_ = std::shared_ptr<char>(std::move(storage), static_cast<char*>(start));
}

}  // namespace epochfs
