#include "simulation/register_history.h"

#include <gtest/gtest-spi.h>

namespace epochfs {
namespace {

// Writes value=1 with `first_status`, then value=2 successfully, then reads `read_value`.
void ReadAfterTwoWrites(const Status& first_status, uint64_t read_value) {
  RegisterHistory history("register");
  history.EndWrite(history.BeginWrite(), first_status);
  history.EndWrite(history.BeginWrite(), {});
  history.EndRead(history.BeginRead(), read_value);
}

// Reads `values` in order while the writes of value=1 and value=2 are in progress.
void ReadDuringTwoWrites(const std::vector<uint64_t>& values) {
  RegisterHistory history("register");
  history.BeginWrite();
  history.BeginWrite();
  for (const uint64_t value : values) history.EndRead(history.BeginRead(), value);
}

TEST(RegisterHistoryTest, AcceptsEitherOrderOfConcurrentWrites) {
  ReadDuringTwoWrites({0, 1, 2});
  ReadDuringTwoWrites({0, 2, 1});
  ReadAfterTwoWrites({}, 2);
}

TEST(RegisterHistoryTest, RejectsStaleRefusedAndUnknownValues) {
  EXPECT_FATAL_FAILURE(ReadAfterTwoWrites({}, 1), "no valid order");
  EXPECT_FATAL_FAILURE(ReadAfterTwoWrites(MakeError(ErrorCode::kIo, "evicted"), 1),
                       "no valid order");
  EXPECT_FATAL_FAILURE(ReadAfterTwoWrites(MakeError(ErrorCode::kNoSpace, "full"), 1), "refused");
  EXPECT_FATAL_FAILURE(ReadAfterTwoWrites({}, 3), "never written");
  EXPECT_FATAL_FAILURE(ReadDuringTwoWrites({1, 2, 1}), "no valid order");
}

}  // namespace
}  // namespace epochfs
