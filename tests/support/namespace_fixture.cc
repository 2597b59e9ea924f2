#include "support/namespace_fixture.h"

#include "client/paths.h"
#include "feed/feed_consumer.h"
#include "protocol/directory_partition.h"

namespace epochfs {
namespace {

constexpr int kInterleavingCount = 4;
constexpr int kMaxSnapshotCount = 10;

// The namespace as a feed consumer reproduces it.
class FeedReplica {
 public:
  void ApplyRecord(ShardId shard_id, const pb::FeedRecord& record) {
    if (record.has_attributes()) ApplyAttributes(shard_id, record.attributes());
    for (const pb::Attributes& other : record.other_inodes()) ApplyAttributes(shard_id, other);
    for (const pb::Attributes& other : record.partitions()) ApplyAttributes(shard_id, other);
    const pb::FeedRecord::Type type = record.type();
    if (type == pb::FeedRecord::UNLINK || type == pb::FeedRecord::RMDIR ||
        type == pb::FeedRecord::RENAME) {
      EXPECT_EQ(entries_[record.parent()].erase(record.name()), 1) << record.ShortDebugString();
    } else if (record.parent() != 0) {
      entries_[record.parent()][record.name()] = record.inode();
    }
    if (type == pb::FeedRecord::RENAME && GetNewEntryShard(record) == shard_id) {
      entries_[record.new_parent()][record.new_name()] = record.inode();
    }
    if (type == pb::FeedRecord::EXCHANGE && GetNewEntryShard(record) == shard_id) {
      uint64_t& inode = entries_[record.new_parent()][record.new_name()];
      EXPECT_EQ(std::exchange(inode, record.new_inode()), record.inode());
    }
  }

  void AddSubtree(const std::string& path, uint64_t inode, NamespaceSnapshot& snapshot) {
    snapshot[path] = inodes_[inode];
    reachable_inodes_.insert(inode);
    if (inodes_[inode].split_count() > 0) {
      for (const auto& [partition, attributes] : inodes_) {
        if (!attributes.is_partition() || attributes.parent() != inode) continue;
        AddPartitionAttributes(attributes, snapshot[path]);
        reachable_inodes_.insert(partition);
      }
    }
    for (const auto& [name, child] : entries_[inode]) {
      AddSubtree(fmt::format("{}/{}", path, name), child, snapshot);
    }
  }

  size_t CountUnreachableInodes() const { return inodes_.size() - reachable_inodes_.size(); }

 private:
  void ApplyAttributes(ShardId shard_id, const pb::Attributes& attributes) {
    EXPECT_EQ(GetShard(InodeId{attributes.inode()}), shard_id);
    EXPECT_GT(attributes.version(), inodes_[attributes.inode()].version());
    inodes_[attributes.inode()] = attributes;
    if (attributes.link_count() == 0) inodes_.erase(attributes.inode());
  }

  std::map<uint64_t, pb::Attributes> inodes_;
  std::map<uint64_t, std::map<std::string, uint64_t>> entries_;
  std::set<uint64_t> reachable_inodes_;
};

NamespaceSnapshot ReplayFeeds(ShardFeeds feeds, RandomSource& random) {
  FeedReplica replica;
  const auto is_applied = [&](const pb::FeedRecord::Dependency& dependency) {
    const auto& feed = feeds[dependency.shard()];
    return feed.empty() || feed.front().record() > dependency.record();
  };
  while (!std::ranges::all_of(feeds, &ShardFeeds::value_type::empty)) {
    const uint64_t shard = random.DrawInteger(feeds.size());
    for (uint64_t count = random.DrawInteger(feeds[shard].size() + 1); count > 0; --count) {
      if (!std::ranges::all_of(feeds[shard].front().dependencies(), is_applied)) break;
      replica.ApplyRecord(static_cast<ShardId>(shard), feeds[shard].front());
      feeds[shard].pop_front();
    }
  }
  NamespaceSnapshot snapshot;
  replica.AddSubtree("", ToInteger(kRootInodeId), snapshot);
  EXPECT_EQ(replica.CountUnreachableInodes(), 0);
  return snapshot;
}

std::string FormatSnapshot(const NamespaceSnapshot& snapshot) {
  std::string text;
  for (auto [path, attributes] : snapshot) {
    attributes.clear_content_version();  // Compaction increments it without a feed record.
    text += fmt::format("{:?} {}\n", path, attributes.ShortDebugString());
  }
  return text;
}

size_t CountRecords(const ShardFeeds& feeds) {
  size_t record_count = 0;
  for (const auto& feed : feeds) record_count += feed.size();
  return record_count;
}

}  // namespace

NamespaceFixture::NamespaceFixture(const SimulatedClusterOptions& options,
                                   const ClientOptions& client_options, uint64_t seed,
                                   size_t client_count)
    : simulator_(seed), cluster_(simulator_, options) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(feed_, co_await FeedClient::Connect(feed_pool_, cluster_.addresses()));
    CO_ASSERT_OK(co_await feed_->RegisterConsumer(kConsumerName));
  });
  while (clients_.size() < client_count) clients_.push_back(&cluster_.AddClient(client_options));
  ExpectSuccess(
      {MakeDirectory("/a"), MakeDirectory("/b"), MakeDirectory("/c"), MakeDirectory("/d")});
}

int NamespaceFixture::Execute(const PathOperation& operation, const Credentials& caller) {
  const Status status = simulator_.Run(ExecuteOperation(DrawClient(), caller, operation));
  return status ? 0 : ToErrno(status.error().code);
}

void NamespaceFixture::ExpectSuccess(const std::vector<PathOperation>& operations,
                                     const Credentials& caller) {
  for (const PathOperation& operation : operations) {
    EXPECT_OK(simulator_.Run(ExecuteOperation(DrawClient(), caller, operation)))
        << FormatOperation(operation);
  }
}

pb::Attributes NamespaceFixture::GetAttributes(const std::string& path) {
  const auto attributes =
      simulator_.Run(ResolvePath(DrawClient(), {}, path, /*should_follow=*/false));
  EXPECT_OK(attributes) << path;
  return attributes.value_or(pb::Attributes());
}

void NamespaceFixture::InjectRandomFault() {
  const auto& servers = cluster_.metadata_servers();
  SimulatedProcess& server = *servers[simulator_.random().DrawInteger(servers.size())];
  const uint64_t choice = simulator_.random().DrawInteger(4);
  if (choice == 0) server.Crash();
  if (choice == 1) server.Pause();
  if (choice == 2) simulator_.network().Isolate(server);
  if (choice == 3) simulator_.network().ResetConnections(server);
  simulator_.RunFor(simulator_.random().DrawDuration({100ms, 5s}));
  simulator_.network().Heal();
  if (server.is_paused()) server.Resume();
  if (!server.is_running()) server.Restart();
}

NamespaceSnapshot NamespaceFixture::TakeSnapshot() {
  NamespaceSnapshot snapshot;
  EXPECT_OK(simulator_.Run(AddSubtree("", GetAttributes("/"), snapshot)));
  return snapshot;
}

Task<Status> NamespaceFixture::AddSubtree(std::string path, pb::Attributes attributes,
                                          NamespaceSnapshot& snapshot) {
  snapshot[path] = attributes;
  const InodeId directory{attributes.inode()};
  Client& client = DrawClient();
  uint64_t cookie = 0;
  for (bool is_end = !S_ISDIR(attributes.mode()); !is_end;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await client.ReadDirectory({}, directory, cookie));
    for (const DirectoryPage::Entry& entry : page.entries) {
      CO_ASSIGN_OR_RETURN(const auto child, co_await client.Lookup({}, directory, entry.name));
      EXPECT_EQ(InodeId{child.inode()}, entry.inode);
      EXPECT_EQ(child.mode() & S_IFMT, entry.file_type);
      CO_RETURN_IF_ERROR(co_await AddSubtree(path + "/" + entry.name, child, snapshot));
      cookie = entry.cookie;
    }
    is_end = page.is_end;
  }
  co_return {};
}

ShardFeeds NamespaceFixture::ReadFeeds() {
  ShardFeeds feeds(feed_->shard_count());
  simulator_.RunFor(1s);  // Participants commit after the client has its reply.
  simulator_.Run([&]() -> Task<> {
    for (uint32_t shard = 0; shard < feeds.size(); ++shard) {
      FeedConsumer consumer(*feed_, kConsumerName, ShardId{shard});
      for (uint64_t last_record = 1; feeds[shard].size() < last_record;) {
        CO_ASSERT_OK_AND_ASSIGN(const auto batch, co_await consumer.ReadBatch(0s));
        for (const pb::FeedRecord* record : batch.records) feeds[shard].push_back(*record);
        last_record = batch.last_record;
      }
    }
  });
  return feeds;
}

FsckReport NamespaceFixture::RunFsck(InodeSource* source) {
  FsckReport report;
  EXPECT_OK(simulator_.Run(CheckFileSystem(source != nullptr ? *source : inode_source_, rpc_,
                                           cluster_.follower(), report)));
  return report;
}

void NamespaceFixture::ExpectConsistency(const ShardFeeds& feeds) {
  EXPECT_EQ(RunFsck().problems, std::vector<std::string>());
  // A snapshot's requests can cause a split, which a live consumer then adds to `feeds`.
  std::string expected;
  int snapshot_count = 0;
  for (std::optional<size_t> record_count; record_count != CountRecords(feeds);) {
    ASSERT_LE(++snapshot_count, kMaxSnapshotCount) << "the feed grows without a client's change";
    record_count = CountRecords(feeds);
    expected = FormatSnapshot(TakeSnapshot());
    simulator_.RunFor(10s);  // A restarted consumer may still wait for its predecessor's lease.
  }
  for (int count = 0; count < kInterleavingCount; ++count) {
    ASSERT_EQ(FormatSnapshot(ReplayFeeds(feeds, simulator_.random())), expected);
  }
}

}  // namespace epochfs
