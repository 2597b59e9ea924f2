#include "shard/server/disk_probe.h"

#include "runtime/disk.h"

namespace epochfs {
namespace {

constexpr Duration kProbeInterval = 1s;

Task<Status> ProbeDisk(Disk& disk, std::string path, std::unique_ptr<DiskFile>& file) {
  if (!file) {
    CO_ASSIGN_OR_RETURN(file, co_await disk.OpenFile(std::move(path), {.should_create = true}));
  }
  BytesList data{Bytes::FromString(std::string(1, 0))};
  CO_RETURN_IF_ERROR(co_await file->Write(0, std::move(data)));
  co_return co_await file->Sync();
}

}  // namespace

Task<> RunDiskProbes(Runtime& runtime, std::string directory) {
  Disk& disk = runtime.disk();
  std::unique_ptr<DiskFile> file;
  while (true) {
    // An error is no stall. The local replicas handle the errors of their own operations.
    std::ignore = co_await disk.monitor().MeasureOperation(
        runtime, ProbeDisk(disk, directory + "/disk-probe", file));
    co_await runtime.Sleep(kProbeInterval);
  }
}

}  // namespace epochfs
