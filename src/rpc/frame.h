// The wire format of RPC. A frame is a FrameHeader, a message and a payload. After the
// handshake, a FrameCipher protects each frame:
//   protocol 3: header, message, payload, tag
//   protocol 4: header, encrypted(message, payload, body CRC), tag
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
#include "rpc/frame_cipher.h"
#include "rpc/method.h"
#include "runtime/network.h"

namespace epochfs {

inline constexpr std::array<char, 3> kFrameMagic = {'E', 'F', 'S'};

enum class FrameType : uint8_t {
  kHandshake = 1,  // See handshake.h.
  kIdentity,       // The message is the ticket of `instance_id`. Precedes its first request.
  kRequest,
  kResponse,         // If `error_code` is set, the message is the error's text.
  kPing,             // The server answers with the same frame.
  kCancel,           // The caller no longer waits for the response to `call_id`.
  kPartialResponse,  // Precedes the response. Sent only if the request's message has asked for it.
};

// Asks the server to poll; see runtime/busy_poll_policy.h. Servers before 0.3.0 ignore it.
inline constexpr auto kLatencyBoundMark = static_cast<ErrorCode>(1);

// In every version, a header has at least 40 bytes and starts with the magic and the version.
struct FrameHeader {
  std::array<char, 3> magic = kFrameMagic;
  ProtocolVersion protocol_version = ProtocolVersion::kSigned;  // A FrameCipher overrides it.
  FrameType type{};
  ErrorCode error_code{};  // In a request: 0 or kLatencyBoundMark.
  uint16_t method_id = 0;
  uint64_t call_id = 0;
  InstanceId instance_id{};
  // FrameWriter sets the remaining fields.
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint32_t body_crc = 0;    // Covers the payload and then the message. 0 if they are encrypted.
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
  // Only the frames of the handshake have no `cipher`.
  explicit FrameWriter(std::optional<FrameCipher> cipher = std::nullopt)
      : cipher_(std::move(cipher)) {}

  // Applies to the frames that are added later.
  void set_cipher(FrameCipher cipher) { cipher_.emplace(std::move(cipher)); }
  // Copies `message` and small payload buffers, and references the large ones unless it encrypts
  // them. `payload_crc` is the CRC32C of `payload`, if the caller has it.
  void AddFrame(FrameHeader header, std::string_view message = {}, const BytesList& payload = {},
                std::optional<uint32_t> payload_crc = std::nullopt);
  // Sends the frames added so far. More may be added while it runs.
  Task<Status> Flush(Connection& connection);
  // The bytes added since the last Flush started.
  size_t size() const { return size_; }

 private:
  void AddEncryptedFrame(FrameHeader header, std::string_view message, const BytesList& payload);
  void SealCopiedBytes();

  std::optional<FrameCipher> cipher_;
  absl::InlinedVector<Bytes, 3> buffers_;  // Enough for one frame with a large payload.
  std::string copied_bytes_;               // Follows buffers_.
  size_t size_ = 0;
};

// Splits a byte stream into verified frames. Holds no buffer between frames.
class FrameDecoder {
 public:
  // `max_body_size` limits a frame's message and payload together. Only the frames of the handshake
  // have no `cipher`, and they may have any supported protocol version.
  explicit FrameDecoder(size_t max_body_size, std::optional<FrameCipher> cipher = std::nullopt)
      : max_body_size_(max_body_size), cipher_(std::move(cipher)) {}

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
  // Decrypts `body` if it is encrypted, and checks its tag and its CRC.
  Status VerifyBody(std::span<char> body, const Frame& frame);

  size_t max_body_size_;
  std::optional<FrameCipher> cipher_;
  FrameHeader header_;
  size_t received_header_size_ = 0;
  MutableBytes body_;  // Includes the encrypted CRC and the tag.
  size_t received_body_size_ = 0;
  size_t max_immediate_payload_size_ = kMaxFrameSize;
  std::optional<std::string> deferred_data_;  // The bytes that followed header_.
};

// Reads frames from a connection.
class FrameReader {
 public:
  FrameReader(Connection& connection, FrameCipher cipher)
      : connection_(connection), decoder_(kMaxFrameSize, std::move(cipher)) {}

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
