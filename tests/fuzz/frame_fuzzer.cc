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
constexpr uint64_t kRekeySize = 100;

std::string_view GetHeaderBytes(const FrameHeader& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

// Without a `version`, the frames are those of a handshake.
std::optional<FrameCipher> CreateCipher(std::optional<ProtocolVersion> version) {
  if (!version) return std::nullopt;
  return FrameCipher(*version, "0123456789abcdef", kRekeySize);
}

uint32_t ComputeBodyCrc(std::string_view body, size_t message_size) {
  const std::string_view message = body.substr(0, message_size);
  return ComputeCrc32c(message, ComputeCrc32c(body.substr(message.size())));
}

// Only an encrypted frame uses `body_crc`.
std::string EncodeFrame(const FrameHeader& header, std::string body, uint32_t body_crc,
                        std::optional<FrameCipher>& cipher) {
  const std::string header_bytes(GetHeaderBytes(header));
  if (!cipher) return header_bytes + body;
  FrameCipher::Tag tag;
  if (cipher->is_encrypting()) {
    body.append(reinterpret_cast<const char*>(&body_crc), sizeof(body_crc));
    tag = cipher->EncryptNextFrame(header_bytes, std::array{std::string_view(body)}, body);
  } else {
    tag = cipher->SignNextFrame(std::array<std::string_view, 2>{header_bytes, body});
  }
  return (header_bytes + body).append(tag.data(), tag.size());
}

// Mutation cannot find a checksum or a tag, so the input selects those that are made valid.
std::string ConsumeFrame(FuzzedDataProvider& input, std::optional<FrameCipher>& cipher) {
  FrameHeader header;
  if (input.ConsumeBool()) {
    input.ConsumeData(&header, sizeof(header));
  } else {
    if (cipher) header.protocol_version = cipher->version();
    header.message_size = input.ConsumeIntegral<uint8_t>();
    header.payload_size = input.ConsumeIntegral<uint8_t>();
  }
  const std::string body = input.ConsumeBytesAsString(header.message_size + header.payload_size);
  if (input.ConsumeBool()) header.body_crc = ComputeBodyCrc(body, header.message_size);
  const uint32_t body_crc = header.body_crc;
  if (cipher && cipher->is_encrypting()) header.body_crc = 0;
  if (input.ConsumeBool()) {
    header.header_crc =
        ComputeCrc32c(GetHeaderBytes(header).substr(0, offsetof(FrameHeader, header_crc)));
  }
  std::string frame = EncodeFrame(header, body, body_crc, cipher);
  if (input.ConsumeBool()) frame[input.ConsumeIntegralInRange<size_t>(0, frame.size() - 1)] ^= 1;
  return frame;
}

// Returns whether `stream` is valid, and the size of the accepted frames.
std::pair<bool, size_t> DecodeStream(std::string_view stream, size_t read_size,
                                     std::optional<ProtocolVersion> version) {
  FrameDecoder decoder(kMaxBodySize, CreateCipher(version));
  std::vector<Frame> frames;
  Status status;
  for (size_t offset = 0; status && offset < stream.size(); offset += read_size) {
    status = decoder.Decode(stream.substr(offset, read_size), frames);
  }
  std::optional<FrameCipher> cipher = CreateCipher(version);
  std::string accepted_bytes;
  for (const auto& [header, message, payload] : frames) {
    CHECK(message.size() == header.message_size && payload.size() == header.payload_size);
    const std::string body = std::string(message.view()).append(payload.view());
    const uint32_t body_crc = ComputeBodyCrc(body, message.size());
    CHECK(version == ProtocolVersion::kEncrypted || body_crc == header.body_crc);
    CHECK(!version || version == header.protocol_version);
    accepted_bytes += EncodeFrame(header, body, body_crc, cipher);
  }
  CHECK(stream.starts_with(accepted_bytes));
  return {status.has_value(), accepted_bytes.size()};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, UINT8_MAX);
  const auto version = input.PickValueInArray<std::optional<ProtocolVersion>>(
      {std::nullopt, ProtocolVersion::kSigned, ProtocolVersion::kEncrypted});
  std::optional<FrameCipher> cipher = CreateCipher(version);
  std::string stream;
  while (input.ConsumeBool()) stream += ConsumeFrame(input, cipher);
  stream += input.ConsumeRemainingBytesAsString();
  CHECK(DecodeStream(stream, read_size, version) == DecodeStream(stream, stream.size(), version));
  return 0;
}

}  // namespace epochfs
