// The decoders of a storage container must stay within their input, and return what was encoded.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <vector>

#include "base/log.h"
#include "storage/log/entry_format.h"

namespace epochfs {
namespace {

using HeaderBuffer = std::array<char, kMaxEntryHeaderSize>;

// Returns whether `data` starts with a valid entry header.
bool CheckDecoders(std::string_view data, uint32_t container_offset) {
  // ASan detects a read past the end only of an allocation that has the exact size.
  const std::vector<char> allocation(data.begin(), data.end());
  data = {allocation.data(), allocation.size()};
  if (const auto container = DecodeContainerHeader(data)) {
    CHECK(ToInteger(container->log) < kLogCount);
  }
  const std::optional<EntryHeader> entry = DecodeEntryHeader(data, container_offset);
  if (!entry) return false;
  HeaderBuffer buffer;
  CHECK(data.starts_with(EncodeEntryHeader(*entry, container_offset, buffer)));
  return true;
}

// Overwrites a range of `data` and truncates it.
std::string CorruptBytes(std::string data, FuzzedDataProvider& input) {
  const std::string replacement = input.ConsumeRandomLengthString();
  data.replace(input.ConsumeIntegralInRange<size_t>(0, data.size()), replacement.size(),
               replacement);
  data.resize(data.size() - input.ConsumeIntegralInRange<size_t>(0, data.size()));
  return data;
}

void CheckContainerHeader(FuzzedDataProvider& input) {
  ContainerHeader header;
  input.ConsumeData(&header, sizeof(header));
  const std::string encoded = EncodeContainerHeader(header);
  const std::optional<ContainerHeader> decoded = DecodeContainerHeader(encoded);
  CHECK(decoded ? EncodeContainerHeader(*decoded) == encoded : ToInteger(header.log) >= kLogCount);
  CheckDecoders(CorruptBytes(encoded, input), 0);
}

void CheckEntryHeader(FuzzedDataProvider& input) {
  EntryHeader header;
  input.ConsumeData(&header.fields, sizeof(header.fields));
  const std::string metadata = input.ConsumeBytesAsString(header.fields.metadata_size);
  header.metadata = metadata;
  if (header.size() > kMaxEntryHeaderSize) return;
  header.checksums.resize(GetChecksumBlockCount(header.fields.payload_size));
  for (uint32_t& checksum : header.checksums) checksum = input.ConsumeIntegral<uint32_t>();
  const auto container_offset = input.ConsumeIntegral<uint32_t>();
  HeaderBuffer buffer;
  const std::string encoded(EncodeEntryHeader(header, container_offset, buffer));
  CHECK(CheckDecoders(encoded, container_offset));
  CHECK(!CheckDecoders(encoded, container_offset + 1));
  CheckDecoders(CorruptBytes(encoded, input), container_offset);
}

void CheckRawBytes(FuzzedDataProvider& input) {
  CheckDecoders(input.ConsumeRemainingBytesAsString(), 0);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  input.PickValueInArray({CheckContainerHeader, CheckEntryHeader, CheckRawBytes})(input);
  return 0;
}

}  // namespace epochfs
