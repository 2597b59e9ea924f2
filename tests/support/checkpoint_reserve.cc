#include "support/checkpoint_reserve.h"

#include "stream/stream_writer.h"
#include "support/assertions.h"

namespace epochfs {

void FillCheckpointReserve(StorageTestInstance& filler) {
  std::vector<std::vector<pb::SegmentGrant>> grants(3);
  std::ranges::generate(grants, [&] { return filler.RegisterSegments(1); });
  filler.SetAllocationError(ErrorCode::kNoSpace);
  for (uint64_t index = 0; const uint64_t size : {kMiB, 16 * kKiB, uint64_t{256}}) {
    StreamWriter stream(filler.storage(), filler, StreamId{1 + index}, grants[index],
                        {.segment_size = 64 * kMiB});
    const Bytes data = Bytes::FromString(std::string(size, 'x'));
    while (filler.Run(stream.Write(0, 0, data, pb::SPACE_CLASS_CHECKPOINT))) {
    }
    ++index;
  }
}

void EmptyCheckpointReserve(StorageTestInstance& filler) {
  std::vector<SegmentLocation> segments;
  for (const pb::SegmentGrant& grant : filler.registered_segments()) {
    segments.push_back({SegmentId{grant.segment_id()}, GroupId{grant.group_id()}});
  }
  ASSERT_OK(filler.Run(filler.storage().DeleteSegments(segments)));
}

}  // namespace epochfs
