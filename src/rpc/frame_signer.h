#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace epochfs {

// Signs the frames of one direction of one connection with AES-128-GMAC. The nonce is the frame's
// index, so a frame that is repeated, omitted or reordered has a wrong signature too.
class FrameSigner {
 public:
  // `key` has kSignatureSize bytes, and signs no other stream.
  explicit FrameSigner(std::string_view key);

  // Returns the kSignatureSize bytes that follow the next frame.
  std::string SignNextFrame(std::string_view header, std::string_view message,
                            const BytesList& payload);

 private:
  struct Context;
  struct ContextDeleter {
    void operator()(Context* context) const;
  };

  std::unique_ptr<Context, ContextDeleter> context_;
  uint64_t frame_index_ = 0;
};

}  // namespace epochfs
