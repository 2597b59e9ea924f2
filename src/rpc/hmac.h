#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace epochfs {

inline constexpr size_t kSignatureSize = 16;

// Returns `data` as the type that C libraries take.
inline const unsigned char* GetOctets(std::string_view data) {
  return reinterpret_cast<const unsigned char*>(data.data());
}

// HMAC-SHA256.
class Hmac {
 public:
  explicit Hmac(std::string key) : key_(std::move(key)) {}

  const std::string& key() const { return key_; }
  // Returns the first kSignatureSize bytes of the HMAC of the concatenated `parts`.
  std::string Sign(std::initializer_list<std::string_view> parts) const;

 private:
  std::string key_;
};

// Compares in constant time.
bool AreSignaturesEqual(std::string_view left, std::string_view right);

}  // namespace epochfs
