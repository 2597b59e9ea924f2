// FrameDecoder must give the same result however TCP splits a stream, and may accept only bytes
// that FrameWriter produces.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstddef>

#include "base/checksum.h"
#include "base/log.h"
#include "rpc/frame.h"

namespace epochfs {
namespace {

constexpr size_t kMaxBodySize = 8 * kKiB;

std::string_view GetHeaderBytes(const FrameHeader& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

// Mutation cannot find a checksum, so the input selects the checksums that are made valid.
std::string ConsumeFrame(FuzzedDataProvider& input) {
  FrameHeader header;
  input.ConsumeData(&header, sizeof(header));
  const std::string body = input.ConsumeBytesAsString(header.message_size + header.payload_size);
  if (input.ConsumeBool()) {
    const std::string_view message = std::string_view(body).substr(0, header.message_size);
    header.body_crc = ComputeCrc32c(message, ComputeCrc32c(body.substr(message.size())));
  }
  if (input.ConsumeBool()) {
    header.header_crc =
        ComputeCrc32c(GetHeaderBytes(header).substr(0, offsetof(FrameHeader, header_crc)));
  }
  return std::string(GetHeaderBytes(header)) + body;
}

// Returns whether `stream` is valid, and the size of the accepted frames.
std::pair<bool, size_t> DecodeStream(std::string_view stream, size_t read_size) {
  FrameDecoder decoder(kMaxBodySize);
  std::vector<Frame> frames;
  Status status;
  for (size_t offset = 0; status && offset < stream.size(); offset += read_size) {
    status = decoder.Decode(stream.substr(offset, read_size), frames);
  }
  std::string accepted_bytes;
  for (const auto& [header, message, payload] : frames) {
    CHECK(message.size() == header.message_size && payload.size() == header.payload_size);
    CHECK(ComputeCrc32c(message.view(), ComputeCrc32c(payload.view())) == header.body_crc);
    accepted_bytes.append(GetHeaderBytes(header)).append(message.view()).append(payload.view());
  }
  CHECK(stream.starts_with(accepted_bytes));
  return {status.has_value(), accepted_bytes.size()};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, UINT8_MAX);
  std::string stream;
  while (input.ConsumeBool()) stream += ConsumeFrame(input);
  stream += input.ConsumeRemainingBytesAsString();
  CHECK(DecodeStream(stream, read_size) == DecodeStream(stream, stream.size()));
  return 0;
}

}  // namespace epochfs
