#include "support/synthetic_feed_shard.h"

#include <sys/stat.h>

#include "feed/server/feed_service.h"
#include "shard/keys.h"
#include "shard/server/shard_server.h"

namespace epochfs {
namespace {

constexpr Partition kCounter{Table::kInode};
constexpr uint64_t kMaxRecordsPerTransaction = 5000;

void FillAttributes(uint64_t inode, uint32_t mode, int64_t time_ns, pb::Attributes& attributes) {
  attributes.set_inode(inode);
  attributes.set_mode(mode);
  attributes.set_uid(1000);
  attributes.set_gid(1000);
  attributes.set_link_count(1);
  attributes.set_atime_ns(time_ns);
  attributes.set_mtime_ns(time_ns);
  attributes.set_ctime_ns(time_ns);
}

pb::FeedRecord MakeRecord(const ShardContext& shard, uint64_t counter) {
  Runtime& runtime = shard.runtime;
  constexpr std::array kTypes = {pb::FeedRecord::CREATE, pb::FeedRecord::WRITE,
                                 pb::FeedRecord::RENAME, pb::FeedRecord::UNLINK};
  pb::FeedRecord record;
  record.set_type(kTypes[counter % kTypes.size()]);
  record.set_time_ns(shard.clock.GenerateTimestamp());
  record.set_inode(1000 + (counter / kTypes.size()));
  record.set_parent(2 + runtime.GetRandom(256));
  record.set_name(fmt::format("sample-{}.bam", record.inode()));
  FillAttributes(record.inode(), S_IFREG | 0644, record.time_ns(), *record.mutable_attributes());
  record.mutable_attributes()->set_size(runtime.GetRandom(64 * kKiB));
  FillAttributes(record.parent(), S_IFDIR | 0755, record.time_ns(), *record.add_other_inodes());
  record.mutable_other_inodes(0)->set_version(counter);
  return record;
}

class SyntheticFeedShard : public ShardServices {
 public:
  explicit SyntheticFeedShard(ShardContext& shard)
      : shard_(shard), feed_(shard, []() -> Task<> { co_return; }) {}

  static void RegisterMethods(const ShardRoutes<SyntheticFeedShard>& routes) {
    FeedService::RegisterMethods(routes.Select(&SyntheticFeedShard::feed_));
    routes.Add(kProduceRecords, &SyntheticFeedShard::ProduceRecords);
    routes.Add(kProduceDependentRecord, &SyntheticFeedShard::ProduceDependentRecord);
  }

  Task<Status> Start() override { return feed_.Start(); }
  void ReportProblems(pb::ShardReport& report) override { feed_.AddProblems(report); }

 private:
  Task<Result<pb::FeedConsumerResponse>> ProduceRecords(CallContext& /*context*/,
                                                        pb::AcknowledgeFeedRequest& request) {
    for (uint64_t counter = 0; counter < request.through_record();) {
      CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
        ASSIGN_OR_RETURN(const auto value, transaction.Get(kCounter, ""));
        counter = value ? DecodeKey(*value) : 0;
        const uint64_t end =
            std::min(request.through_record(), counter + kMaxRecordsPerTransaction);
        while (counter < end)
          RETURN_IF_ERROR(transaction.AddFeedRecord(MakeRecord(shard_, ++counter)));
        transaction.Put(kCounter, "", EncodeKey(counter));
        return {};
      }));
    }
    co_return pb::FeedConsumerResponse();
  }

  Task<Result<pb::FeedConsumerResponse>> ProduceDependentRecord(
      CallContext& /*context*/, pb::FeedRecord::Dependency& request) {
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(const auto value, transaction.Get(kCounter, ""));
      const uint64_t counter = (value ? DecodeKey(*value) : 0) + 1;
      transaction.Put(kCounter, "", EncodeKey(counter));
      pb::FeedRecord record = MakeRecord(shard_, counter);
      pb::FeedRecord::Dependency& dependency = *record.add_dependencies();
      dependency.set_shard((request.shard() + 1) % shard_.map().shard_count());
      dependency.set_record(request.record());
      return transaction.AddFeedRecord(std::move(record));
    }));
    co_return pb::FeedConsumerResponse();
  }

  ShardContext& shard_;
  FeedService feed_;
};

}  // namespace

Task<Status> RunSyntheticFeedServer(Runtime& runtime, ServerOptions server_options,
                                    MetadataServerOptions options) {
  return RunShardServer(runtime, std::move(server_options), options,
                        ShardApplication::Create<SyntheticFeedShard>());
}

}  // namespace epochfs
