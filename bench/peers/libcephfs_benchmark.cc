// `epochfs bench` on libcephfs, the peer of the library clients. Each entry of --mounts is the path
// of a ceph.conf and becomes one client instance:
//   libcephfs_benchmark bench --case private-directories --fsync --mounts ceph.conf,ceph.conf
#include <cephfs/libcephfs.h>
#include <dirent.h>

#include "bench/bench_options.h"
#include "cli/commands.h"

namespace epochfs::bench {
namespace {

// libcephfs returns a negated errno.
Status CheckCephCall(int result, std::string_view call_name, std::string_view path = {}) {
  if (result < 0) return MakeSystemError(-result, fmt::format("ceph_{} {}", call_name, path));
  return {};
}

class CephFile final : public File {
 public:
  CephFile(ceph_mount_info* client, int descriptor) : client_(client), descriptor_(descriptor) {}
  ~CephFile() override {
    if (descriptor_ >= 0) ceph_close(client_, descriptor_);
  }

  Task<Status> Write(uint64_t offset, Bytes data) override {
    co_return CheckCephCall(ceph_write(client_, descriptor_, data.data(), data.size(), offset),
                            "write");
  }

  Task<Result<BytesList>> Read(uint64_t offset, size_t length) override {
    const MutableBytes buffer(length);
    const int size = ceph_read(client_, descriptor_, buffer.data(), length, offset);
    CO_RETURN_IF_ERROR(CheckCephCall(size, "read"));
    co_return BytesList{buffer.Share().Slice(0, size)};
  }

  Task<Status> Sync() override {
    co_return CheckCephCall(ceph_fsync(client_, descriptor_, /*syncdataonly=*/0), "fsync");
  }

  Task<Status> Close() override {
    co_return CheckCephCall(ceph_close(client_, std::exchange(descriptor_, -1)), "close");
  }

 private:
  ceph_mount_info* client_;
  int descriptor_;
};

class CephFileSystem final : public FileSystem {
 public:
  ~CephFileSystem() override {
    if (client_ != nullptr) ceph_shutdown(client_);
  }

  Status Mount(const std::string& config_path) {
    RETURN_IF_ERROR(CheckCephCall(ceph_create(&client_, /*id=*/nullptr), "create"));
    RETURN_IF_ERROR(CheckCephCall(ceph_conf_read_file(client_, config_path.c_str()),
                                  "conf_read_file", config_path));
    return CheckCephCall(ceph_mount(client_, "/"), "mount", config_path);
  }

  Task<Result<std::unique_ptr<File>>> CreateFile(const std::string& path) override {
    co_return OpenCephFile(path, O_WRONLY | O_CREAT | O_EXCL);
  }

  Task<Result<std::unique_ptr<File>>> OpenFileForReading(const std::string& path) override {
    co_return OpenCephFile(path, O_RDONLY);
  }

  Task<Result<uint64_t>> GetSize(const std::string& path) override {
    struct ceph_statx attributes{};
    CO_RETURN_IF_ERROR(CheckCephCall(
        ceph_statx(client_, path.c_str(), &attributes, CEPH_STATX_BASIC_STATS, /*flags=*/0),
        "statx", path));
    co_return attributes.stx_size;
  }

  Task<Status> Rename(const std::string& old_path, const std::string& new_path) override {
    co_return CheckCephCall(ceph_rename(client_, old_path.c_str(), new_path.c_str()), "rename",
                            old_path);
  }

  Task<Status> RemoveFile(const std::string& path) override {
    co_return CheckCephCall(ceph_unlink(client_, path.c_str()), "unlink", path);
  }

  Task<Status> MakeDirectory(const std::string& path) override {
    co_return CheckCephCall(ceph_mkdir(client_, path.c_str(), 0755), "mkdir", path);
  }

  Task<Status> ListDirectory(const std::string& path, const NameVisitor& visit_name) override {
    ceph_dir_result* directory = nullptr;
    CO_RETURN_IF_ERROR(
        CheckCephCall(ceph_opendir(client_, path.c_str(), &directory), "opendir", path));
    dirent entry{};
    int result = 0;
    while ((result = ceph_readdir_r(client_, directory, &entry)) > 0) {
      if (const std::string_view name = entry.d_name; name != "." && name != "..") visit_name(name);
    }
    ceph_closedir(client_, directory);
    co_return CheckCephCall(result, "readdir_r", path);
  }

  Task<Status> RemoveDirectory(const std::string& path) override {
    co_return CheckCephCall(ceph_rmdir(client_, path.c_str()), "rmdir", path);
  }

 private:
  Result<std::unique_ptr<File>> OpenCephFile(const std::string& path, int flags) {
    const int descriptor = ceph_open(client_, path.c_str(), flags, 0644);
    RETURN_IF_ERROR(CheckCephCall(descriptor, "open", path));
    return std::make_unique<CephFile>(client_, descriptor);
  }

  ceph_mount_info* client_ = nullptr;
};

Result<std::unique_ptr<FileSystem>> OpenCephFileSystem(const std::string& config_path) {
  auto file_system = std::make_unique<CephFileSystem>();
  RETURN_IF_ERROR(file_system->Mount(config_path));
  return file_system;
}

}  // namespace
}  // namespace epochfs::bench

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, [](epochfs::Command root) {
    epochfs::AddBenchCommand(root).open_mount = epochfs::bench::OpenCephFileSystem;
  });
}
