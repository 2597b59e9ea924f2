#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <map>

#include "simulation/register_history.h"
#include "simulation/workload.h"
#include "support/client_files.h"

namespace epochfs {
namespace {

// Each file is a register. A clone is a read of its source, and becomes another register.
class CloneWorkload final : public Workload {
 public:
  CloneWorkload(Context context, size_t index) : Workload(context), index_(index) {}

  Task<Status> CreateFiles(Client& client) override {
    const std::string path = MakePath();
    CO_RETURN_IF_ERROR(co_await WriteFile(client, path, EncodeRecord(0)));
    files_.push_back(std::make_shared<File>(path, /*first_record=*/0));
    co_return {};
  }

  Task<Status> RunStep(Client& client) override {
    const FilePointer file = files_[random_.DrawInteger(files_.size())];
    const uint64_t choice = random_.DrawInteger(8);
    if (files_.size() > kMaxFileCount || (choice == 0 && files_.size() > 1)) {
      std::erase(files_, file);
      co_return co_await UnlinkPath(client, file->path);
    }
    co_return IgnoreRemoval(file, co_await (choice < 3   ? Overwrite(client, *file)
                                            : choice < 7 ? Clone(client, *file)
                                                         : Verify(client, *file)));
  }

  Task<Status> VerifyState(Client& client) override {
    for (const FilePointer& file : std::vector(files_))
      CO_RETURN_IF_ERROR(IgnoreRemoval(file, co_await Verify(client, *file)));
    co_return {};
  }

 private:
  static constexpr size_t kMaxFileCount = 3;

  struct File {
    File(const std::string& file_path, uint64_t first_record)
        : path(file_path), history(file_path), values{{first_record, 0}} {}

    std::string path;
    RegisterHistory history;
    std::map<uint64_t, uint64_t> values;  // Of `history`, by the content of the record.
  };
  using FilePointer = std::shared_ptr<File>;

  std::string MakePath() {
    return fmt::format("{}/clone-{}-{}", DrawDirectory(), index_, ++last_number_);
  }

  Status IgnoreRemoval(const FilePointer& file, Status status) const {
    const bool is_removed = std::ranges::count(files_, file) == 0;
    return is_removed && HasErrorCode(status, ErrorCode::kNotFound) ? Status() : status;
  }

  Task<Status> Overwrite(Client& client, File& file) {
    CO_ASSIGN_OR_RETURN(const FileHandle handle,
                        co_await OpenFileHandle(client, file.path, O_WRONLY));
    const absl::Cleanup close_file = [&] { std::ignore = client.Close(handle); };
    const uint64_t record = ++last_number_;
    const uint64_t value = file.values[record] = file.history.BeginWrite();
    const auto result = co_await client.Write(handle, 0, Bytes::FromString(EncodeRecord(record)));
    const Status status = result ? Status() : std::unexpected(result.error());
    file.history.EndWrite(value, status);
    co_await SleepOccasionally();
    co_return status;
  }

  // Returns the record at `path`, which must be one that `file` has had since `begin_time`.
  static Task<Result<uint64_t>> ReadRecord(Client& client, std::string path, File& file,
                                           uint64_t begin_time) {
    CO_ASSIGN_OR_RETURN(const std::string content, co_await ReadFile(client, path));
    const uint64_t record = DecodeRecord(content);
    EXPECT_TRUE(file.values.contains(record)) << "path=" << path << " record=" << record;
    file.history.EndRead(begin_time, file.values[record]);
    co_return record;
  }

  static Task<Status> Verify(Client& client, File& file) {
    CO_RETURN_IF_ERROR(co_await ReadRecord(client, file.path, file, file.history.BeginRead()));
    co_return {};
  }

  Task<Status> Clone(Client& client, File& source) {
    const std::string path = MakePath();
    const uint64_t begin_time = source.history.BeginRead();
    CO_RETURN_IF_ERROR(co_await CloneFile(client, source.path, path));
    co_await SleepOccasionally();
    CO_ASSIGN_OR_RETURN(const uint64_t record,
                        co_await ReadRecord(client, path, source, begin_time));
    files_.push_back(std::make_shared<File>(path, record));
    co_return {};
  }

  const size_t index_;
  uint64_t last_number_ = 0;
  std::vector<FilePointer> files_;
};

}  // namespace

void AddCloneWorkloads(Workload::Context context, Workloads& workloads) {
  for (size_t index = workloads.size(); index > 0; --index)
    workloads.push_back(std::make_unique<CloneWorkload>(context, index));
}

}  // namespace epochfs
