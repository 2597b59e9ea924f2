#include "runtime/system/rocksdb_read_guard.h"

#include <rocksdb/file_system.h>

#include <memory>

namespace epochfs {
namespace {

thread_local bool* refusal_flag = nullptr;  // Of this thread's guard.

class GuardedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* context) const override {
    if (refusal_flag == nullptr) {
      return target()->Read(offset, size, options, result, scratch, context);
    }
    *refusal_flag = true;
    return rocksdb::IOStatus::IOError("this thread must not block");
  }
};

class GuardedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  GuardedFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "GuardedFileSystem"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<GuardedFile>(std::move(*file));
    return status;
  }
};

}  // namespace

RocksDbReadGuard::RocksDbReadGuard() { refusal_flag = &has_refused_read_; }

RocksDbReadGuard::~RocksDbReadGuard() { refusal_flag = nullptr; }

rocksdb::Env* RocksDbReadGuard::GetEnvironment() {
  // Never destroyed, because RocksDB's threads may use it during the process's exit.
  static rocksdb::Env* const kEnvironment =
      rocksdb::NewCompositeEnv(std::make_shared<GuardedFileSystem>()).release();
  return kEnvironment;
}

}  // namespace epochfs
