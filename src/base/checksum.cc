#include "base/checksum.h"

#include <isa-l/crc.h>

#include <utility>

#include "base/log.h"

namespace epochfs {

uint32_t ComputeCrc32c(std::string_view data, uint32_t previous_crc) {
  CHECK(std::in_range<int>(data.size()), "size={}", data.size());
  // ISA-L only reads the buffer, although its parameter is not const.
  auto* buffer = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(buffer, static_cast<int>(data.size()), ~previous_crc);
}

}  // namespace epochfs
