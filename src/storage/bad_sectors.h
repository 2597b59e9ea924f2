// Distinguishes a bad sector from a transient error or a failed device. A node gives up the data
// of a bad sector and fails its disk check, which a fault that several nodes share must not cause.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace epochfs {

// Writes a temporary block in `directory` and reads it back from the device.
Task<Status> CheckDeviceIsReadable(Runtime& runtime, std::string directory);

// Reads one block, and retries after kIo for about a second. Returns nullopt if it still fails
// although the device of `directory` reads other data.
Task<Result<std::optional<Bytes>>> ReadBlockUnlessBad(Runtime& runtime, std::string directory,
                                                      DiskFile& file, uint64_t offset);

}  // namespace epochfs
