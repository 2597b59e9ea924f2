#include "base/rollback_id_offset.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

TEST(RollbackIdOffsetTest, GrowsWhileTheStoredClockIsAhead) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  EXPECT_GE(ComputeRollbackIdOffset(-9 * kSecondNs),
            ComputeRollbackIdOffset(-10 * kSecondNs) + 3814);
}

}  // namespace
}  // namespace epochfs
