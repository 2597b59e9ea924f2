#include "simulation/register_history.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace epochfs {

uint64_t RegisterHistory::BeginWrite() {
  ++time_;
  operations_by_value_.push_back({.write_begin_time = time_, .last_begin_time = time_});
  return operations_by_value_.size() - 1;
}

void RegisterHistory::EndWrite(uint64_t value, const Status& status) {
  Operations& operations = operations_by_value_[value];
  if (status) {
    operations.first_end_time = std::min(operations.first_end_time, ++time_);
  } else if (status.error().code == ErrorCode::kIo) {
    operations.eviction_time = ++time_;
  } else {
    operations.is_refused = true;
  }
  CheckValue(value);
}

void RegisterHistory::EndRead(uint64_t begin_time, uint64_t value) {
  ASSERT_LT(value, operations_by_value_.size()) << "value was never written to " << name_;
  Operations& operations = operations_by_value_[value];
  operations.last_begin_time = std::max(operations.last_begin_time, begin_time);
  operations.first_end_time = std::min(operations.first_end_time, ++time_);
  CheckValue(value);
}

bool RegisterHistory::MustPrecede(const Operations& first, const Operations& second) {
  return first.first_end_time < second.last_begin_time ||
         first.eviction_time < second.write_begin_time;
}

void RegisterHistory::CheckValue(uint64_t value) const {
  const Operations& operations = operations_by_value_[value];
  if (operations.first_end_time == UINT64_MAX) return;
  ASSERT_FALSE(operations.is_refused) << "refused value=" << value << " was read from " << name_;
  for (uint64_t other_value = 0; other_value < operations_by_value_.size(); ++other_value) {
    const Operations& other = operations_by_value_[other_value];
    if (other_value == value || other.first_end_time == UINT64_MAX) continue;
    ASSERT_FALSE(MustPrecede(operations, other) && MustPrecede(other, operations))
        << "value=" << value << " and other_value=" << other_value << " have no valid order in "
        << name_;
  }
}

}  // namespace epochfs
