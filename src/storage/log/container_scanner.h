#pragma once

#include <optional>

#include "storage/log/container_set.h"

namespace epochfs {

struct ScannedEntry {
  ContainerId container_id;
  uint32_t offset;
  EntryFields fields;
};

// Enumerates the entries of a container whose headers are valid, also after a damaged range. It
// skips large payloads without reading them, and verifies no payload.
class ContainerScanner {
 public:
  ContainerScanner(ContainerSet& containers, const ContainerHeader& header)
      : containers_(containers), header_(header) {}

  // Returns nullopt after the seal, or at the end of the file.
  Task<Result<std::optional<ScannedEntry>>> ReadNextEntry();

 private:
  Task<Status> AdvanceWindow();

  ContainerSet& containers_;
  ContainerHeader header_;
  uint64_t offset_ = kContainerHeaderSize;
  Bytes window_;
  uint64_t window_offset_ = 0;
  bool is_window_at_end_ = false;
  bool has_seen_seal_ = false;
};

}  // namespace epochfs
