#pragma once

#include <memory>
#include <string>

#include "runtime/key_value_store.h"
#include "runtime/system/worker_pool.h"

namespace epochfs {

// Destroying the store waits for its running operations and closes it without a flush, so
// `directory` can be removed or opened again at once.
Task<Result<std::unique_ptr<KeyValueStore>>> OpenRocksDbStore(WorkerPool& workers,
                                                              std::string directory,
                                                              KeyValueStoreOptions options,
                                                              size_t max_open_file_count);

}  // namespace epochfs
