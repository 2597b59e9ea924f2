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
  explicit HttpClient(Runtime& runtime) : runtime_(runtime) {}

  // Sends `request` once. Any status code is a success; a failure is a transient error.
  Task<Result<HttpResponse>> Send(Address address, HttpRequest request, Duration timeout);

 private:
  Task<Result<HttpResponse>> Exchange(Address address, HttpRequest request);

  Runtime& runtime_;
  Address idle_address_;
  std::unique_ptr<Connection> idle_connection_;
};

}  // namespace epochfs
