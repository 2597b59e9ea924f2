#include "support/client_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "support/assertions.h"

namespace epochfs {

const Credentials& GetSuperuser() { return Credentials::default_instance(); }

Task<Status> WriteFile(Client& client, std::string path, std::string content) {
  CO_ASSIGN_OR_RETURN(const FileHandle file,
                      co_await OpenFileHandle(client, path, O_WRONLY | O_CREAT | O_TRUNC));
  const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
  CO_RETURN_IF_ERROR(co_await client.Write(file, 0, Bytes::FromString(std::move(content))));
  co_return {};
}

Task<Result<std::string>> ReadFile(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, co_await OpenFileHandle(client, path, O_RDONLY));
  const absl::Cleanup close_file = [&] { EXPECT_OK(client.Close(file)); };
  co_return co_await ReadFile(client, file);
}

Task<Result<std::string>> ReadFile(Client& client, FileHandle file, uint64_t offset,
                                   uint64_t length) {
  CO_ASSIGN_OR_RETURN(const BytesList data, co_await client.Read(file, offset, length));
  co_return std::string(Concatenate(data).view());
}

Task<Result<uint64_t>> CloneFile(Client& client, std::string source_path, std::string target_path) {
  CO_ASSIGN_OR_RETURN(const FileHandle source,
                      co_await OpenFileHandle(client, source_path, O_RDONLY));
  const absl::Cleanup close_source = [&] { std::ignore = client.Close(source); };
  CO_ASSIGN_OR_RETURN(const FileHandle target,
                      co_await OpenFileHandle(client, target_path, O_WRONLY | O_CREAT | O_TRUNC));
  const absl::Cleanup close_target = [&] { std::ignore = client.Close(target); };
  uint64_t cloned_bytes = 0;
  for (uint64_t offset = 0;;) {
    CO_ASSIGN_OR_RETURN(
        uint64_t length,
        co_await client.CloneRange(GetSuperuser(), {source, offset}, {target, offset}, UINT32_MAX));
    cloned_bytes += length;
    if (length == 0) {
      CO_ASSIGN_OR_RETURN(const BytesList data, co_await client.Read(source, offset, 16 * kMiB));
      length = GetTotalSize(data);
      if (length == 0) co_return cloned_bytes;
      CO_RETURN_IF_ERROR(co_await client.Write(target, offset, Concatenate(data)));
    }
    offset += length;
  }
}

Task<Result<FileHandle>> OpenFileHandle(Client& client, std::string path, int flags) {
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await OpenPath(client, GetSuperuser(), path, flags));
  co_return file.handle;
}

Task<Result<pb::Attributes>> StatPath(Client& client, std::string path) {
  co_return co_await ResolvePath(client, GetSuperuser(), path);
}

Task<Result<InodeId>> MakeDirectory(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client, GetSuperuser(), path));
  CO_ASSIGN_OR_RETURN(const auto attributes, co_await client.MakeNode(GetSuperuser(), entry.parent,
                                                                      entry.name, S_IFDIR | 0755));
  co_return InodeId{attributes.inode()};
}

Task<Status> UnlinkPath(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto entry, co_await ResolveParent(client, GetSuperuser(), path));
  co_return co_await client.Unlink(GetSuperuser(), entry.parent, entry.name);
}

Task<Status> RenamePath(Client& client, std::string path, std::string new_path) {
  CO_ASSIGN_OR_RETURN(const auto source, co_await ResolveParent(client, GetSuperuser(), path));
  CO_ASSIGN_OR_RETURN(const auto destination,
                      co_await ResolveParent(client, GetSuperuser(), new_path));
  co_return co_await client.Rename(GetSuperuser(), source.parent, source.name, destination.parent,
                                   destination.name);
}

Task<Result<std::vector<std::string>>> ListNames(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes directory, co_await StatPath(client, path));
  std::vector<std::string> names;
  uint64_t cookie = 0;
  for (DirectoryPage page; !page.is_end;) {
    CO_ASSIGN_OR_RETURN(
        page, co_await client.ReadDirectory(GetSuperuser(), InodeId{directory.inode()}, cookie));
    for (const DirectoryPage::Entry& entry : page.entries) {
      names.push_back(entry.name);
      cookie = entry.cookie;
    }
  }
  std::ranges::sort(names);
  co_return names;
}

}  // namespace epochfs
