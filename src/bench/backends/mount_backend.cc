#include "bench/backends/mount_backend.h"

#include "runtime/compute_on_worker.h"
#include "runtime/system/worker_pool.h"

namespace epochfs::bench {
namespace {

constexpr size_t kMaxThreadCount = 4096;

class MountBackend final : public Backend {
 public:
  MountBackend(SystemRuntime& coordinator, std::vector<std::unique_ptr<FileSystem>> mounts)
      : mounts_(std::move(mounts)), workers_(coordinator, kMaxThreadCount) {}

  uint32_t client_count() const override { return mounts_.size(); }

  Task<Status> RunJob(uint64_t client_index, Job job) override {
    FileSystem& mount = *mounts_[client_index % mounts_.size()];
    return ComputeOnWorker(workers_, [&mount, job = std::move(job)] {
      Status status;
      TaskScope scope;
      scope.Spawn([&]() -> Task<> { status = co_await job(mount); });
      CHECK(scope.empty(), "a job suspended on a worker thread");
      return status;
    });
  }

  Task<> Shutdown() override { co_return; }

 private:
  std::vector<std::unique_ptr<FileSystem>> mounts_;
  WorkerPool workers_;
};

}  // namespace

Result<std::unique_ptr<Backend>> CreateMountBackend(SystemRuntime& coordinator,
                                                    const std::vector<std::string>& mount_points,
                                                    MountOpener open_mount) {
  std::vector<std::unique_ptr<FileSystem>> mounts;
  for (const std::string& mount_point : mount_points) {
    ASSIGN_OR_RETURN(mounts.emplace_back(), open_mount(mount_point));
  }
  return std::make_unique<MountBackend>(coordinator, std::move(mounts));
}

}  // namespace epochfs::bench
