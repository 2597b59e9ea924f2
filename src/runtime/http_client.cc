#include "runtime/http_client.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

namespace epochfs {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxResponseSize = 1024 * kMiB;
constexpr size_t kReadSize = 64 * kKiB;

std::string SerializeRequest(const Address& address, HttpRequest request) {
  http::request<http::string_body> message(http::string_to_verb(request.method), request.target,
                                           /*version=*/11, std::move(request.body));
  message.set(http::field::host, address);
  message.set(http::field::content_type, "application/json");
  message.prepare_payload();
  std::ostringstream stream;
  stream << message;
  return std::move(stream).str();
}

Task<Result<HttpResponse>> ReadResponse(Connection& connection) {
  http::response_parser<http::string_body> parser;
  parser.eager(true);
  parser.body_limit(kMaxResponseSize);
  const MutableBytes buffer(kReadSize);
  std::string unparsed;
  while (!parser.is_done()) {
    co_await connection.WaitUntilReadable();
    CO_ASSIGN_OR_RETURN(const size_t byte_count, connection.Read({buffer.data(), buffer.size()}));
    if (byte_count == 0) continue;
    unparsed.append(buffer.data(), byte_count);
    boost::beast::error_code error;
    unparsed.erase(0, parser.put(boost::asio::buffer(unparsed), error));
    if (error && error != http::error::need_more) {
      co_return MakeError(ErrorCode::kUnavailable, "invalid HTTP response: {}", error.message());
    }
  }
  co_return HttpResponse{.status_code = parser.get().result_int(),
                         .body = std::move(parser.get().body())};
}

// False if the server has closed the connection, as at its restart.
bool IsIdle(Connection& connection) {
  char byte = 0;
  const Result<size_t> byte_count = connection.Read({&byte, 1});
  return byte_count && *byte_count == 0;
}

}  // namespace

Task<Result<HttpResponse>> HttpClient::Send(Address address, HttpRequest request,
                                            Duration timeout) {
  auto response = co_await runtime_.RunWithTimeout(Exchange(address, std::move(request)), timeout);
  if (response) co_return *std::move(response);
  co_return MakeError(ErrorCode::kTimeout, "no HTTP response from {} within {} s", address,
                      ToSeconds(timeout));
}

Task<Result<HttpResponse>> HttpClient::Exchange(Address address, HttpRequest request) {
  std::unique_ptr<Connection> connection = std::move(idle_connection_);
  if (connection == nullptr || idle_address_ != address || !IsIdle(*connection)) {
    CO_ASSIGN_OR_RETURN(connection, co_await network_.Connect(address));
  }
  const std::array buffers = {Bytes::FromString(SerializeRequest(address, std::move(request)))};
  CO_RETURN_IF_ERROR(co_await connection->Write(buffers));
  CO_ASSIGN_OR_RETURN(HttpResponse response, co_await ReadResponse(*connection));
  idle_address_ = std::move(address);
  idle_connection_ = std::move(connection);
  co_return response;
}

}  // namespace epochfs
