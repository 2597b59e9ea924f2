// The wire format of RPC. A frame is a FrameHeader, a message and a payload. After the
// handshake, a signature of all three follows.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "rpc/frame_signer.h"
#include "rpc/method.h"
#include "runtime/network.h"

namespace epochfs {

inline constexpr std::array<char, 3> kFrameMagic = {'E', 'F', 'S'};
// Covers frames, the handshake, method ids, error codes and every message. In every version, a
// header has at least 40 bytes and starts with the magic and the version.
inline constexpr uint8_t kProtocolVersion = 3;

enum class FrameType : uint8_t {
  kHandshake = 1,  // See handshake.h.
  kIdentity,       // The message is the ticket of `instance_id`. Precedes its first request.
  kRequest,
  kResponse,  // If `error_code` is set, the message is the error's text.
  kPing,      // The server answers with the same frame.
  kCancel,    // The caller no longer waits for the response to `call_id`.
};

struct FrameHeader {
  std::array<char, 3> magic = kFrameMagic;
  uint8_t protocol_version = kProtocolVersion;
  FrameType type{};
  ErrorCode error_code{};
  uint16_t method_id = 0;
  uint64_t call_id = 0;
  InstanceId instance_id{};
  // FrameWriter sets the remaining fields.
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint32_t body_crc = 0;    // Covers the payload and then the message.
  uint32_t header_crc = 0;  // Covers the fields above.
};
static_assert(sizeof(FrameHeader) == 40 && std::endian::native == std::endian::little);

// The limit on the instances that announce their identity over one connection.
inline constexpr size_t kMaxInstanceCountPerConnection = 65536;

// A received frame. It has a buffer of its own, so keeping it retains no other frame.
struct Frame {
  FrameHeader header;
  Bytes message;
  Bytes payload;

  // Returns the error that the frame carries, if any.
  Status GetStatus() const;
};

// Fails with kTooLarge if `body_size` exceeds kMaxFrameSize.
Status CheckFrameSize(const MethodInfo& method, size_t body_size);

// Encodes frames, and sends all that have accumulated in one gathered write.
class FrameWriter {
 public:
  // Only the frames of the handshake have no `signer`.
  explicit FrameWriter(std::optional<FrameSigner> signer = std::nullopt)
      : signer_(std::move(signer)) {}

  // Copies `message` and small payload buffers, and references the large ones. `payload_crc` is
  // the CRC32C of `payload`, if the caller has it.
  void AddFrame(FrameHeader header, std::string_view message = {}, const BytesList& payload = {},
                std::optional<uint32_t> payload_crc = std::nullopt);
  // Sends the frames added so far. More may be added while it runs.
  Task<Status> Flush(Connection& connection);
  // The bytes added since the last Flush started.
  size_t size() const { return size_; }

 private:
  void SealCopiedBytes();

  std::optional<FrameSigner> signer_;
  std::vector<Bytes> buffers_;
  std::string copied_bytes_;  // Follows buffers_.
  size_t size_ = 0;
};

// Splits a byte stream into verified frames. Holds no buffer between frames.
class FrameDecoder {
 public:
  // `max_body_size` limits a frame's message and payload together. Only the frames of the handshake
  // have no `signer`.
  explicit FrameDecoder(size_t max_body_size, std::optional<FrameSigner> signer = std::nullopt)
      : max_body_size_(max_body_size), signer_(std::move(signer)) {}

  // Consumes `data` and appends the completed frames. After an error the stream is unusable.
  Status Decode(std::string_view data, std::vector<Frame>& frames);
  // The unfilled rest of the current frame's body. The caller may fill its first `size` bytes
  // directly, and then calls CommitBody.
  std::span<char> GetMissingBody() const;
  Status CommitBody(size_t size, std::vector<Frame>& frames);

  // Makes Decode stop before it allocates a body whose payload exceeds `payload_size`. The caller
  // must then call ResumeDecoding before it passes more data.
  void DeferPayloadsAbove(size_t payload_size) { max_immediate_payload_size_ = payload_size; }
  // Returns 0 unless decoding has stopped.
  size_t GetDeferredPayloadSize() const { return deferred_data_ ? header_.payload_size : 0; }
  Status ResumeDecoding(std::vector<Frame>& frames);

 private:
  Status CheckHeader() const;
  void AllocateBody();

  size_t max_body_size_;
  std::optional<FrameSigner> signer_;
  FrameHeader header_;
  size_t received_header_size_ = 0;
  MutableBytes body_;  // Includes the signature.
  size_t received_body_size_ = 0;
  size_t max_immediate_payload_size_ = kMaxFrameSize;
  std::optional<std::string> deferred_data_;  // The bytes that followed header_.
};

// Reads frames from a connection.
class FrameReader {
 public:
  FrameReader(Connection& connection, FrameSigner signer)
      : connection_(connection), decoder_(kMaxFrameSize, std::move(signer)) {}

  // ReadFrame awaits `reserve_memory(payload_size)` before it allocates a payload above
  // `max_unreserved_size`. The next frame that it returns has that payload.
  void RequireReservations(size_t max_unreserved_size,
                           std::function<Task<Status>(size_t)> reserve_memory);
  // Returns every frame that precedes an error before it returns that error.
  Task<Result<Frame>> ReadFrame();

 private:
  Status ReadAvailableBytes();

  Connection& connection_;
  FrameDecoder decoder_;
  std::function<Task<Status>(size_t)> reserve_memory_;
  std::vector<Frame> frames_;
  size_t next_frame_index_ = 0;
  Status stream_status_;
};

}  // namespace epochfs
