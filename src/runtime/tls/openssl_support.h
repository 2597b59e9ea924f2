#pragma once

#include <openssl/bio.h>
#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace epochfs {

template <typename Object, auto kFree>
using OpenSslPointer = std::unique_ptr<Object, std::integral_constant<decltype(kFree), kFree>>;

// Returns the first error in this thread's queue, and clears the queue.
inline std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* const reason = ERR_reason_error_string(code);
  return reason == nullptr ? "connection closed" : reason;
}

inline std::string DrainMemoryBio(BIO* bio) {
  std::string data(BIO_ctrl_pending(bio), '\0');
  BIO_read(bio, data.data(), static_cast<int>(data.size()));
  return data;
}

}  // namespace epochfs
