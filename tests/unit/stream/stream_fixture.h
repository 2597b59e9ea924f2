#pragma once

#include <gmock/gmock.h>

#include "stream/stream_recovery.h"
#include "stream/stream_writer.h"
#include "support/storage_test_instance.h"

namespace epochfs {

inline constexpr StreamId kTestStreamId{7};

// A storage cluster, a writer with one segment and one spare, and a second instance that reads and
// recovers the stream. Every write appends fresh random bytes to `content`.
struct StreamFixture {
  using WriteResult = std::shared_ptr<std::optional<Result<StreamWrite>>>;

  explicit StreamFixture(uint64_t seed = 1, size_t node_count = 6,
                         const StorageNodeOptions& node_options = {},
                         StreamWriterOptions writer_options = {});
  ~StreamFixture() { simulator.Shutdown(); }

  WriteResult StartWrite(size_t size);
  // Each advances virtual time until the write has an outcome.
  Result<StreamWrite> FinishWrite(const WriteResult& result);
  Result<StreamWrite> Write(size_t size) { return FinishWrite(StartWrite(size)); }

  // Closes registration and blocklists the writer, which receives no map from then on.
  RecoveryRequest EvictWriter();
  Result<std::vector<StreamWrite>> Recover(const RecoveryRequest& request);

  // Reads `write` at the second instance and compares it with `content`.
  testing::AssertionResult IsReadable(const StreamWrite& write);
  std::array<SimulatedProcess*, kReplicaCount> GetReplicas(size_t segment_index = 0) const;
  size_t CountReplicas(const pb::Extent& extent);

  Simulator simulator;
  StorageClusterFixture cluster;
  StorageTestInstance writer_instance;
  StorageTestInstance reader_instance;
  StreamWriter writer;
  std::string content;
};

}  // namespace epochfs
