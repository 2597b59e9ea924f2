#include "bench/backends/library_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "client/paths.h"

namespace epochfs::bench {
namespace {

class LibraryFile final : public File {
 public:
  LibraryFile(Client& client, FileHandle handle) : client_(client), handle_(handle) {}
  ~LibraryFile() override {
    if (handle_ != FileHandle{}) std::ignore = client_.Close(handle_);
  }

  Task<Status> Write(uint64_t offset, Bytes data) override {
    CO_RETURN_IF_ERROR(co_await client_.Write(handle_, offset, std::move(data)));
    co_return {};
  }

  Task<Result<BytesList>> Read(uint64_t offset, size_t length) override {
    return client_.Read(handle_, offset, length);
  }

  // Each write is already durable.
  Task<Status> Sync() override { co_return {}; }

  Task<Status> Close() override { co_return client_.Close(std::exchange(handle_, {})); }

 private:
  Client& client_;
  FileHandle handle_;
};

class LibraryFileSystem final : public FileSystem {
 public:
  explicit LibraryFileSystem(Client& client) : client_(client) {
    caller_.set_uid(geteuid());
    caller_.set_gid(getegid());
  }

  Task<Result<std::unique_ptr<File>>> CreateFile(const std::string& path) override {
    return OpenFile(path, O_WRONLY | O_CREAT | O_EXCL);
  }

  Task<Result<std::unique_ptr<File>>> OpenFileForReading(const std::string& path) override {
    return OpenFile(path, O_RDONLY);
  }

  Task<Result<uint64_t>> GetSize(const std::string& path) override {
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await ResolvePath(client_, caller_, path));
    co_return attributes.size();
  }

  Task<Status> Rename(const std::string& old_path, const std::string& new_path) override {
    CO_ASSIGN_OR_RETURN(const auto source, co_await ResolveParent(client_, caller_, old_path));
    CO_ASSIGN_OR_RETURN(const auto target, co_await ResolveParent(client_, caller_, new_path));
    co_return co_await client_.Rename(caller_, source.parent, source.name, target.parent,
                                      target.name);
  }

  Task<Status> RemoveFile(const std::string& path) override {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client_, caller_, path));
    co_return co_await client_.Unlink(caller_, entry.parent, entry.name);
  }

  Task<Status> MakeDirectory(const std::string& path) override {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client_, caller_, path));
    CO_RETURN_IF_ERROR(
        co_await client_.MakeNode(caller_, entry.parent, entry.name, S_IFDIR | 0755));
    co_return {};
  }

  Task<Status> ListDirectory(const std::string& path, const NameVisitor& visit_name) override {
    CO_ASSIGN_OR_RETURN(const auto directory, co_await ResolvePath(client_, caller_, path));
    for (uint64_t cookie = 0;;) {
      CO_ASSIGN_OR_RETURN(
          const DirectoryPage page,
          co_await client_.ReadDirectory(caller_, InodeId{directory.inode()}, cookie));
      for (const DirectoryPage::Entry& entry : page.entries) {
        visit_name(entry.name);
        cookie = entry.cookie;
      }
      if (page.is_end) co_return {};
    }
  }

  Task<Status> RemoveDirectory(const std::string& path) override {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client_, caller_, path));
    co_return co_await client_.RemoveDirectory(caller_, entry.parent, entry.name);
  }

  Client* GetLibraryClient() override { return &client_; }

 private:
  Task<Result<std::unique_ptr<File>>> OpenFile(const std::string& path, int flags) {
    CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await OpenPath(client_, caller_, path, flags));
    co_return std::make_unique<LibraryFile>(client_, file.handle);
  }

  Client& client_;
  Credentials caller_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateLibraryFileSystem(Client& client) {
  return std::make_unique<LibraryFileSystem>(client);
}

}  // namespace epochfs::bench
