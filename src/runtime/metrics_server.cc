#include "runtime/metrics_server.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "runtime/accept_loop.h"
#include "runtime/descriptor_budget.h"

namespace epochfs {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::empty_body>;

constexpr Duration kRequestTimeout = 30s;
constexpr size_t kReadSize = 4 * kKiB;

// Beast's parser limits the header to 8 KiB.
Task<Result<Request>> ReadRequest(Connection& connection) {
  http::request_parser<http::empty_body> parser;
  boost::beast::flat_buffer buffer;
  while (!parser.is_header_done()) {
    co_await connection.WaitUntilReadable();
    char* const data = static_cast<char*>(buffer.prepare(kReadSize).data());
    CO_ASSIGN_OR_RETURN(const size_t size, connection.Read({data, kReadSize}));
    buffer.commit(size);
    boost::system::error_code error;
    buffer.consume(parser.put(buffer.data(), error));
    if (error && error != http::error::need_more) {
      co_return MakeError(ErrorCode::kInvalidArgument, "malformed HTTP request: {}",
                          error.message());
    }
  }
  co_return parser.release();
}

Bytes MakeResponse(const Result<Request>& request, const MetricsServer::BodySource& get_body) {
  http::response<http::string_body> response;
  if (!request) {
    response.result(http::status::bad_request);
    response.body() = request.error().message + "\n";
  } else if (request->method() == http::verb::get && request->target() == "/metrics") {
    response.body() = get_body();
  } else {
    response.result(http::status::not_found);
    response.body() = "only GET /metrics is served\n";
  }
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.keep_alive(false);
  response.prepare_payload();
  std::ostringstream stream;
  stream << response;
  return Bytes::FromString(std::move(stream).str());
}

Task<Status> ServeRequest(std::unique_ptr<Connection> connection,
                          const MetricsServer::BodySource& get_body) {
  const Bytes response = MakeResponse(co_await ReadRequest(*connection), get_body);
  co_return co_await connection->Write({&response, 1});
}

}  // namespace

Result<Address> MetricsServer::Listen(const Address& address) {
  return StartAcceptLoop(
      runtime_, network_, tasks_, address,
      [this] { return DescriptorBudget(runtime_).metrics_connection_count(); },
      [this](std::unique_ptr<Connection> connection, Event& /*authenticated*/) -> Task<> {
        co_await runtime_.RunWithTimeout(ServeRequest(std::move(connection), get_body_),
                                         kRequestTimeout);
      });
}

}  // namespace epochfs
