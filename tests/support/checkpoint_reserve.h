#pragma once

#include "support/storage_test_instance.h"

namespace epochfs {

// Fills the nodes until no checkpoint fits. Requires a writable group of the data pool.
void FillCheckpointReserve(StorageTestInstance& filler);
void EmptyCheckpointReserve(StorageTestInstance& filler);

}  // namespace epochfs
