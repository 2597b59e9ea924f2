#include "fuse/session/device_reader.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <cstring>

#include "base/file_descriptor.h"
#include "fuse/session/kernel_messages.h"

namespace epochfs::fuse {
namespace {

// A socket stands for /dev/fuse. No request is read between two calls of ReceiveOpcodes, as while
// the receiver threads get no CPU time.
class DeviceReaderTest : public testing::Test {
 protected:
  DeviceReaderTest() {
    std::array<int, 2> sockets{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, sockets.data()), 0);
    kernel_ = FileDescriptor(sockets[0]);
    device_ = FileDescriptor(sockets[1]);
    reader_.emplace(*runtime_, device_.get(), FUSE_ROOT_ID, /*responder=*/nullptr, colocation_);
  }

  void SendRequest(uint32_t opcode) {
    const Bytes message = MakeRequest(opcode, /*request_id=*/1);
    EXPECT_EQ(write(kernel_.get(), message.data(), message.size()), message.size());
  }
  std::vector<uint32_t> ReceiveOpcodes() {
    std::vector<uint32_t> opcodes;
    for (const Bytes& message : reader_->ReceiveRequests().messages) {
      fuse_in_header header{};
      std::memcpy(&header, message.data(), sizeof(header));
      opcodes.push_back(header.opcode);
    }
    return opcodes;
  }

  const std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::Create();
  FileDescriptor kernel_;
  FileDescriptor device_;
  CallerColocation colocation_{*runtime_, GetProcInspector()};
  std::optional<DeviceReader> reader_;
};

TEST_F(DeviceReaderTest, MarkerFollowsAReleaseThatNoThreadHasRead) {
  SendRequest(FUSE_FLUSH);
  SendRequest(FUSE_RELEASE);
  EXPECT_TRUE(reader_->HasUnreadRequests());
  reader_->AddMarker(MakeRequest(kMarkerOpcode, /*request_id=*/1));
  EXPECT_EQ(ReceiveOpcodes(), (std::vector<uint32_t>{FUSE_FLUSH, FUSE_RELEASE, kMarkerOpcode}));
  EXPECT_FALSE(reader_->HasUnreadRequests());
}

TEST_F(DeviceReaderTest, MarkerOfAnEmptyQueuePrecedesLaterRequests) {
  reader_->AddMarker(MakeRequest(kMarkerOpcode, /*request_id=*/1));
  SendRequest(FUSE_RELEASE);
  EXPECT_EQ(ReceiveOpcodes(), (std::vector<uint32_t>{kMarkerOpcode, FUSE_RELEASE}));
}

}  // namespace
}  // namespace epochfs::fuse
