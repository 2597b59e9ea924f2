#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <map>
#include <set>

#include "runtime/for_each.h"
#include "simulation/register_history.h"
#include "simulation/workload.h"
#include "stream/storage_methods.h"
#include "support/client_files.h"

namespace epochfs {
namespace {

// A value that all clients store and load concurrently.
class RegisterWorkload final : public Workload {
 public:
  enum class Mutation : uint8_t { kRename, kTruncate, kSetXattr };

  RegisterWorkload(Context context, Mutation mutation)
      : Workload(context),
        mutation_(mutation),
        path_(fmt::format("{}/register-{}", DrawDirectory(), static_cast<int>(mutation))) {}

  Task<Status> CreateFiles(Client& client) override {
    CO_RETURN_IF_ERROR(co_await WriteFile(client, path_, EncodeRecord(0)));
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await StatPath(client, path_));
    inode_id_ = InodeId{attributes.inode()};
    co_return co_await StoreValue(client, 0);
  }

  Task<Status> RunStep(Client& client) override {
    if (random_.DrawInteger(2) == 0) co_return co_await VerifyState(client);
    const uint64_t value = history_.BeginWrite();
    const Status status = co_await StoreValue(client, value);
    history_.EndWrite(value, status);
    co_return status;
  }

  Task<Status> VerifyState(Client& client) override {
    const uint64_t begin_time = history_.BeginRead();
    CO_ASSIGN_OR_RETURN(const uint64_t value, co_await LoadValue(client));
    history_.EndRead(begin_time, value);
    co_return {};
  }

 private:
  static constexpr std::string_view kXattrName = "user.register";

  Task<Status> StoreValue(Client& client, uint64_t value) {
    const std::string record = EncodeRecord(value);
    if (mutation_ == Mutation::kRename) {
      const std::string name = fmt::format("temporary-{}", value);
      const std::string source = fmt::format("{}/{}", DrawDirectory(), name);
      CO_RETURN_IF_ERROR(co_await WriteFile(client, source, record));
      co_return co_await feed_.ExpectRecord(pb::FeedRecord::RENAME, name,
                                            RenamePath(client, source, path_));
    }
    if (mutation_ == Mutation::kSetXattr) {
      co_return co_await feed_.ExpectRecord(
          pb::FeedRecord::XATTR, record,
          client.SetXattr(GetSuperuser(), inode_id_, kXattrName, record));
    }
    pb::AttributeChanges changes;
    changes.set_size(value);
    CO_RETURN_IF_ERROR(
        co_await feed_.ExpectRecord(pb::FeedRecord::SETATTR, fmt::format("{}:{}", inode_id_, value),
                                    client.SetAttributes(GetSuperuser(), inode_id_, changes)));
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

  Mutation mutation_;
  std::string path_;
  InodeId inode_id_{};
  RegisterHistory history_{path_};
};

// Files of fixed-size blocks, each of which is a register. A step keeps one file open for several
// pipelined overwrites and reads, so faults meet open streams and uncommitted writes.
class OverwriteWorkload final : public Workload {
 public:
  struct Shape {
    size_t file_count = 1;
    size_t block_count = 1;
    size_t block_size = kRecordSize;
    size_t max_operation_count = 1;  // Per step.
  };

  OverwriteWorkload(Context context, std::string_view name, Shape shape)
      : Workload(context), shape_(shape), files_(shape.file_count) {
    for (size_t file_index = 0; File & file : files_) {
      file.path = fmt::format("{}/{}-{}", DrawDirectory(), name, file_index++);
      for (size_t index = 0; index < shape.block_count; ++index) {
        file.blocks.emplace_back(fmt::format("block {} of {}", index, file.path));
      }
    }
  }

  Task<Status> CreateFiles(Client& client) override {
    const std::string content = EncodeRecord(0, shape_.block_count * shape_.block_size);
    for (const File& file : files_)
      CO_RETURN_IF_ERROR(co_await WriteFile(client, file.path, content));
    co_return {};
  }

  Task<Status> RunStep(Client& client) override {
    File& file = files_[random_.DrawInteger(files_.size())];
    if (random_.DrawInteger(3) == 0) co_return co_await VerifyFile(client, file);
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await OpenFileHandle(client, file.path, O_RDWR));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(handle)); };
    std::vector<size_t> block_indexes(1 + random_.DrawInteger(shape_.max_operation_count));
    for (size_t& index : block_indexes) index = random_.DrawInteger(shape_.block_count);
    co_return co_await ForEachConcurrently(
        block_indexes, 1 + random_.DrawInteger(3), [&](size_t index) -> Task<Status> {
          co_await SleepOccasionally();
          co_return co_await (random_.DrawInteger(4) == 0
                                  ? ReadBlocks(client, handle, file, index, 1)
                                  : WriteBlock(client, handle, file, index));
        });
  }

  Task<Status> VerifyState(Client& client) override {
    for (File& file : files_) CO_RETURN_IF_ERROR(co_await VerifyFile(client, file));
    co_return {};
  }

 private:
  struct File {
    std::string path;
    std::vector<RegisterHistory> blocks;
  };

  Task<Status> WriteBlock(Client& client, FileHandle handle, File& file, size_t index) const {
    const uint64_t value = file.blocks[index].BeginWrite();
    const auto offset =
        co_await client.Write(handle, index * shape_.block_size,
                              Bytes::FromString(EncodeRecord(value, shape_.block_size)));
    const Status status = offset ? Status() : std::unexpected(offset.error());
    file.blocks[index].EndWrite(value, status);
    co_return status;
  }

  Task<Status> ReadBlocks(Client& client, FileHandle handle, File& file, size_t first_index,
                          size_t block_count) const {
    const size_t size = shape_.block_size;
    const std::span blocks = std::span(file.blocks).subspan(first_index, block_count);
    std::vector<uint64_t> begin_times;
    for (RegisterHistory& block : blocks) begin_times.push_back(block.BeginRead());
    CO_ASSIGN_OR_RETURN(std::string content,
                        co_await ReadFile(client, handle, first_index * size, block_count * size));
    content.resize(block_count * size);  // DecodeRecord rejects the padding of a short read.
    for (size_t index = 0; index < block_count; ++index) {
      const std::string_view record = std::string_view(content).substr(index * size, size);
      blocks[index].EndRead(begin_times[index], DecodeRecord(record, size));
    }
    co_return {};
  }

  Task<Status> VerifyFile(Client& client, File& file) const {
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await OpenFileHandle(client, file.path, O_RDONLY));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(handle)); };
    co_return co_await ReadBlocks(client, handle, file, 0, shape_.block_count);
  }

  Shape shape_;
  std::vector<File> files_;
};

// Concurrent appends to one file. A record appears at most once and never changes its offset.
class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(Context context) : Workload(context), path_(DrawDirectory() + "/log") {}

  Task<Status> CreateFiles(Client& client) override {
    return WriteFile(client, path_, EncodeRecord(0));
  }

  Task<Status> RunStep(Client& client) override {
    if (random_.DrawInteger(3) == 0) co_return co_await VerifyState(client);
    const uint64_t value = ++last_value_;
    CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client, path_, O_WRONLY));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
    const Bytes record = Bytes::FromString(EncodeRecord(value));
    const bool is_conditional = random_.DrawInteger(4) == 0;
    const auto offset = co_await (
        is_conditional ? client.Write(file, GetKnownSize(), record, WriteCondition::kAtEnd)
                       : client.Write(file, std::nullopt, record));
    const bool is_mismatch = is_conditional && HasErrorCode(offset, ErrorCode::kVersionMismatch);
    if (is_mismatch || HasErrorCode(offset, ErrorCode::kNoSpace)) refused_values_.insert(value);
    if (is_mismatch) co_return {};
    CO_RETURN_IF_ERROR(offset);
    ObserveRecord(*offset, value);
    co_return {};
  }

  Task<Status> VerifyState(Client& client) override {
    const uint64_t min_size = GetKnownSize();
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
  uint64_t GetKnownSize() const { return values_by_offset_.rbegin()->first + kRecordSize; }

  void ObserveRecord(uint64_t offset, uint64_t value) {
    EXPECT_EQ(values_by_offset_.emplace(offset, value).first->second, value) << "offset=" << offset;
  }

  std::string path_;
  uint64_t last_value_ = 0;
  std::map<uint64_t, uint64_t> values_by_offset_ = {{0, 0}};
  std::set<uint64_t> refused_values_;  // Their writes failed without effect.
};

// Unaligned writes, appends, truncations and holes by one client at a time, against a model.
// A mutation with an unknown outcome moves the workload to a new file.
class FileModelWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> RunStep(Client& client) override {
    std::optional<File> file = std::exchange(idle_file_, std::nullopt);
    if (!file) file = {.path = fmt::format("{}/model-{}", DrawDirectory(), ++file_count_)};
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await OpenFileHandle(client, file->path, O_RDWR | O_CREAT));
    const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(handle)); };
    for (uint64_t count = 1 + random_.DrawInteger(6); count > 0; --count) {
      const Status status = co_await MutateFile(client, handle, file->content);
      if (!HasErrorCode(status, ErrorCode::kNoSpace)) CO_RETURN_IF_ERROR(status);
      co_await SleepOccasionally();
      if (random_.DrawInteger(2) == 0) continue;
      CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, handle));
      EXPECT_EQ(content, file->content) << "path=" << file->path;
    }
    idle_file_ = std::move(file);
    co_return {};
  }

  Task<Status> VerifyState(Client& client) override {
    if (!idle_file_) co_return {};
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, idle_file_->path));
    EXPECT_EQ(content, idle_file_->content) << "path=" << idle_file_->path;
    co_return {};
  }

 private:
  struct File {
    std::string path;
    std::string content;
  };

  Task<Status> MutateFile(Client& client, FileHandle handle, std::string& content) {
    const uint64_t offset = random_.DrawInteger(content.size() + 100);
    const uint64_t length = 1 + random_.DrawInteger(100);
    if (random_.DrawInteger(3) == 0) {
      pb::AttributeChanges changes;
      if (random_.DrawInteger(2) == 0) {
        changes.set_size(offset);
      } else {
        changes.set_hole_offset(offset);
        changes.set_hole_length(length);
      }
      if (!changes.has_size() && length % 2 == 0) {  // FALLOC_FL_ZERO_RANGE.
        changes.mutable_allocation()->set_offset(offset);
        changes.mutable_allocation()->set_length(length);
      }
      CO_ASSIGN_OR_RETURN(const InodeId inode_id, client.GetInodeId(handle));
      CO_RETURN_IF_ERROR(co_await client.SetAttributes(GetSuperuser(), inode_id, changes, handle));
      if (changes.has_size()) content.resize(offset);
      if (changes.has_allocation()) content.resize(std::max(content.size(), offset + length));
      const uint64_t hole_end = std::min(offset + changes.hole_length(), content.size());
      for (uint64_t index = offset; index < hole_end; ++index) content[index] = '\0';
      co_return {};
    }
    const std::string data = simulator_.driver().GetSecureRandomBytes(length);
    const bool is_append = random_.DrawInteger(2) == 0;
    CO_ASSIGN_OR_RETURN(
        const uint64_t written_offset,
        co_await client.Write(handle, is_append ? std::nullopt : std::optional(offset),
                              Bytes::FromString(data)));
    EXPECT_EQ(written_offset, is_append ? content.size() : offset);
    content.resize(std::max(content.size(), written_offset + data.size()));
    content.replace(written_offset, data.size(), data);
    co_return {};
  }

  std::optional<File> idle_file_;  // Absent while a step uses it.
  uint64_t file_count_ = 0;
};

}  // namespace

void AddCodedFileWorkloads(Workload::Context context, Workloads& workloads) {
  // Many files and few writes, so that most segments outlive their coding.
  for (const std::string_view name : {"coded-1", "coded-2", "coded-3"}) {
    workloads.push_back(std::make_unique<OverwriteWorkload>(
        context, name,
        OverwriteWorkload::Shape{
            .file_count = 8, .block_count = 3, .block_size = 5 * kKiB, .max_operation_count = 2}));
  }
}

void AddContentWorkloads(Workload::Context context, Workloads& workloads) {
  using enum RegisterWorkload::Mutation;
  for (const auto mutation : {kRename, kTruncate, kSetXattr}) {
    workloads.push_back(std::make_unique<RegisterWorkload>(context, mutation));
  }
  workloads.push_back(std::make_unique<AppendWorkload>(context));
  workloads.push_back(std::make_unique<FileModelWorkload>(context));
  const auto add_overwrites = [&](std::string_view name, OverwriteWorkload::Shape shape) {
    workloads.push_back(std::make_unique<OverwriteWorkload>(context, name, shape));
  };
  add_overwrites("contended", {});
  add_overwrites("pipelined", {.file_count = 6, .block_count = 4, .max_operation_count = 8});
  // Each of these doubles the cost of a seed.
  const uint64_t variant = context.simulator.random().DrawInteger(8);
  if (variant == 0) add_overwrites("multi-part", {.block_size = kMaxRecordSize + kKiB});
  if (variant <= 2) {
    add_overwrites("compacted",
                   {.block_count = 8, .block_size = 16 * kKiB, .max_operation_count = 4});
  }
}

}  // namespace epochfs
