#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

struct evp_mac_ctx_st;

namespace epochfs {

inline constexpr size_t kSignatureSize = 16;

// Returns `data` as the type that OpenSSL takes.
inline const unsigned char* GetOctets(std::string_view data) {
  return reinterpret_cast<const unsigned char*>(data.data());
}

// HMAC-SHA256 with a precomputed key schedule. Copyable; each copy belongs to one thread.
class Hmac {
 public:
  explicit Hmac(std::string key) : key_(std::move(key)) {}
  Hmac(const Hmac& other) : key_(other.key_) {}
  Hmac& operator=(Hmac other) noexcept;

  const std::string& key() const { return key_; }
  // Returns the first kSignatureSize bytes of the HMAC of the concatenated `parts`.
  std::string Sign(std::initializer_list<std::string_view> parts) const;

 private:
  struct ContextDeleter {
    void operator()(evp_mac_ctx_st* context) const;
  };

  std::string key_;
  mutable std::unique_ptr<evp_mac_ctx_st, ContextDeleter> context_;  // Created at the first use.
};

// Compares in constant time.
bool AreSignaturesEqual(std::string_view left, std::string_view right);

}  // namespace epochfs
