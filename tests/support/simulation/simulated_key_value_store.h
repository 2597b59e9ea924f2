#pragma once

#include <memory>
#include <string>

#include "runtime/key_value_store.h"
#include "support/simulation/simulated_disk.h"

namespace epochfs {

// Opens a miniature log-structured store on `disk`: immutable checksummed tables and a manifest.
// It flushes at random, so a crash keeps a random prefix of the batches, and GetIfCached fails at
// random. A damaged or missing table fails the open with kCorrupt.
Task<Result<std::unique_ptr<KeyValueStore>>> OpenSimulatedKeyValueStore(SimulatedDisk& disk,
                                                                        RandomSource& random,
                                                                        std::string directory);

}  // namespace epochfs
