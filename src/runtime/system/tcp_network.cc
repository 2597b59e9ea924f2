#include "runtime/system/tcp_network.h"

#include <absl/strings/numbers.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "runtime/system/completion.h"

namespace epochfs {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Socket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

constexpr size_t kMaxGatheredBufferCount = 64;  // Asio's limit for one system call.

Address FormatEndpoint(const tcp::endpoint& endpoint) {
  return fmt::format("{}:{}", endpoint.address().to_string(), endpoint.port());
}

std::unexpected<Error> MakeNetworkError(error_code error, std::string_view operation,
                                        const Address& address) {
  return MakeError(error == asio::error::connection_refused ? ErrorCode::kConnectionRefused
                                                            : ErrorCode::kUnavailable,
                   "{} {}: {}", operation, address, error.message());
}

struct HostAndPort {
  std::string host;
  uint16_t port;
};

Result<HostAndPort> ParseAddress(const Address& address) {
  const size_t separator = address.rfind(':');
  uint32_t port = 0;
  if (separator == 0 || separator == std::string::npos ||
      !absl::SimpleAtoi(address.substr(separator + 1), &port) || !std::in_range<uint16_t>(port)) {
    return MakeError(ErrorCode::kInvalidArgument, "address=\"{}\" is not host:port", address);
  }
  return HostAndPort{.host = address.substr(0, separator), .port = static_cast<uint16_t>(port)};
}

class TcpConnection final : public Connection {
 public:
  TcpConnection(Socket socket, tcp::endpoint peer)
      : socket_(std::move(socket)), peer_(std::move(peer)) {
    socket_.non_blocking(true);
    socket_.set_option(tcp::no_delay(true));
    socket_.set_option(Socket::keep_alive(true));  // Frees the sockets of machines that vanished.
  }

  Task<> WaitUntilReadable() override { return WaitUntilReady(Socket::wait_read); }

  Result<size_t> Read(std::span<char> buffer) override {
    error_code error;
    const size_t size = socket_.read_some(asio::buffer(buffer.data(), buffer.size()), error);
    if (!error || error == asio::error::would_block) return size;
    return MakeNetworkError(error, "read from", GetPeerAddress());
  }

  Task<Status> Write(std::span<const Bytes> buffers) override {
    size_t sent_size = 0;  // Counted from the start of `buffers`.
    while (!buffers.empty()) {
      error_code error;
      sent_size += WriteSome(buffers, sent_size, error);
      if (error == asio::error::would_block) {
        co_await WaitUntilReady(Socket::wait_write);
      } else if (error) {
        co_return MakeNetworkError(error, "write to", GetPeerAddress());
      }
      for (; !buffers.empty() && sent_size >= buffers[0].size(); buffers = buffers.subspan(1)) {
        sent_size -= buffers[0].size();
      }
    }
    co_return {};
  }

  Address GetPeerAddress() const override { return FormatEndpoint(peer_); }

 private:
  Task<> WaitUntilReady(Socket::wait_type type) {
    const Completion<error_code> ready;
    socket_.async_wait(type, ready.GetHandler());
    co_await ready.Wait();
  }

  size_t WriteSome(std::span<const Bytes> buffers, size_t first_offset, error_code& error) {
    boost::container::static_vector<asio::const_buffer, kMaxGatheredBufferCount> gathered;
    for (const Bytes& buffer : buffers.first(std::min(buffers.size(), kMaxGatheredBufferCount))) {
      gathered.emplace_back(buffer.data(), buffer.size());
    }
    gathered.front() += first_offset;
    return socket_.write_some(gathered, error);
  }

  Socket socket_;
  tcp::endpoint peer_;
};

class TcpListener final : public Listener {
 public:
  // Throws if `endpoint` cannot be bound.
  TcpListener(asio::io_context& context, const tcp::endpoint& endpoint)
      : acceptor_(context, endpoint, /*reuse_addr=*/true) {
    acceptor_.non_blocking(true);
  }

  Task<Result<std::unique_ptr<Connection>>> Accept() override {
    while (true) {
      error_code error;
      tcp::endpoint peer;
      Socket socket = acceptor_.accept(peer, error);
      if (!error) co_return std::make_unique<TcpConnection>(std::move(socket), peer);
      if (error != asio::error::would_block)
        co_return MakeNetworkError(error, "accept at", GetAddress());
      const Completion<error_code> readable;
      acceptor_.async_wait(Socket::wait_read, readable.GetHandler());
      co_await readable.Wait();
    }
  }

  Address GetAddress() const override { return FormatEndpoint(acceptor_.local_endpoint()); }

 private:
  asio::basic_socket_acceptor<tcp, asio::io_context::executor_type> acceptor_;
};

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(asio::io_context& context) : context_(context) {}

  Result<std::unique_ptr<Listener>> Listen(const Address& address) override {
    ASSIGN_OR_RETURN(const HostAndPort parsed, ParseAddress(address));
    try {
      const auto entries = tcp::resolver(context_).resolve(tcp::v4(), parsed.host, "");
      return std::make_unique<TcpListener>(
          context_, tcp::endpoint(entries->endpoint().address(), parsed.port));
    } catch (const boost::system::system_error& exception) {
      return MakeNetworkError(exception.code(), "listen at", address);
    }
  }

  Task<Result<std::unique_ptr<Connection>>> Connect(Address address) override {
    CO_ASSIGN_OR_RETURN(const tcp::endpoint endpoint, co_await ResolveAddress(address));
    Socket socket(context_);
    const Completion<error_code> connected;
    socket.async_connect(endpoint, connected.GetHandler());
    co_await connected.Wait();
    if (const auto& [error] = connected.arguments(); error) {
      co_return MakeNetworkError(error, "connect to", address);
    }
    co_return std::make_unique<TcpConnection>(std::move(socket), endpoint);
  }

 private:
  Task<Result<tcp::endpoint>> ResolveAddress(const Address& address) {
    CO_ASSIGN_OR_RETURN(const HostAndPort parsed, ParseAddress(address));
    // A numeric host does not need the thread that Asio's resolver starts.
    error_code parse_error;
    const auto numeric_host = asio::ip::make_address_v4(parsed.host, parse_error);
    if (!parse_error) co_return tcp::endpoint(numeric_host, parsed.port);

    tcp::resolver resolver(context_);
    const Completion<error_code, tcp::resolver::results_type> resolved;
    resolver.async_resolve(tcp::v4(), parsed.host, "", resolved.GetHandler());
    co_await resolved.Wait();
    const auto& [error, entries] = resolved.arguments();
    if (error) co_return MakeNetworkError(error, "resolve", address);
    co_return tcp::endpoint(entries->endpoint().address(), parsed.port);
  }

  asio::io_context& context_;
};

}  // namespace

std::unique_ptr<Network> CreateTcpNetwork(asio::io_context& context) {
  return std::make_unique<TcpNetwork>(context);
}

}  // namespace epochfs
