#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/disk.h"
#include "support/simulation/random_source.h"
#include "support/simulation/simulated_file.h"

namespace epochfs {

class SimulatedProcess;

// Applies to files and to key-value stores.
struct DiskFaults {
  double read_error_probability = 0;   // kIo.
  double write_error_probability = 0;  // kIo from writes and syncs.
  bool is_full = false;                // kNoSpace when a file is created or extended.
  uint64_t free_bytes = UINT64_MAX;    // Only reported, by GetFreeBytes.
  // If not 0, each checkpoint of a key-value store has an additional file of this size.
  uint64_t checkpoint_padding_bytes = 0;
};

// An in-memory disk, initially empty. As on a real one, a file's parent directory must exist.
class SimulatedDisk final : public Disk {
 public:
  // Entries by normalized path. A directory's value is null.
  using Snapshot = std::map<std::string, std::shared_ptr<SimulatedFile>>;
  static constexpr DurationRange kDefaultLatency{20us, 400us};

  SimulatedDisk(SimulatedProcess& process, RandomSource& random)
      : process_(process), random_(random) {}

  void SetLatency(DurationRange latency) { latency_ = latency; }
  void SetFaults(DiskFaults faults) { faults_ = faults; }
  const DiskFaults& faults() const { return faults_; }
  // No operation ends while the disk is hung.
  void SetHung(bool is_hung) { is_hung_ = is_hung; }
  Snapshot TakeSnapshot() const;
  // These two require that the process is not running.
  void RestoreSnapshot(const Snapshot& snapshot);
  void Erase() { RestoreSnapshot({}); }

  // Immediate access for tests, without latency or faults.
  // Returns the paths of the files below `directory`, recursively.
  std::vector<std::string> ListFiles(const std::string& directory = "/") const;
  // Returns nullptr if `path` is not a file.
  SimulatedFile* FindFile(const std::string& path) const;
  // Returns the sum of the sizes of the files below `directory`.
  uint64_t GetUsedBytes(const std::string& directory = "/") const;
  // Inverts a byte in a random non-zero block below `directory`. Returns false if there is none.
  bool CorruptRandomByte(const std::string& directory = "/");
  // Inverts the first byte of each occurrence of `pattern` in any file, and returns their count.
  size_t CorruptPattern(std::string_view pattern);

  Task<> SimulateLatency();
  // The latency and the injected error of one operation.
  Task<Status> SimulateRead();
  Task<Status> SimulateWrite(bool needs_space);

  Task<Result<std::unique_ptr<DiskFile>>> OpenFile(std::string path,
                                                   DiskFileOptions options) override;
  Task<Result<std::string>> ReadFile(std::string path) override;
  Task<Status> ReplaceFile(std::string path, std::string content) override;
  Task<Status> CreateDirectories(std::string path) override;
  Task<Result<std::vector<std::string>>> ListDirectory(std::string path) override;
  Task<Status> Rename(std::string old_path, std::string new_path) override;
  Task<Status> RemoveAll(std::string path) override;
  Task<Result<std::unique_ptr<KeyValueStore>>> OpenKeyValueStore(
      std::string directory, KeyValueStoreOptions options) override;

 private:
  class OpenedFile;

  Status CheckDirectory(const std::string& path) const;

  SimulatedProcess& process_;
  RandomSource& random_;
  DurationRange latency_ = kDefaultLatency;
  DiskFaults faults_;
  bool is_hung_ = false;
  Snapshot entries_;
};

}  // namespace epochfs
