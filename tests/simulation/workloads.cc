#include "simulation/workloads.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <set>

#include "support/assertions.h"
#include "support/client_files.h"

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
    is_writing_ = false;
    co_return status;
  }

  Task<Status> VerifyState(Client& client) override {
    const uint64_t min_value_at_start = min_value_;
    CO_ASSIGN_OR_RETURN(const uint64_t value, co_await LoadValue(client));
    EXPECT_GE(value, min_value_at_start) << "stale read of path=" << path_;
    EXPECT_LE(value, max_value_) << "path=" << path_;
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
  uint64_t min_value_ = 0;  // The highest value that was acknowledged or read.
  uint64_t max_value_ = 0;  // The highest value whose write has started.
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
    CO_ASSIGN_OR_RETURN(const uint64_t offset,
                        co_await WriteRecord(client, path_, std::nullopt, value));
    ObserveRecord(offset, value);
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
    CO_RETURN_IF_ERROR(co_await client.Write(file, 0, Bytes::FromString(EncodeRecord(value))));
    CO_RETURN_IF_ERROR(co_await RenamePath(client, path, new_path));
    CO_RETURN_IF_ERROR(co_await UnlinkPath(client, new_path));
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, file));
    EXPECT_EQ(DecodeRecord(content), value);
    co_return client.Close(file);
  }

 private:
  RandomSource& random_;
  uint64_t last_value_ = 0;
};

}  // namespace

std::vector<std::unique_ptr<Workload>> CreateWorkloads(RandomSource& random) {
  using enum CounterWorkload::Mutation;
  std::vector<std::unique_ptr<Workload>> workloads;
  for (const auto mutation : {kOverwrite, kRename, kTruncate, kSetXattr}) {
    workloads.push_back(std::make_unique<CounterWorkload>(random, mutation));
  }
  workloads.push_back(std::make_unique<AppendWorkload>(random));
  workloads.push_back(std::make_unique<FileLifecycleWorkload>(random));
  return workloads;
}

}  // namespace epochfs
