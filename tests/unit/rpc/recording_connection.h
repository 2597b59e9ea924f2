#pragma once

#include "runtime/network.h"

namespace epochfs {

class RecordingConnection final : public Connection {
 public:
  Task<> WaitUntilReadable() override { co_return; }
  Result<size_t> Read(std::span<char> /*buffer*/) override { return 0; }
  Task<Status> Write(std::span<const Bytes> buffers) override {
    written.insert(written.end(), buffers.begin(), buffers.end());
    co_return {};
  }
  Address GetPeerAddress() const override { return {}; }

  BytesList written;
};

}  // namespace epochfs
