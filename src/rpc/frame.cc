#include "rpc/frame.h"

#include <array>
#include <cstddef>

#include "base/checksum.h"
#include "base/metrics.h"
#include "rpc/hmac.h"

namespace epochfs {
namespace {

// Up to this size, copying a buffer is cheaper than a further element in the gathered write.
constexpr size_t kMaxCopiedBufferSize = 1 * kKiB;
constexpr size_t kReadBufferSize = 64 * kKiB;
// A longer remainder of a body is read directly into the frame's own buffer.
constexpr size_t kMinDirectReadSize = 16 * kKiB;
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
  header.header_crc = ComputeHeaderCrc(header);

  copied_bytes_.reserve(copied_bytes_.size() + sizeof(header) + message.size());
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
  if (!signer_) return;
  copied_bytes_.append(signer_->SignNextFrame(GetHeaderBytes(header), message, payload));
  size_ += kSignatureSize;
}

void FrameWriter::SealCopiedBytes() {
  if (copied_bytes_.empty()) return;
  buffers_.push_back(Bytes::FromString(std::exchange(copied_bytes_, {})));
}

Task<Status> FrameWriter::Flush(Connection& connection) {
  SealCopiedBytes();
  kSentBytes.Increment(std::exchange(size_, 0));
  const std::vector<Bytes> buffers = std::exchange(buffers_, {});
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
  body_ =
      MutableBytes(header_.message_size + header_.payload_size + (signer_ ? kSignatureSize : 0));
}

Status FrameDecoder::CheckHeader() const {
  if (header_.magic != kFrameMagic) {
    return MakeError(ErrorCode::kCorrupt, "the peer does not use the EpochFS protocol");
  }
  if (header_.protocol_version != kProtocolVersion) {
    return MakeError(ErrorCode::kCorrupt, "the peer has protocol_version={}; expected {}",
                     header_.protocol_version, kProtocolVersion);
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
  const Bytes body = std::exchange(body_, {}).Share();
  received_header_size_ = 0;
  received_body_size_ = 0;
  Frame frame{.header = header_,
              .message = body.Slice(0, header_.message_size),
              .payload = header_.payload_size > 0
                             ? body.Slice(header_.message_size, header_.payload_size)
                             : Bytes()};
  if (ComputeCrc32c(frame.message.view(), ComputeCrc32c(frame.payload.view())) !=
      header_.body_crc) {
    return MakeError(ErrorCode::kCorrupt, "checksum mismatch in a frame of {} bytes", body.size());
  }
  if (signer_ &&
      !AreSignaturesEqual(
          body.view().substr(body.size() - kSignatureSize),
          signer_->SignNextFrame(GetHeaderBytes(header_), frame.message.view(), {frame.payload}))) {
    return MakeError(ErrorCode::kCorrupt,
                     "signature mismatch in a frame of {} bytes: the traffic was altered",
                     body.size());
  }
  frames.push_back(std::move(frame));
  return {};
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
    frames_ = std::vector<Frame>();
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
