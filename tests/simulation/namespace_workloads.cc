#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <set>

#include "simulation/workload.h"
#include "support/client_files.h"

namespace epochfs {
namespace {

// Creates, links, renames and unlinks a file with unique names, then reads it through an open
// handle. A request that is applied twice fails with kAlreadyExists or kNotFound.
class FileLifecycleWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> RunStep(Client& client) override {
    const uint64_t value = ++last_value_;
    const Entry created = DrawEntry("created", value);
    const Entry linked = DrawEntry("linked", value);
    const Entry renamed = DrawEntry("renamed", value);
    CO_ASSIGN_OR_RETURN(const FileHandle file,
                        co_await feed_.ExpectRecord(
                            pb::FeedRecord::CREATE, created.name,
                            OpenFileHandle(client, created.path, O_RDWR | O_CREAT | O_EXCL)));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    CO_RETURN_IF_ERROR(co_await client.Write(file, 0, Bytes::FromString(EncodeRecord(value))));
    CO_RETURN_IF_ERROR(co_await feed_.ExpectRecord(
        pb::FeedRecord::LINK, linked.name,
        ExecuteOperation(client, GetSuperuser(), LinkPath(created.path, linked.path))));
    CO_RETURN_IF_ERROR(co_await feed_.ExpectRecord(pb::FeedRecord::RENAME, created.name,
                                                   RenamePath(client, created.path, renamed.path)));
    EXPECT_FALSE(co_await StatPath(client, created.path)) << "path=" << created.path;
    for (uint32_t link_count = 2; const Entry& entry : {renamed, linked}) {
      CO_ASSIGN_OR_RETURN(const auto attributes, co_await StatPath(client, entry.path));
      EXPECT_EQ(attributes.link_count(), link_count--) << "path=" << entry.path;
      EXPECT_EQ(attributes.size(), kRecordSize) << "path=" << entry.path;
      CO_RETURN_IF_ERROR(co_await feed_.ExpectRecord(pb::FeedRecord::UNLINK, entry.name,
                                                     UnlinkPath(client, entry.path)));
    }
    co_await SleepOccasionally();
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, file));
    EXPECT_EQ(DecodeRecord(content), value);
    co_return {};
  }

 private:
  struct Entry {
    std::string name;
    std::string path;
  };

  Entry DrawEntry(std::string_view prefix, uint64_t value) {
    const std::string name = fmt::format("{}-{}", prefix, value);
    return {.name = name, .path = fmt::format("{}/{}", DrawDirectory(), name)};
  }

  uint64_t last_value_ = 0;
};

// Writes a file without a name, links it into any directory, and exchanges it with a name that all
// clients share. That name always exists, and has a whole record.
class PublicationWorkload final : public Workload {
 public:
  explicit PublicationWorkload(Context context)
      : Workload(context), published_path_(DrawDirectory() + "/published") {}

  Task<Status> CreateFiles(Client& client) override {
    return WriteFile(client, published_path_, EncodeRecord(0));
  }

  Task<Status> RunStep(Client& client) override {
    if (client.map_follower().map().feature_level() < FeatureLevel::kLevel2) co_return {};
    const uint64_t value = ++last_value_;
    const std::string path = fmt::format("{}/staged-{}", DrawDirectory(), value);
    CO_RETURN_IF_ERROR(co_await StageRecord(client, path, value));
    CO_ASSIGN_OR_RETURN(const std::string staged, co_await ReadFile(client, path));
    EXPECT_EQ(DecodeRecord(staged), value);
    CO_RETURN_IF_ERROR(co_await ExecuteOperation(
        client, GetSuperuser(), RenamePath(path, published_path_, RENAME_EXCHANGE)));
    CO_ASSIGN_OR_RETURN(const std::string previous, co_await ReadFile(client, path));
    // An exchange that is applied twice would return `value`.
    EXPECT_NE(DecodeRecord(previous), value);
    EXPECT_TRUE(replaced_values_.insert(DecodeRecord(previous)).second) << "value=" << value;
    CO_RETURN_IF_ERROR(co_await UnlinkPath(client, path));
    co_return co_await VerifyState(client);
  }

  Task<Status> VerifyState(Client& client) override {
    const std::set<uint64_t> replaced_values = replaced_values_;
    CO_ASSIGN_OR_RETURN(const std::string record, co_await ReadFile(client, published_path_));
    EXPECT_FALSE(replaced_values.contains(DecodeRecord(record)));
    co_return {};
  }

 private:
  Task<Status> StageRecord(Client& client, std::string path, uint64_t value) {
    CO_ASSIGN_OR_RETURN(const FileHandle file,
                        co_await OpenFileHandle(client, DrawDirectory(), O_TMPFILE | O_WRONLY));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    CO_RETURN_IF_ERROR(co_await client.Write(file, 0, Bytes::FromString(EncodeRecord(value))));
    co_await SleepOccasionally();
    CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client, GetSuperuser(), path));
    CO_ASSIGN_OR_RETURN(const InodeId inode_id, client.GetInodeId(file));
    CO_RETURN_IF_ERROR(co_await client.Link(GetSuperuser(), inode_id, entry.parent, entry.name));
    co_return {};
  }

  std::string published_path_;
  uint64_t last_value_ = 0;
  std::set<uint64_t> replaced_values_;
};

// Conflicting operations on a few names across shards. fsck and the feed replay check the result.
class NamespaceWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> RunStep(Client& client) override {
    const std::array operations = {MakeDirectory(DrawPath()),
                                   MakeDirectory(DrawPath()),
                                   MakeFile(DrawPath()),
                                   LinkPath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath(), RENAME_EXCHANGE),
                                   UnlinkPath(DrawPath()),
                                   RemoveDirectory(DrawPath()),
                                   SetAttributes(DrawPath(), "is_mtime_now: true")};
    using enum ErrorCode;
    const std::set conflict_codes = {kNotFound, kAlreadyExists, kNotDirectory,    kIsDirectory,
                                     kNotEmpty, kNotPermitted,  kInvalidArgument, kStale};
    for (int count = 0; count < 4; ++count) {
      const PathOperation& operation = operations[random_.DrawInteger(operations.size())];
      const Status status = co_await ExecuteOperation(client, GetSuperuser(), operation);
      if (!status && !conflict_codes.contains(status.error().code)) co_return status;
    }
    co_return {};
  }

 private:
  std::string DrawPath() {
    std::string path = DrawDirectory() + "/x";
    while (random_.DrawInteger(3) == 0) path += "/x";
    return path;
  }
};

// Increments a counter in another file, which is often on another shard, under an exclusive lock.
// No increment may be lost. Critical sections must not overlap, unless the unlock of one fails.
// A client may be fenced only while it has a lock from before an eviction.
class LockWorkload final : public Workload {
 public:
  explicit LockWorkload(Context context)
      : Workload(context),
        lock_path_(DrawDirectory() + "/lock"),
        counter_path_(DrawDirectory() + "/counter") {
    simulator_.AddTracePointObserver([this](SimulatedProcess& process, std::string_view name) {
      const auto holders = holders_by_process_.equal_range(&process);
      bool has_evicted_holder = false;
      for (auto& [runtime, is_evicted] : std::ranges::subrange(holders.first, holders.second)) {
        is_evicted |= name == "client.evicted";
        has_evicted_holder |= is_evicted;
      }
      if (name == "client.mutation_fenced") EXPECT_TRUE(has_evicted_holder) << process.name();
    });
  }

  Task<Status> CreateFiles(Client& client) override {
    CO_RETURN_IF_ERROR(co_await WriteFile(client, lock_path_, ""));
    co_return co_await WriteFile(client, counter_path_, EncodeRecord(0));
  }
  bool is_cancellable() const override { return false; }  // The lock would remain.

  Task<Status> RunStep(Client& client) override {
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client, lock_path_, O_RDWR));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    pb::FileLock lock;
    lock.set_type(pb::FileLock::EXCLUSIVE);
    lock.set_owner(++last_owner_);
    lock.set_end(1);
    const auto holder = holders_by_process_.emplace(&client.map_follower().runtime(), false);
    const absl::Cleanup remove_holder = [&] { holders_by_process_.erase(holder); };
    Status status = co_await client.SetLock(file, lock);
    while (HasErrorCode(status, ErrorCode::kWouldBlock)) {
      CO_RETURN_IF_ERROR(co_await client.WaitForLock(file, lock));
      status = co_await client.SetLock(file, lock);
    }
    CO_RETURN_IF_ERROR(status);
    const Duration start_time = simulator_.elapsed();
    status = co_await IncrementCounter(client);
    const Duration end_time = simulator_.elapsed();
    lock.set_type(pb::FileLock::UNLOCK);
    CO_RETURN_IF_ERROR(co_await client.SetLock(file, lock));
    for (const auto& [other_start_time, other_end_time] : critical_sections_) {
      EXPECT_TRUE(end_time <= other_start_time || other_end_time <= start_time)
          << "owner=" << lock.owner();
    }
    critical_sections_.emplace_back(start_time, end_time);
    co_return status;
  }

  Task<Status> VerifyState(Client& client) override {
    CO_RETURN_IF_ERROR(co_await ReadCounter(client));
    co_return {};
  }

 private:
  Task<Result<uint64_t>> ReadCounter(Client& client) {
    const uint64_t min_value = acknowledged_value_;
    CO_ASSIGN_OR_RETURN(const std::string record, co_await ReadFile(client, counter_path_));
    const uint64_t value = DecodeRecord(record);
    EXPECT_GE(value, min_value) << "lost increment";
    co_return value;
  }

  // Opens the counter again for the write, as a shell script would.
  Task<Status> IncrementCounter(Client& client) {
    CO_ASSIGN_OR_RETURN(const uint64_t value, co_await ReadCounter(client));
    co_await simulator_.driver().Sleep(5ms);
    co_await SleepOccasionally();
    CO_ASSIGN_OR_RETURN(const FileHandle file,
                        co_await OpenFileHandle(client, counter_path_, O_WRONLY));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    CO_RETURN_IF_ERROR(co_await client.Write(file, 0, Bytes::FromString(EncodeRecord(value + 1))));
    EXPECT_TRUE(written_values_.insert(value + 1).second) << "value=" << value << " was read twice";
    acknowledged_value_ = std::max(acknowledged_value_, value + 1);
    co_return {};
  }

  std::string lock_path_;
  std::string counter_path_;
  uint64_t last_owner_ = 0;
  uint64_t acknowledged_value_ = 0;
  std::set<uint64_t> written_values_;
  std::multimap<const Runtime*, bool> holders_by_process_;  // Whether each was evicted.
  std::vector<std::pair<Duration, Duration>> critical_sections_;
};

}  // namespace

void AddNamespaceWorkloads(Workload::Context context, Workloads& workloads) {
  workloads.push_back(std::make_unique<FileLifecycleWorkload>(context));
  workloads.push_back(std::make_unique<PublicationWorkload>(context));
  workloads.push_back(std::make_unique<NamespaceWorkload>(context));
  workloads.push_back(std::make_unique<LockWorkload>(context));
}

}  // namespace epochfs
