#include "runtime/system/tcp_network.h"

#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/container/static_vector.hpp>
#include <system_error>
#include <utility>

#include "runtime/system/host_resolver.h"

namespace epochfs {
namespace {

constexpr size_t kMaxGatheredBufferCount = 256;
constexpr Duration kMinDelayedAckTimeout = 40ms;  // Linux's TCP_DELACK_MIN.
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

struct Endpoint {
  sockaddr* data() { return reinterpret_cast<sockaddr*>(&address); }
  Address Format() const {
    std::array<char, INET_ADDRSTRLEN> host{};
    return fmt::format("{}:{}", inet_ntop(AF_INET, &address.sin_addr, host.data(), host.size()),
                       ntohs(address.sin_port));
  }

  sockaddr_in address{};
  socklen_t size = sizeof(address);
};

std::unexpected<Error> MakeNetworkError(int error_number, std::string_view operation,
                                        const Address& address) {
  return MakeError(
      error_number == ECONNREFUSED ? ErrorCode::kConnectionRefused : ErrorCode::kUnavailable,
      "{} {}: {}", operation, address, std::system_category().message(error_number));
}

Result<uint16_t> ParsePort(const Address& address) {
  const size_t separator = address.rfind(':');
  uint32_t port = 0;
  if (separator == 0 || separator == std::string::npos ||
      !absl::SimpleAtoi(address.substr(separator + 1), &port) || !std::in_range<uint16_t>(port)) {
    return MakeError(ErrorCode::kInvalidArgument, "address=\"{}\" is not host:port", address);
  }
  return port;
}

Endpoint MakeEndpoint(in_addr host, uint16_t port) {
  return {.address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = host}};
}

void SetOption(const FileDescriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof(value));
}

class TcpConnection final : public Connection {
 public:
  TcpConnection(Poller& poller, FileDescriptor socket, Endpoint peer)
      : socket_(std::move(socket)), peer_(peer), watcher_(poller, socket_.get()) {
    SetOption(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
    SetOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);  // Frees the sockets of vanished machines.
  }

  // Returns the errno value, or 0.
  Task<int> Connect() {
    SetOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 0);  // The first write completes the handshake.
    if (connect(socket_.get(), peer_.data(), peer_.size) != 0 && errno != EINPROGRESS) {
      co_return errno;
    }
    co_await watcher_.WaitUntilWritable();
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    co_return error_number;
  }

  Task<> WaitUntilReadable() override { return watcher_.WaitUntilReadable(); }

  Result<size_t> Read(std::span<char> buffer) override {
    if (buffer.empty()) return 0;
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size > 0) return size;
    const int error_number = errno;
    if (size == 0) {
      return MakeError(ErrorCode::kUnavailable, "read from {}: End of file", GetPeerAddress());
    }
    if (error_number == EAGAIN) return 0;
    return MakeNetworkError(error_number, "read from", GetPeerAddress());
  }

  Task<Status> Write(std::span<const Bytes> buffers) override {
    RestoreDelayedAcks();
    size_t sent_size = 0;  // Counted from the start of `buffers`.
    while (!buffers.empty()) {
      if (const ssize_t size = WriteSome(buffers, sent_size); size >= 0) {
        sent_size += size;
      } else if (const int error_number = errno; error_number != EAGAIN) {
        co_return MakeNetworkError(error_number, "write to", GetPeerAddress());
      } else {
        co_await watcher_.WaitUntilWritable();
      }
      for (; !buffers.empty() && sent_size >= buffers[0].size(); buffers = buffers.subspan(1)) {
        sent_size -= buffers[0].size();
      }
    }
    co_return {};
  }

  Address GetPeerAddress() const override { return peer_.Format(); }

 private:
  // After an idle period, Linux acknowledges the next message with a packet of its own, although
  // the following write could carry that acknowledgement.
  void RestoreDelayedAcks() {
    const auto now = std::chrono::steady_clock::now();
    if (now - std::exchange(last_write_time_, now) >= kMinDelayedAckTimeout)
      SetOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 0);
  }

  // Inlining it into a coroutine could move `vectors` from the stack into the frame.
  [[gnu::noinline]] ssize_t WriteSome(std::span<const Bytes> buffers, size_t first_offset) {
    boost::container::static_vector<iovec, kMaxGatheredBufferCount> vectors;
    for (const Bytes& buffer : buffers.first(std::min(buffers.size(), kMaxGatheredBufferCount))) {
      const std::string_view data = buffer.view().substr(std::exchange(first_offset, 0));
      vectors.push_back({.iov_base = const_cast<char*>(data.data()), .iov_len = data.size()});
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    return sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  }

  FileDescriptor socket_;
  Endpoint peer_;
  std::chrono::steady_clock::time_point last_write_time_;
  Poller::Watcher watcher_;
};

class TcpListener final : public Listener {
 public:
  TcpListener(Poller& poller, FileDescriptor socket, Endpoint endpoint)
      : poller_(poller),
        socket_(std::move(socket)),
        endpoint_(endpoint),
        watcher_(poller, socket_.get()) {}

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    while (true) {
      Endpoint peer;
      FileDescriptor socket(accept4(socket_.get(), peer.data(), &peer.size, kSocketFlags));
      if (socket.is_valid()) {
        co_return std::make_unique<TcpConnection>(poller_, std::move(socket), peer);
      }
      if (const int error_number = errno; error_number != EAGAIN && error_number != ECONNABORTED) {
        co_return MakeNetworkError(error_number, "accept at", GetAddress());
      }
      co_await watcher_.WaitUntilReadable();
    }
  }

  Address GetAddress() const override { return endpoint_.Format(); }

 private:
  Poller& poller_;
  FileDescriptor socket_;
  Endpoint endpoint_;
  Poller::Watcher watcher_;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(SystemRuntime& runtime, Poller& poller) : poller_(poller), resolver_(runtime) {}

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override {
    ASSIGN_OR_RETURN(const uint16_t port, ParsePort(address));
    ASSIGN_OR_RETURN(const in_addr host, LookUpHost(GetHost(address)));
    Endpoint endpoint = MakeEndpoint(host, port);
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
    if (!socket.is_valid()) return MakeNetworkError(errno, "listen at", address);
    SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (bind(socket.get(), endpoint.data(), endpoint.size) != 0 ||
        listen(socket.get(), SOMAXCONN) != 0 ||
        getsockname(socket.get(), endpoint.data(), &endpoint.size) != 0) {
      return MakeNetworkError(errno, "listen at", address);
    }
    // Accepted sockets inherit it, so their first response acknowledges the first request.
    SetOption(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
    return std::make_unique<TcpListener>(poller_, std::move(socket), endpoint);
  }

  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override {
    CO_ASSIGN_OR_RETURN(const uint16_t port, ParsePort(address));
    CO_ASSIGN_OR_RETURN(const in_addr host, co_await resolver_.ResolveHost(GetHost(address)));
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | kSocketFlags, 0));
    if (!socket.is_valid()) co_return MakeNetworkError(errno, "connect to", address);
    auto connection =
        std::make_unique<TcpConnection>(poller_, std::move(socket), MakeEndpoint(host, port));
    if (const int error_number = co_await connection->Connect()) {
      co_return MakeNetworkError(error_number, "connect to", address);
    }
    co_return connection;
  }

 private:
  Poller& poller_;
  HostResolver resolver_;
};

}  // namespace

std::unique_ptr<Network> CreateTcpNetwork(SystemRuntime& runtime, Poller& poller) {
  return std::make_unique<TcpNetwork>(runtime, poller);
}

}  // namespace epochfs
