#include "rpc/frame.h"

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstring>

#include "base/checksum.h"
#include "base/metrics.h"
#include "rpc/hmac.h"

namespace epochfs {
namespace {

// Up to this size, copying a buffer is cheaper than a further element in the gathered write.
constexpr size_t kMaxCopiedBufferSize = 1 * kKiB;
constexpr size_t kCrcSize = sizeof(FrameHeader::body_crc);
constexpr size_t kReadBufferSize = 64 * kKiB;
// A longer remainder of a body is read directly into the frame's own buffer.
constexpr size_t kMinDirectReadSize = 16 * kKiB;
// An idle connection keeps the memory for this many decoded frames.
constexpr size_t kMaxRetainedFrameCount = 2;
// One connection yields to the others after this many bytes.
constexpr size_t kMaxReadSizePerWakeup = 1 * kMiB;

const Counter kSentBytes("epochfs_rpc_sent_bytes_total", "Bytes of RPC frames sent.");
const Counter kReceivedBytes("epochfs_rpc_received_bytes_total", "Bytes of RPC frames received.");

std::string_view GetHeaderBytes(const FrameHeader& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

uint32_t ComputeHeaderCrc(const FrameHeader& header) {
  return ComputeCrc32c(GetHeaderBytes(header).substr(0, offsetof(FrameHeader, header_crc)));
}

// Returns `parts`, followed by the buffers of `payload`.
auto ListParts(std::initializer_list<std::string_view> parts, const BytesList& payload) {
  absl::InlinedVector<std::string_view, 4> all_parts(parts);
  for (const Bytes& bytes : payload) all_parts.push_back(bytes.view());
  return all_parts;
}

uint32_t ComputePayloadCrc(const BytesList& payload) {
  uint32_t crc = 0;
  for (const Bytes& bytes : payload) crc = ComputeCrc32c(bytes.view(), crc);
  return crc;
}

}  // namespace

Status Frame::GetStatus() const {
  if (header.error_code == ErrorCode{}) return {};
  return std::unexpected(Error{header.error_code, std::string(message.view())});
}

Status CheckFrameSize(const MethodInfo& method, size_t body_size) {
  if (body_size <= kMaxFrameSize) return {};
  return MakeError(ErrorCode::kTooLarge, "{} frame of {} bytes exceeds the limit of {}",
                   method.name, body_size, kMaxFrameSize);
}

void FrameWriter::AddFrame(FrameHeader header, std::string_view message, const BytesList& payload,
                           std::optional<uint32_t> payload_crc) {
  header.message_size = message.size();
  header.payload_size = GetTotalSize(payload);
  header.body_crc = ComputeCrc32c(message, payload_crc ? *payload_crc : ComputePayloadCrc(payload));
  if (cipher_) header.protocol_version = cipher_->version();
  if (cipher_ && cipher_->is_encrypting()) {
    AddEncryptedFrame(header, message, payload);
    return;
  }
  header.header_crc = ComputeHeaderCrc(header);

  copied_bytes_.reserve(copied_bytes_.size() + sizeof(header) + message.size() + kSignatureSize);
  copied_bytes_.append(GetHeaderBytes(header)).append(message);
  for (const Bytes& bytes : payload) {
    if (bytes.size() <= kMaxCopiedBufferSize) {
      copied_bytes_.append(bytes.view());
    } else {
      SealCopiedBytes();
      buffers_.push_back(bytes);
    }
  }
  size_ += sizeof(header) + header.message_size + header.payload_size;
  if (!cipher_) return;
  const FrameCipher::Tag tag =
      cipher_->SignNextFrame(ListParts({GetHeaderBytes(header), message}, payload));
  copied_bytes_.append(tag.data(), tag.size());
  size_ += kSignatureSize;
}

// Encrypts into a new buffer, because the requests to several replicas share one payload.
void FrameWriter::AddEncryptedFrame(FrameHeader header, std::string_view message,
                                    const BytesList& payload) {
  const uint32_t body_crc = std::exchange(header.body_crc, 0);
  header.header_crc = ComputeHeaderCrc(header);
  const size_t body_size = message.size() + header.payload_size + kCrcSize;
  const size_t frame_size = sizeof(header) + body_size + kSignatureSize;
  // A large frame has its own buffer, which no later frame reallocates.
  const bool is_large = body_size > kMaxCopiedBufferSize;
  if (is_large) SealCopiedBytes();
  auto body_parts = ListParts({message}, payload);
  body_parts.emplace_back(reinterpret_cast<const char*>(&body_crc), kCrcSize);
  const size_t total_size = copied_bytes_.size() + frame_size;
  copied_bytes_.resize_and_overwrite(total_size, [&](char* buffer, size_t /*capacity*/) {
    const std::span frame = std::span(buffer, total_size).last(frame_size);
    std::memcpy(frame.data(), &header, sizeof(header));
    const FrameCipher::Tag tag = cipher_->EncryptNextFrame(
        GetHeaderBytes(header), body_parts, frame.subspan(sizeof(header), body_size));
    std::memcpy(frame.last(tag.size()).data(), tag.data(), tag.size());
    return total_size;
  });
  if (is_large) SealCopiedBytes();
  size_ += frame_size;
}

void FrameWriter::SealCopiedBytes() {
  if (copied_bytes_.empty()) return;
  buffers_.push_back(Bytes::FromString(std::exchange(copied_bytes_, {})));
}

Task<Status> FrameWriter::Flush(Connection& connection) {
  SealCopiedBytes();
  kSentBytes.Increment(std::exchange(size_, 0));
  const auto buffers = std::exchange(buffers_, {});
  co_return co_await connection.Write(buffers);
}

Status FrameDecoder::Decode(std::string_view data, std::vector<Frame>& frames) {
  while (!data.empty()) {
    if (received_header_size_ < sizeof(header_)) {
      const size_t size = data.copy(reinterpret_cast<char*>(&header_) + received_header_size_,
                                    sizeof(header_) - received_header_size_);
      data.remove_prefix(size);
      received_header_size_ += size;
      if (received_header_size_ < sizeof(header_)) break;
      RETURN_IF_ERROR(CheckHeader());
      if (header_.payload_size > max_immediate_payload_size_) {
        deferred_data_.emplace(data);
        break;
      }
      AllocateBody();
    }
    const std::span<char> missing_body = GetMissingBody();
    const size_t size = data.copy(missing_body.data(), missing_body.size());
    data.remove_prefix(size);
    RETURN_IF_ERROR(CommitBody(size, frames));
  }
  return {};
}

Status FrameDecoder::ResumeDecoding(std::vector<Frame>& frames) {
  AllocateBody();
  return Decode(std::exchange(deferred_data_, std::nullopt).value_or(""), frames);
}

void FrameDecoder::AllocateBody() {
  size_t size = header_.message_size + header_.payload_size;
  if (cipher_) size += kSignatureSize + (cipher_->is_encrypting() ? kCrcSize : 0);
  body_ = MutableBytes(size);
}

Status FrameDecoder::CheckHeader() const {
  if (header_.magic != kFrameMagic) {
    return MakeError(ErrorCode::kCorrupt, "the peer does not use the EpochFS protocol");
  }
  const ProtocolVersion version = header_.protocol_version;
  if (version != ProtocolVersion::kSigned && version != ProtocolVersion::kEncrypted) {
    return MakeError(ErrorCode::kCorrupt, "the peer has protocol_version={}; expected {} or {}",
                     version, ProtocolVersion::kSigned, ProtocolVersion::kEncrypted);
  }
  if (cipher_ && version != cipher_->version()) {
    return MakeError(ErrorCode::kCorrupt, "a frame has protocol_version={}; the handshake had {}",
                     version, cipher_->version());
  }
  if (header_.header_crc != ComputeHeaderCrc(header_)) {
    return MakeError(ErrorCode::kCorrupt, "frame header checksum mismatch");
  }
  const uint64_t body_size = uint64_t{header_.message_size} + header_.payload_size;
  if (body_size > max_body_size_) {
    return MakeError(ErrorCode::kCorrupt, "frame of {} bytes exceeds the limit of {}", body_size,
                     max_body_size_);
  }
  return {};
}

std::span<char> FrameDecoder::GetMissingBody() const {
  return std::span(body_.data(), body_.size()).subspan(received_body_size_);
}

Status FrameDecoder::CommitBody(size_t size, std::vector<Frame>& frames) {
  received_body_size_ += size;
  if (received_body_size_ < body_.size()) return {};
  const MutableBytes buffer = std::exchange(body_, {});
  const Bytes body = buffer.Share();
  received_header_size_ = 0;
  received_body_size_ = 0;
  Frame frame{.header = header_,
              .message = body.Slice(0, header_.message_size),
              .payload = header_.payload_size > 0
                             ? body.Slice(header_.message_size, header_.payload_size)
                             : Bytes()};
  RETURN_IF_ERROR(VerifyBody({buffer.data(), buffer.size()}, frame));
  frames.push_back(std::move(frame));
  return {};
}

Status FrameDecoder::VerifyBody(std::span<char> body, const Frame& frame) {
  uint32_t expected_crc = header_.body_crc;
  if (cipher_) {
    const std::string_view header = GetHeaderBytes(header_);
    const std::span<char> content = body.first(body.size() - kSignatureSize);
    const FrameCipher::Tag tag =
        cipher_->is_encrypting()
            ? cipher_->DecryptNextFrame(header, content)
            : cipher_->SignNextFrame(std::array{header, std::string_view(content)});
    if (!AreSignaturesEqual(std::string_view(body.last(kSignatureSize)), std::string_view(tag))) {
      return MakeError(ErrorCode::kCorrupt,
                       "signature mismatch in a frame of {} bytes: the traffic was altered",
                       body.size());
    }
    if (cipher_->is_encrypting())
      std::memcpy(&expected_crc, content.last(kCrcSize).data(), kCrcSize);
  }
  if (ComputeCrc32c(frame.message.view(), ComputeCrc32c(frame.payload.view())) == expected_crc) {
    return {};
  }
  return MakeError(ErrorCode::kCorrupt, "checksum mismatch in a frame of {} bytes", body.size());
}

void FrameReader::RequireReservations(size_t max_unreserved_size,
                                      std::function<Task<Status>(size_t)> reserve_memory) {
  decoder_.DeferPayloadsAbove(max_unreserved_size);
  reserve_memory_ = std::move(reserve_memory);
}

Task<Result<Frame>> FrameReader::ReadFrame() {
  while (frames_.empty()) {
    CO_RETURN_IF_ERROR(stream_status_);
    if (const size_t payload_size = decoder_.GetDeferredPayloadSize(); payload_size > 0) {
      stream_status_ = co_await reserve_memory_(payload_size);
      if (stream_status_) stream_status_ = decoder_.ResumeDecoding(frames_);
      continue;
    }
    co_await connection_.WaitUntilReadable();
    stream_status_ = ReadAvailableBytes();
  }
  Frame frame = std::move(frames_[next_frame_index_++]);
  if (next_frame_index_ == frames_.size()) {
    frames_.clear();
    if (frames_.capacity() > kMaxRetainedFrameCount) frames_.shrink_to_fit();
    next_frame_index_ = 0;
  }
  co_return frame;
}

// Inlining it into a coroutine could move `read_buffer` from the stack into every reader's frame.
[[gnu::noinline]] Status FrameReader::ReadAvailableBytes() {
  std::array<char, kReadBufferSize> read_buffer;
  for (size_t total_size = 0; total_size < kMaxReadSizePerWakeup;) {
    const bool is_direct = decoder_.GetMissingBody().size() >= kMinDirectReadSize;
    const std::span<char> buffer = is_direct ? decoder_.GetMissingBody() : read_buffer;
    ASSIGN_OR_RETURN(const size_t size, connection_.Read(buffer));
    kReceivedBytes.Increment(size);
    RETURN_IF_ERROR(is_direct ? decoder_.CommitBody(size, frames_)
                              : decoder_.Decode({buffer.data(), size}, frames_));
    if (size < buffer.size() || decoder_.GetDeferredPayloadSize() > 0) break;
    total_size += size;
  }
  return {};
}

}  // namespace epochfs
