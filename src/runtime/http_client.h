#pragma once

#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace epochfs {

struct HttpRequest {
  std::string method;
  std::string target;
  std::string body;  // JSON.
};

struct HttpResponse {
  static constexpr unsigned kOk = 200;

  unsigned status_code = 0;
  std::string body;
};

// An HTTP/1.1 client that keeps the connection of its latest successful request open.
class HttpClient {
 public:
  HttpClient(Runtime& runtime, Network& network) : runtime_(runtime), network_(network) {}

  // Sends `request` once. Any status code is a success. Fails with a transient error, or with
  // kUnauthenticated on a TLS network.
  Task<Result<HttpResponse>> Send(Address address, HttpRequest request, Duration timeout);

 private:
  Task<Result<HttpResponse>> Exchange(Address address, HttpRequest request);

  Runtime& runtime_;
  Network& network_;
  Address idle_address_;
  std::unique_ptr<Connection> idle_connection_;
};

}  // namespace epochfs
