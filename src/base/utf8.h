#pragma once

#include <boost/locale/utf.hpp>
#include <string_view>

namespace epochfs {

// Returns whether `text` is valid by RFC 3629, which excludes overlong forms and surrogates.
inline bool IsValidUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* position = text.begin(); position != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) return false;
  }
  return true;
}

}  // namespace epochfs
