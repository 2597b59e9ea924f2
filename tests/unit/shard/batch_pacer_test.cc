#include "shard/journal/batch_pacer.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

constexpr TimePoint kSendTime{1h};

BatchPacer MakePacer(Duration latency, Duration service_time) {
  BatchPacer pacer;
  for (int index = 0; index < 500; ++index) pacer.RecordAcknowledgement(latency, service_time);
  pacer.RecordSend(kSendTime);
  return pacer;
}

TEST(BatchPacerTest, OverlapsRoundTripsUpToALimit) {
  const BatchPacer pacer = MakePacer(/*latency=*/10ms, /*service_time=*/1ms);
  EXPECT_TRUE(pacer.CanSend(kSendTime, 0));
  EXPECT_FALSE(pacer.CanSend(kSendTime + 4ms, 1));
  EXPECT_TRUE(pacer.CanSend(kSendTime + 5ms, BatchPacer::kMaxInFlightCount - 1));
  EXPECT_FALSE(pacer.CanSend(kSendTime + 1s, BatchPacer::kMaxInFlightCount));
}

TEST(BatchPacerTest, DoesNotOverlapSlowSyncsOrShortRoundTrips) {
  EXPECT_FALSE(MakePacer(/*latency=*/20ms, /*service_time=*/18ms).CanSend(kSendTime + 20ms, 1));
  EXPECT_FALSE(MakePacer(/*latency=*/1ms, /*service_time=*/100us).CanSend(kSendTime + 1ms, 1));
}

}  // namespace
}  // namespace epochfs
