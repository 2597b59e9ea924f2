// Checks online that a register with concurrent writers is linearizable.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace epochfs {

// Each write stores a unique value, so each read identifies its write. The history is linearizable
// unless two values must each precede the other. A violation fails the test. The initial value is
// 0.
class RegisterHistory {
 public:
  explicit RegisterHistory(std::string name) : name_(std::move(name)) {}

  // Returns the value to write. A write that never ends may take effect at any later time.
  uint64_t BeginWrite();
  // After kIo the write may still take effect, but not after a write that begins later. After any
  // other error it must never be read.
  void EndWrite(uint64_t value, const Status& status);
  // Returns the `begin_time` for EndRead.
  uint64_t BeginRead() { return ++time_; }
  void EndRead(uint64_t begin_time, uint64_t value);

 private:
  // The write of one value and the reads that returned it.
  struct Operations {
    uint64_t write_begin_time = 0;
    uint64_t last_begin_time = 0;
    uint64_t first_end_time = UINT64_MAX;
    uint64_t eviction_time = UINT64_MAX;  // When the write returned kIo.
    bool is_refused = false;
  };

  static bool MustPrecede(const Operations& first, const Operations& second);
  void CheckValue(uint64_t value) const;

  std::string name_;
  uint64_t time_ = 0;  // Counts events.
  std::vector<Operations> operations_by_value_ = {{.first_end_time = 0}};
};

}  // namespace epochfs
