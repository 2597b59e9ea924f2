#include "simulation/workloads.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>
#include <map>
#include <set>

#include "support/assertions.h"
#include "support/client_files.h"
#include "unit/namespace/path_operation.h"

namespace epochfs {
namespace {

constexpr size_t kNumberWidth = 8;
constexpr size_t kRecordSize = 64 * kNumberWidth;

// Repeats `value`, so that a torn record is detected.
std::string EncodeRecord(uint64_t value) {
  const std::string number = fmt::format("{:0{}}", value, kNumberWidth);
  std::string record;
  while (record.size() < kRecordSize) record += number;
  return record;
}

uint64_t DecodeRecord(const std::string& record) {
  const uint64_t value = std::strtoull(record.substr(0, kNumberWidth).c_str(), nullptr, 10);
  EXPECT_EQ(record, EncodeRecord(value));
  return value;
}

std::string DrawDirectory(RandomSource& random) {
  return fmt::format("/{}", "abcd"[random.DrawInteger(4)]);
}

Task<Result<uint64_t>> WriteRecord(Client& client, std::string path, std::optional<uint64_t> offset,
                                   uint64_t value) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client, path, O_WRONLY));
  const auto result = co_await client.Write(file, offset, Bytes::FromString(EncodeRecord(value)));
  CO_RETURN_IF_ERROR(client.Close(file));
  co_return result;
}

// A counter that any client increments, one at a time, while all clients read it. It is
// linearizable if no read returns less than an operation that completed before the read started.
class CounterWorkload final : public Workload {
 public:
  enum class Mutation : uint8_t { kOverwrite, kRename, kTruncate, kSetXattr };

  CounterWorkload(RandomSource& random, Mutation mutation)
      : random_(random),
        mutation_(mutation),
        path_(fmt::format("{}/counter-{}", DrawDirectory(random), static_cast<int>(mutation))) {}

  Task<Status> CreateFiles(Client& client) override {
    CO_RETURN_IF_ERROR(co_await WriteFile(client, path_, EncodeRecord(0)));
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await StatPath(client, path_));
    inode_id_ = InodeId{attributes.inode()};
    co_return co_await StoreValue(client, 0);
  }

  Task<Status> RunStep(Client& client) override {
    if (is_writing_ || random_.DrawInteger(2) == 0) co_return co_await VerifyState(client);
    is_writing_ = true;
    const Status status = co_await StoreValue(client, ++max_value_);
    if (status) min_value_ = max_value_;
    if (HasErrorCode(status, ErrorCode::kNoSpace)) {
      EXPECT_LT(min_value_, max_value_) << "a refused write was read from path=" << path_;
      refused_values_.insert(max_value_);
    }
    is_writing_ = false;
    co_return status;
  }

  Task<Status> VerifyState(Client& client) override {
    const uint64_t min_value_at_start = min_value_;
    CO_ASSIGN_OR_RETURN(const uint64_t value, co_await LoadValue(client));
    EXPECT_GE(value, min_value_at_start) << "stale read of path=" << path_;
    EXPECT_LE(value, max_value_) << "path=" << path_;
    EXPECT_FALSE(refused_values_.contains(value)) << "path=" << path_ << " value=" << value;
    min_value_ = std::max(min_value_, value);
    co_return {};
  }

 private:
  static constexpr std::string_view kXattrName = "user.counter";

  Task<Status> StoreValue(Client& client, uint64_t value) {
    const std::string record = EncodeRecord(value);
    if (mutation_ == Mutation::kOverwrite) {
      CO_RETURN_IF_ERROR(co_await WriteRecord(client, path_, 0, value));
    } else if (mutation_ == Mutation::kRename) {
      const std::string source = fmt::format("{}/temporary-{}", DrawDirectory(random_), value);
      CO_RETURN_IF_ERROR(co_await WriteFile(client, source, record));
      CO_RETURN_IF_ERROR(co_await RenamePath(client, source, path_));
    } else if (mutation_ == Mutation::kTruncate) {
      pb::AttributeChanges changes;
      changes.set_size(value);
      CO_RETURN_IF_ERROR(co_await client.SetAttributes(GetSuperuser(), inode_id_, changes));
    } else {
      CO_RETURN_IF_ERROR(co_await client.SetXattr(GetSuperuser(), inode_id_, kXattrName, record));
    }
    co_return {};
  }

  Task<Result<uint64_t>> LoadValue(Client& client) {
    if (mutation_ == Mutation::kTruncate) {
      CO_ASSIGN_OR_RETURN(const auto attributes, co_await StatPath(client, path_));
      co_return attributes.size();
    }
    auto read = mutation_ == Mutation::kSetXattr
                    ? client.GetXattr(GetSuperuser(), inode_id_, kXattrName)
                    : ReadFile(client, path_);
    CO_ASSIGN_OR_RETURN(const std::string record, co_await read);
    co_return DecodeRecord(record);
  }

  RandomSource& random_;
  Mutation mutation_;
  std::string path_;
  InodeId inode_id_{};
  uint64_t min_value_ = 0;             // The highest value that was acknowledged or read.
  uint64_t max_value_ = 0;             // The highest value whose write has started.
  std::set<uint64_t> refused_values_;  // Their writes returned kNoSpace.
  bool is_writing_ = false;
};

// Concurrent appends to one file. A record appears at most once and never changes its offset.
class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(RandomSource& random)
      : random_(random), path_(DrawDirectory(random) + "/log") {}

  Task<Status> CreateFiles(Client& client) override {
    return WriteFile(client, path_, EncodeRecord(0));
  }

  Task<Status> RunStep(Client& client) override {
    if (random_.DrawInteger(3) == 0) co_return co_await VerifyState(client);
    const uint64_t value = ++last_value_;
    const auto offset = co_await WriteRecord(client, path_, std::nullopt, value);
    if (HasErrorCode(offset, ErrorCode::kNoSpace)) refused_values_.insert(value);
    CO_RETURN_IF_ERROR(offset);
    ObserveRecord(*offset, value);
    co_return {};
  }

  Task<Status> VerifyState(Client& client) override {
    const uint64_t min_size = values_by_offset_.rbegin()->first + kRecordSize;
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, path_));
    EXPECT_GE(content.size(), min_size) << "lost append to path=" << path_;
    std::set<uint64_t> values;
    for (size_t offset = 0; offset < content.size(); offset += kRecordSize) {
      const uint64_t value = DecodeRecord(content.substr(offset, kRecordSize));
      EXPECT_TRUE(values.insert(value).second) << "duplicate append of value=" << value;
      EXPECT_FALSE(refused_values_.contains(value)) << "refused append of value=" << value;
      ObserveRecord(offset, value);
    }
    co_return {};
  }

 private:
  void ObserveRecord(uint64_t offset, uint64_t value) {
    EXPECT_EQ(values_by_offset_.emplace(offset, value).first->second, value) << "offset=" << offset;
  }

  RandomSource& random_;
  std::string path_;
  uint64_t last_value_ = 0;
  std::map<uint64_t, uint64_t> values_by_offset_ = {{0, 0}};
  std::set<uint64_t> refused_values_;  // Their writes returned kNoSpace.
};

// Creates, renames and unlinks a file with a unique name, then reads it through an open handle. A
// request that is applied twice fails with kAlreadyExists or kNotFound.
class FileLifecycleWorkload final : public Workload {
 public:
  explicit FileLifecycleWorkload(RandomSource& random) : random_(random) {}

  Task<Status> RunStep(Client& client) override {
    const uint64_t value = ++last_value_;
    const std::string path = fmt::format("{}/created-{}", DrawDirectory(random_), value);
    const std::string new_path = fmt::format("{}/renamed-{}", DrawDirectory(random_), value);
    CO_ASSIGN_OR_RETURN(const FileHandle file,
                        co_await OpenFileHandle(client, path, O_RDWR | O_CREAT | O_EXCL));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    CO_RETURN_IF_ERROR(co_await client.Write(file, 0, Bytes::FromString(EncodeRecord(value))));
    CO_RETURN_IF_ERROR(co_await RenamePath(client, path, new_path));
    CO_RETURN_IF_ERROR(co_await UnlinkPath(client, new_path));
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, file));
    EXPECT_EQ(DecodeRecord(content), value);
    co_return {};
  }

 private:
  RandomSource& random_;
  uint64_t last_value_ = 0;
};

// Conflicting operations on a few names across shards. fsck and the feed replay check the result.
class NamespaceWorkload final : public Workload {
 public:
  explicit NamespaceWorkload(RandomSource& random) : random_(random) {}

  Task<Status> RunStep(Client& client) override {
    const std::array operations = {MakeDirectory(DrawPath()),
                                   MakeDirectory(DrawPath()),
                                   MakeFile(DrawPath()),
                                   LinkPath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath()),
                                   RenamePath(DrawPath(), DrawPath()),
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
    std::string path = DrawDirectory(random_) + "/x";
    while (random_.DrawInteger(3) == 0) path += "/x";
    return path;
  }

  RandomSource& random_;
};

// Critical sections under an exclusive lock must not overlap, unless their client was evicted.
class LockWorkload final : public Workload {
 public:
  explicit LockWorkload(Simulator& simulator)
      : simulator_(simulator), path_(DrawDirectory(simulator.random()) + "/lock") {}

  Task<Status> CreateFiles(Client& client) override { return WriteFile(client, path_, ""); }

  Task<Status> RunStep(Client& client) override {
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client, path_, O_RDWR));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    pb::FileLock lock;
    lock.set_type(pb::FileLock::EXCLUSIVE);
    lock.set_owner(++last_owner_);
    lock.set_end(1);
    const Status status = co_await client.SetLock(file, lock);
    if (HasErrorCode(status, ErrorCode::kWouldBlock))
      co_return co_await client.WaitForLock(file, lock);
    CO_RETURN_IF_ERROR(status);
    const Duration start_time = simulator_.elapsed();
    co_await simulator_.driver().Sleep(5ms);
    const Duration end_time = simulator_.elapsed();
    lock.set_type(pb::FileLock::UNLOCK);
    CO_RETURN_IF_ERROR(co_await client.SetLock(file, lock));
    for (const auto& [other_start_time, other_end_time] : critical_sections_) {
      EXPECT_TRUE(end_time <= other_start_time || other_end_time <= start_time)
          << "owner=" << lock.owner();
    }
    critical_sections_.emplace_back(start_time, end_time);
    co_return {};
  }

 private:
  Simulator& simulator_;
  std::string path_;
  uint64_t last_owner_ = 0;
  std::vector<std::pair<Duration, Duration>> critical_sections_;
};

}  // namespace

std::vector<std::unique_ptr<Workload>> CreateWorkloads(Simulator& simulator) {
  RandomSource& random = simulator.random();
  using enum CounterWorkload::Mutation;
  std::vector<std::unique_ptr<Workload>> workloads;
  for (const auto mutation : {kOverwrite, kRename, kTruncate, kSetXattr}) {
    workloads.push_back(std::make_unique<CounterWorkload>(random, mutation));
  }
  workloads.push_back(std::make_unique<AppendWorkload>(random));
  workloads.push_back(std::make_unique<FileLifecycleWorkload>(random));
  workloads.push_back(std::make_unique<NamespaceWorkload>(random));
  workloads.push_back(std::make_unique<LockWorkload>(simulator));
  return workloads;
}

}  // namespace epochfs
