// Measures StreamWriter against the storage nodes of a disposable cluster, without a shard.
#include "bench/results/histogram.h"
#include "cli/command.h"
#include "config/cluster_config.h"
#include "map/map_follower.h"
#include "map/map_service_client.h"
#include "map/segment_grant.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

struct Arguments {
  std::string config_path;
  uint32_t writer_count = 1;
  uint32_t writes_per_stream = 8;
  uint64_t write_size = 8 * kKiB;
  uint32_t seconds = 5;
};

// The authority of every stream. No shard knows its segments.
class LocalAllocator : public SegmentAllocator {
 public:
  LocalAllocator(const RpcClient& rpc, const ClusterMap& map) : rpc_(rpc), map_(map) {}

  std::vector<pb::SegmentGrant> IssueGrants(uint32_t count, std::span<const NodeId> avoided_nodes) {
    std::vector<pb::SegmentGrant> grants;
    for (const ReplicaGroup* group :
         map_.ChooseWritableGroups(rpc_.runtime(), PoolId::kData, count, avoided_nodes)) {
      const SegmentId segment_id = MakeSegmentId(
          ShardId{kMaxShardCount - 1}, rpc_.runtime().GetRandom(1ULL << kSegmentCounterBits));
      grants.push_back(
          IssueSegmentGrant(rpc_.pool().keyring(), segment_id, *group, rpc_.instance_id()));
      segments_.push_back({segment_id, group->group_id});
    }
    return grants;
  }
  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) override {
    co_return IssueGrants(count, avoided_nodes);
  }
  const std::vector<SegmentLocation>& segments() const { return segments_; }

 private:
  const RpcClient& rpc_;
  const ClusterMap& map_;
  std::vector<SegmentLocation> segments_;
};

Task<Status> MeasureWrites(SystemRuntime& runtime, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto access, LoadClusterAccess(arguments.config_path, Role::kServer));
  ConnectionPool pool(runtime, access.keyring);
  MapServiceClient map_service(pool, access.map_addresses);
  CO_ASSIGN_OR_RETURN(const Registration registration, co_await map_service.RegisterInstance());
  const RpcClient rpc(pool, registration.identity);
  MapFollower follower(rpc, {.source_addresses = access.map_addresses});
  co_await follower.WaitForEpoch(registration.epoch);
  StorageClient storage(rpc, follower);
  LocalAllocator allocator(rpc, follower.map());

  const Bytes data = Bytes::FromString(runtime.GetSecureRandomBytes(arguments.write_size));
  const TimePoint start_time = runtime.GetTime();
  bench::Histogram latencies;
  const auto run_writer = [&]() -> Task<> {
    while (runtime.GetTime() < start_time + arguments.seconds * 1s) {
      StreamWriter writer(storage, allocator, StreamId{1}, allocator.IssueGrants(2, {}));
      for (uint64_t index = 0; index < arguments.writes_per_stream; ++index) {
        const TimePoint send_time = runtime.GetTime();
        const auto write =
            co_await writer.Write(index * data.size(), 0, data, pb::SPACE_CLASS_FILE_DATA);
        CHECK(write, "{}", write.error().message);
        latencies.Record(runtime.GetTime() - send_time);
      }
    }
  };
  TaskScope writers;
  for (uint32_t count = 0; count < arguments.writer_count; ++count) writers.Spawn(run_writer());
  co_await writers.Join();
  const auto write_count = static_cast<double>(latencies.CountSamples());
  fmt::print("writes_per_s={:.0f} p50_us={} p99_us={} max_us={} cpu_us_per_write={:.1f}\n",
             write_count / ToSeconds(runtime.GetTime() - start_time),
             latencies.GetQuantile(0.5) / 1us, latencies.GetQuantile(0.99) / 1us,
             latencies.max() / 1us,
             1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC / write_count);
  CO_RETURN_IF_ERROR(co_await storage.DeleteSegments(allocator.segments()));
  co_return co_await map_service.EndInstance();
}

void AddCommands(Command root) {
  Command write = root.AddCommand("write", "Write short streams in a closed loop",
                                  "stream_benchmark write --writers 64");
  Arguments& arguments = write.SetHandler(MeasureWrites);
  write.AddConfigOption(&arguments.config_path);
  write.AddOption("--writers", &arguments.writer_count, "Concurrent streams");
  write.AddOption("--writes-per-stream", &arguments.writes_per_stream, "Sequential writes")
      .SetRange(1, 1e6);
  write.AddSizeOption("--size", &arguments.write_size, "Bytes in one write");
  write.AddOption("--seconds", &arguments.seconds, "Duration");
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
