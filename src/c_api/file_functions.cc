// The C API's functions on open files.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "c_api/client_handle.h"
#include "client/snapshots/snapshot_browser.h"
#include "runtime/compute_on_worker.h"
#include "runtime/system/fork_lock.h"

namespace epochfs::c_api {
namespace {

FileHandle ToHandle(int64_t file) { return static_cast<FileHandle>(file); }

// Never runs on the event loop: it can take seconds, and a fault on `buffer` can wait for a grant
// that this client must release.
uint64_t CopyToBuffer(const BytesList& parts, void* buffer) {
  uint64_t byte_count = 0;
  for (const Bytes& part : parts) {
    byte_count += part.view().copy(static_cast<char*>(buffer) + byte_count, part.size());
  }
  return byte_count;
}

Task<Result<uint64_t>> ReadIntoBuffer(epochfs_client* client, int64_t file, void* buffer,
                                      size_t length, uint64_t offset) {
  CO_ASSIGN_OR_RETURN(BytesList parts, co_await client->core->Read(ToHandle(file), offset, length));
  co_return co_await ComputeOnWorker(client->executor.runtime(),
                                     std::bind_front(CopyToBuffer, std::move(parts), buffer));
}

Task<Result<pb::Attributes>> GetFileAttributes(Client& client, FileHandle file) {
  if (SnapshotBrowser::IsSnapshotFile(file))
    co_return co_await client.snapshots().GetOpenFileAttributes(file);
  CO_ASSIGN_OR_RETURN(const InodeId inode, client.GetInodeId(file));
  co_return co_await client.GetAttributes(inode);
}

// The client caches written data, so it cannot borrow the caller's buffer.
Bytes CopyBuffer(const void* data, size_t length) {
  return Bytes::Copy({static_cast<const char*>(data), length});
}

Task<Result<uint64_t>> WriteBytes(epochfs_client* client, int64_t file, Bytes data,
                                  uint64_t offset) {
  const bool is_append = offset == EPOCHFS_APPEND;
  if (is_append && data.empty()) {
    CO_RETURN_IF_ERROR(client->core->CheckAccessMode(ToHandle(file), W_OK));
    CO_ASSIGN_OR_RETURN(const InodeId inode, client->core->GetInodeId(ToHandle(file)));
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await client->core->GetAttributes(inode));
    co_return attributes.size();
  }
  co_return co_await client->core->Write(
      ToHandle(file), is_append ? std::nullopt : std::optional(offset), std::move(data));
}

Result<pb::FileLock::Type> ConvertLockType(int type) {
  switch (type) {
    case F_RDLCK:
      return pb::FileLock::SHARED;
    case F_WRLCK:
      return pb::FileLock::EXCLUSIVE;
    case F_UNLCK:
      return pb::FileLock::UNLOCK;
    default:
      return MakeError(ErrorCode::kInvalidArgument,
                       "lock type {} is not F_RDLCK, F_WRLCK or F_UNLCK", type);
  }
}

Task<Status> SetLock(epochfs_client* client, int64_t file, int type, uint64_t offset,
                     uint64_t length, bool should_wait) {
  CO_ASSIGN_OR_RETURN(const pb::FileLock::Type lock_type, ConvertLockType(type));
  if (length > UINT64_MAX - offset) {
    co_return MakeError(ErrorCode::kInvalidArgument, "lock offset {} + length {} overflows", offset,
                        length);
  }
  pb::FileLock lock;
  lock.set_type(lock_type);
  lock.set_owner(file);
  lock.set_begin(offset);
  lock.set_end(length == 0 ? UINT64_MAX : offset + length);
  while (true) {
    const Status status = co_await client->core->SetLock(ToHandle(file), lock);
    if (!HasErrorCode(status, ErrorCode::kWouldBlock)) co_return status;
    if (should_wait) {
      CO_RETURN_IF_ERROR(co_await client->core->WaitForLock(ToHandle(file), lock));
    } else {
      CO_ASSIGN_OR_RETURN(const auto conflict,
                          co_await client->core->TestLock(ToHandle(file), lock));
      if (conflict) co_return status;
    }
  }
}

void RunCompletion(epochfs_completion completion, void* context, const Result<uint64_t>& result) {
  const ForkLockScope fork_lock(/*should_lock=*/false);  // It may wait for a thread that forks.
  completion(context, ToReturnValue(result));
}

}  // namespace

extern "C" {

int64_t epochfs_open(epochfs_client* client, const char* path, int flags, uint32_t mode) {
  return ToReturnValue(client->executor.RunForValue<uint64_t>([&]() -> Task<Result<uint64_t>> {
    if ((flags & O_APPEND) != 0) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "flags has O_APPEND: write at offset EPOCHFS_APPEND instead");
    }
    if ((flags & (O_TMPFILE | O_PATH)) != 0 && (flags & (O_TMPFILE | O_PATH)) != O_TMPFILE) {
      co_return MakeError(ErrorCode::kInvalidArgument,  // O_TMPFILE includes O_DIRECTORY.
                          "flags has O_DIRECTORY or O_PATH, but the library opens only regular "
                          "files");
    }
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await OpenPath(*client->core, client->caller, path, flags, mode));
    co_return ToInteger(file.handle);
  }));
}

int epochfs_close(epochfs_client* client, int64_t file) {
  Status close_status;
  const Status status = client->executor.Run([&]() -> Task<Status> {
    const Result<InodeId> inode = client->core->GetInodeId(ToHandle(file));
    // Also runs after an interrupt.
    absl::Cleanup close_file = [&] { close_status = client->core->Close(ToHandle(file)); };
    // This fails only for a handle that is invalid or evicted, and leaves no lock even then.
    std::ignore = co_await SetLock(client, file, F_UNLCK, 0, 0, /*should_wait=*/false);
    std::move(close_file).Invoke();
    // The process may exit next without a disconnect, and the feed would then report an eviction.
    if (inode) co_await client->core->FlushClose(*inode);
    co_return {};
  });
  return ToReturnValue(status ? close_status : status);
}

int epochfs_fstat(epochfs_client* client, int64_t file, epochfs_attributes* attributes) {
  return ToReturnValue(client->executor.Run([&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto current_attributes,
                        co_await GetFileAttributes(*client->core, ToHandle(file)));
    *attributes = ConvertAttributes(current_attributes);
    co_return {};
  }));
}

int epochfs_ftruncate(epochfs_client* client, int64_t file, uint64_t size) {
  return ToReturnValue(client->executor.Run([&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const InodeId inode, client->core->GetInodeId(ToHandle(file)));
    if (const Status status = client->core->CheckAccessMode(ToHandle(file), W_OK); !status)
      co_return MakeError(ErrorCode::kInvalidArgument, "{}", status.error().message);
    pb::AttributeChanges changes;
    changes.set_size(size);
    CO_RETURN_IF_ERROR(
        co_await client->core->SetAttributes(client->caller, inode, changes, ToHandle(file)));
    co_return {};
  }));
}

int64_t epochfs_read(epochfs_client* client, int64_t file, void* buffer, size_t length,
                     uint64_t offset) {
  const Result<BytesList> parts = client->executor.RunForValue<BytesList>(
      [&] { return client->core->Read(ToHandle(file), offset, length); });
  return parts ? static_cast<int64_t>(CopyToBuffer(*parts, buffer)) : ReportError(parts.error());
}

int64_t epochfs_write(epochfs_client* client, int64_t file, const void* data, size_t length,
                      uint64_t offset) {
  const Bytes bytes = CopyBuffer(data, length);
  return ToReturnValue(client->executor.RunForValue<uint64_t>(
      [&] { return WriteBytes(client, file, bytes, offset); }));
}

void epochfs_read_async(epochfs_client* client, int64_t file, void* buffer, size_t length,
                        uint64_t offset, epochfs_completion completion, void* context) {
  client->executor.Start([=]() -> Task<> {
    RunCompletion(completion, context,
                  co_await ReadIntoBuffer(client, file, buffer, length, offset));
  });
}

void epochfs_write_async(epochfs_client* client, int64_t file, const void* data, size_t length,
                         uint64_t offset, epochfs_completion completion, void* context) {
  client->executor.Start([=, bytes = CopyBuffer(data, length)]() -> Task<> {
    const auto pending_write = client->core->RecordAsynchronousWrite(ToHandle(file));
    RunCompletion(completion, context, co_await WriteBytes(client, file, bytes, offset));
  });
}

int epochfs_set_lock(epochfs_client* client, int64_t file, int type, uint64_t offset,
                     uint64_t length, int should_wait) {
  return ToReturnValue(client->executor.Run(
      [&] { return SetLock(client, file, type, offset, length, should_wait != 0); }));
}

}  // extern "C"
}  // namespace epochfs::c_api
