#include "bench/backends/timed_file_system.h"

#include "bench/workloads/file_operations.h"

namespace epochfs::bench {
namespace {

// `start_call` is a function because the calls of a mount block before they return their task.
template <typename Function>
std::invoke_result_t<Function> TimeCall(std::vector<CallSample>& samples, std::string_view name,
                                        const std::string& path, Function start_call) {
  const TimePoint start_time = Clock::now();
  auto result = co_await start_call();
  samples.push_back({name, path, start_time, Clock::now() - start_time});
  co_return result;
}

class TimedFile final : public File {
 public:
  TimedFile(std::unique_ptr<File> file, std::string path, std::string_view close_name,
            std::vector<CallSample>& samples)
      : file_(std::move(file)),
        path_(std::move(path)),
        close_name_(close_name),
        samples_(samples) {}

  Task<Status> Write(uint64_t offset, Bytes data) override {
    return TimeCall(samples_, "write", path_,
                    [this, offset, data = std::move(data)] { return file_->Write(offset, data); });
  }
  Task<Result<BytesList>> Read(uint64_t offset, size_t length) override {
    return TimeCall(samples_, "read", path_, [=, this] { return file_->Read(offset, length); });
  }
  Task<Status> Sync() override {
    return TimeCall(samples_, "fsync", path_, [this] { return file_->Sync(); });
  }
  Task<Status> Close() override {
    return TimeCall(samples_, close_name_, path_, [this] { return file_->Close(); });
  }

 private:
  std::unique_ptr<File> file_;
  std::string path_;
  std::string_view close_name_;
  std::vector<CallSample>& samples_;
};

class TimedFileSystem final : public FileSystem {
 public:
  TimedFileSystem(FileSystem& file_system, std::vector<CallSample>& samples)
      : file_system_(file_system), samples_(samples) {}

  Task<Result<std::unique_ptr<File>>> CreateFile(const std::string& path) override {
    return OpenFile("create", "close_written", path, &FileSystem::CreateFile);
  }
  Task<Result<std::unique_ptr<File>>> OpenFileForReading(const std::string& path) override {
    return OpenFile("open", "close_read", path, &FileSystem::OpenFileForReading);
  }
  Task<Result<uint64_t>> GetSize(const std::string& path) override {
    const Result<uint64_t> size = co_await TimePathCall("stat", path, &FileSystem::GetSize);
    if (!size) samples_.back().name = "stat_missing";
    co_return size;
  }
  Task<Status> Rename(const std::string& old_path, const std::string& new_path) override {
    return TimeCall(samples_, "rename", old_path,
                    [&] { return file_system_.Rename(old_path, new_path); });
  }
  Task<Status> RemoveFile(const std::string& path) override {
    return TimePathCall("unlink", path, &FileSystem::RemoveFile);
  }
  Task<Status> MakeDirectory(const std::string& path) override {
    return TimePathCall("mkdir", path, &FileSystem::MakeDirectory);
  }
  Task<Status> ListDirectory(const std::string& path, const NameVisitor& visit_name) override {
    return TimeCall(samples_, "list", path,
                    [&] { return file_system_.ListDirectory(path, visit_name); });
  }
  Task<Status> RemoveDirectory(const std::string& path) override {
    return TimePathCall("rmdir", path, &FileSystem::RemoveDirectory);
  }

 private:
  template <typename T>
  using PathMethod = Task<T> (FileSystem::*)(const std::string&);

  template <typename T>
  Task<T> TimePathCall(std::string_view name, const std::string& path, PathMethod<T> method) {
    return TimeCall(samples_, name, path,
                    [this, &path, method] { return (file_system_.*method)(path); });
  }

  Task<Result<std::unique_ptr<File>>> OpenFile(std::string_view name, std::string_view close_name,
                                               const std::string& path,
                                               PathMethod<Result<std::unique_ptr<File>>> method) {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<File> file, co_await TimePathCall(name, path, method));
    co_return std::make_unique<TimedFile>(std::move(file), path, close_name, samples_);
  }

  FileSystem& file_system_;
  std::vector<CallSample>& samples_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateTimedFileSystem(FileSystem& file_system,
                                                  std::vector<CallSample>& samples) {
  return std::make_unique<TimedFileSystem>(file_system, samples);
}

}  // namespace epochfs::bench
