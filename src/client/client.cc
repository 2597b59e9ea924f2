#include "client/client.h"

#include <fcntl.h>
#include <unistd.h>

#include "client/files/file_cloner.h"
#include "client/files/file_locks.h"
#include "client/instance_supervisor.h"
#include "client/requests.h"
#include "client/snapshots/snapshot_browser.h"

namespace epochfs {
namespace {

using FilePointer = std::shared_ptr<OpenFile>;

template <typename ResultTask>
ResultTask MakeFailedTask(Error error) {
  co_return std::unexpected(std::move(error));
}

// Turns `operation`, which takes an instance and an open file, into one that takes an instance.
template <typename Operation>
auto BindFile(InstanceSupervisor& supervisor, FileHandle handle, Operation operation) {
  return [&supervisor, handle, operation = std::move(operation)](ClientInstance& instance) {
    using ResultTask = std::invoke_result_t<Operation, ClientInstance&, FilePointer>;
    const Result<FilePointer> file = supervisor.FindFile(handle);
    return file ? operation(instance, *file) : MakeFailedTask<ResultTask>(file.error());
  };
}

template <typename T, typename Request>
Task<T> MutateNamespace(InstanceSupervisor& supervisor, Task<T> (NamespaceWriter::*mutate)(Request),
                        Request request) {
  return supervisor.RunMutation(
      [mutate, request = std::move(request)](ClientInstance& instance) mutable {
        return (instance.namespace_writer().*mutate)(std::move(request));
      });
}

// Makes a call that ran no task of the supervisor count for busy polling.
void RecordCachedCall(InstanceSupervisor& supervisor) {
  supervisor.busy_poll_policy().StartOperation();
}

pb::RenameRequest MakeRenameRequest(const Credentials& caller, InodeId parent,
                                    std::string_view name, InodeId new_parent,
                                    std::string_view new_name, bool is_deferrable) {
  auto request = MakeEntryRequest<pb::RenameRequest>(caller, parent, name);
  request.set_new_parent(ToInteger(new_parent));
  request.set_new_name(std::string(new_name));
  request.set_is_deferrable(is_deferrable);
  return request;
}

}  // namespace

Client::Client(ConnectionPool& pool, ClientOptions options)
    : supervisor_(std::make_unique<InstanceSupervisor>(pool, std::move(options))),
      snapshots_(std::make_unique<SnapshotBrowser>(*supervisor_)) {}

Client::~Client() = default;

Task<Status> Client::Start() { return supervisor_->Start(); }

Task<> Client::Stop() { return supervisor_->Stop(); }

InstanceId Client::instance_id() const {
  return supervisor_->instance().context().rpc.instance_id();
}

MapFollower& Client::map_follower() const { return supervisor_->instance().context().map_follower; }

const PathProtections& Client::path_protections() const {
  return supervisor_->options().path_protections;
}

Task<Result<pb::Attributes>> Client::Lookup(const Credentials& caller, InodeId parent,
                                            std::string_view name, Freshness freshness) {
  if (supervisor_->IsInstanceUsable()) {
    const Result<InodeReference> inode =
        supervisor_->instance().namespace_reader().FindCachedEntry(caller, parent, name, freshness);
    if (inode != nullptr) RecordCachedCall(*supervisor_);
    CO_RETURN_IF_ERROR(inode);
    if (*inode) co_return (*inode)->GetVisibleAttributes();
  }
  co_return co_await supervisor_->RunRepeatableQuery([=, &caller](ClientInstance& instance) {
    return instance.namespace_reader().Lookup(caller, parent, name, freshness);
  });
}

Task<Result<pb::Attributes>> Client::GetAttributes(InodeId inode, Freshness freshness,
                                                   uint32_t uid) {
  if (supervisor_->IsInstanceUsable()) {
    if (const InodeReference cached =
            supervisor_->instance().namespace_reader().FindCachedInode(inode, freshness, uid)) {
      RecordCachedCall(*supervisor_);
      co_return cached->GetVisibleAttributes();
    }
  }
  co_return co_await supervisor_->RunRepeatableQuery([=](ClientInstance& instance) {
    return instance.namespace_reader().GetAttributes(inode, freshness, uid);
  });
}

bool Client::HasTimesGrants(InodeId directory) {
  return supervisor_->IsInstanceUsable() &&
         supervisor_->instance().namespace_reader().HasTimesGrants(directory);
}

void Client::RecordTimesMisses(InodeId directory, uint32_t miss_count) {
  if (!supervisor_->IsInstanceUsable()) return;
  NamespaceReader& reader = supervisor_->instance().namespace_reader();
  if (reader.RecordTimesMisses(directory, miss_count))
    supervisor_->SpawnQuery(reader.RequestTimesGrants(directory));
}

void Client::RecordExportedCall() { RecordCachedCall(*supervisor_); }

bool Client::HasRemovedLastLink(InodeId inode) {
  return supervisor_->IsInstanceUsable() &&
         supervisor_->instance().namespace_reader().IsKnownUnlinked(inode);
}

void Client::SetDirectoryObserver(DirectoryObserver* observer) {
  supervisor_->options().directory_observer = observer;
}

std::optional<ExportedAttributes> Client::ExportAttributes(InodeId inode) {
  if (!supervisor_->IsInstanceUsable()) return std::nullopt;
  return supervisor_->instance().namespace_reader().ExportAttributes(inode);
}

std::optional<ExportedEntry> Client::ExportEntry(InodeId directory, std::string_view name) {
  if (!supervisor_->IsInstanceUsable()) return std::nullopt;
  return supervisor_->instance().namespace_reader().ExportEntry(directory, name);
}

std::optional<ExportedListing> Client::ExportListing(InodeId directory, size_t max_name_count) {
  if (!supervisor_->IsInstanceUsable()) return std::nullopt;
  return supervisor_->instance().namespace_reader().ExportListing(directory, max_name_count);
}

std::optional<ExportedAttributes> Client::ExportOpenFile(FileHandle file) {
  const Result<FilePointer> open_file = supervisor_->FindFile(file);
  if (!open_file || !supervisor_->IsInstanceUsable()) return std::nullopt;
  return supervisor_->instance().file_reader().ExportOpenFile(**open_file);
}

std::vector<CachedRange> Client::ExportCachedRanges(FileHandle file, uint64_t offset,
                                                    uint64_t length) {
  const FilePointer open_file = supervisor_->FindFile(file).value();
  return supervisor_->instance().file_reader().ExportCachedRanges(*open_file, offset, length);
}

void Client::RecordExportedReads(FileHandle file, uint64_t byte_count, uint64_t end_offset) {
  if (const Result<FilePointer> open_file = supervisor_->FindFile(file))
    supervisor_->instance().file_reader().RecordExportedReads(**open_file, byte_count, end_offset);
}

void Client::SetExportObserver(ExportObserver* observer) {
  supervisor_->options().export_observer = observer;
}

bool Client::HasReadGrant(const pb::Attributes& attributes) {
  return supervisor_->IsInstanceUsable() &&
         supervisor_->instance().namespace_reader().HasAttributesGrant(attributes);
}

void Client::SetEvictionHandler(std::function<void(std::shared_ptr<void>)> handler) {
  supervisor_->options().on_eviction = std::move(handler);
}

void Client::SetReadReleaseHandler(std::function<void(InodeId)> handler) {
  supervisor_->options().on_read_release = std::move(handler);
}

Task<Result<DirectoryPage>> Client::ReadDirectory(const Credentials& caller, InodeId directory,
                                                  uint64_t cookie, bool should_prefetch) {
  return supervisor_->RunRepeatableQuery([=, &caller](ClientInstance& instance) {
    return instance.namespace_reader().ReadDirectory(caller, directory, cookie, should_prefetch);
  });
}

Task<Result<std::string>> Client::ReadSymlink(InodeId inode, uint32_t uid) {
  return supervisor_->RunRepeatableQuery([=](ClientInstance& instance) {
    return instance.namespace_reader().ReadSymlink(inode, uid);
  });
}

Task<Result<pb::Attributes>> Client::MakeNode(const Credentials& caller, InodeId parent,
                                              std::string_view name, uint32_t mode,
                                              uint64_t device) {
  auto request = MakeEntryRequest<pb::CreateRequest>(caller, parent, name);
  request.set_mode(mode);
  request.set_device(device);
  return MutateNamespace(*supervisor_, &NamespaceWriter::MakeNode, std::move(request));
}

Task<Result<pb::Attributes>> Client::MakeSymlink(const Credentials& caller, InodeId parent,
                                                 std::string_view name, std::string_view target) {
  auto request = MakeEntryRequest<pb::CreateRequest>(caller, parent, name);
  request.set_mode(S_IFLNK | ACCESSPERMS);
  request.set_symlink_target(std::string(target));
  return MutateNamespace(*supervisor_, &NamespaceWriter::MakeNode, std::move(request));
}

Task<Result<pb::Attributes>> Client::Link(const Credentials& caller, InodeId inode, InodeId parent,
                                          std::string_view name) {
  auto request = MakeEntryRequest<pb::LinkRequest>(caller, parent, name);
  request.set_inode(ToInteger(inode));
  return MutateNamespace(*supervisor_, &NamespaceWriter::Link, std::move(request));
}

Task<Status> Client::Unlink(const Credentials& caller, InodeId parent, std::string_view name) {
  return MutateNamespace(*supervisor_, &NamespaceWriter::Remove,
                         MakeEntryRequest<pb::RemoveRequest>(caller, parent, name));
}

Task<Status> Client::RemoveDirectory(const Credentials& caller, InodeId parent,
                                     std::string_view name, InodeId expected_inode) {
  auto request = MakeEntryRequest<pb::RemoveRequest>(caller, parent, name);
  request.set_is_directory(true);
  request.set_expected_inode(ToInteger(expected_inode));
  return MutateNamespace(*supervisor_, &NamespaceWriter::Remove, std::move(request));
}

Task<Status> Client::Rename(const Credentials& caller, InodeId parent, std::string_view name,
                            InodeId new_parent, std::string_view new_name, bool is_no_replace,
                            InodeId expected_inode, bool is_deferrable) {
  auto request = MakeRenameRequest(caller, parent, name, new_parent, new_name, is_deferrable);
  request.set_is_no_replace(is_no_replace);
  request.set_expected_inode(ToInteger(expected_inode));
  return MutateNamespace(*supervisor_, &NamespaceWriter::Rename, std::move(request));
}

Task<Status> Client::Exchange(const Credentials& caller, InodeId parent, std::string_view name,
                              InodeId new_parent, std::string_view new_name, bool is_deferrable) {
  auto request = MakeRenameRequest(caller, parent, name, new_parent, new_name, is_deferrable);
  request.set_is_exchange(true);
  const Status status =
      co_await MutateNamespace(*supervisor_, &NamespaceWriter::Rename, std::move(request));
  if (!HasErrorCode(status, ErrorCode::kUnsupported)) co_return status;
  // Programs fall back to plain renames after EINVAL.
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "RENAME_EXCHANGE needs feature level 2; run `epochfs cluster upgrade`");
}

Task<Status> Client::WaitForRename(const Credentials& caller, InodeId parent, std::string_view name,
                                   InodeId new_parent, std::string_view new_name,
                                   bool is_exchange) {
  auto request =
      MakeRenameRequest(caller, parent, name, new_parent, new_name, /*is_deferrable=*/false);
  request.set_is_exchange(is_exchange);
  return MutateNamespace(*supervisor_, &NamespaceWriter::WaitForRename, std::move(request));
}

Task<Result<pb::Attributes>> Client::SetAttributes(const Credentials& caller, InodeId inode,
                                                   const pb::AttributeChanges& changes,
                                                   std::optional<FileHandle> file) {
  auto request = MakeInodeRequest<pb::SetAttributesRequest>(caller, inode);
  *request.mutable_changes() = changes;
  if (!file)
    return MutateNamespace(*supervisor_, &NamespaceWriter::SetAttributes, std::move(request));
  return supervisor_->RunFileMutation(BindFile(
      *supervisor_, *file, [request](ClientInstance& instance, const FilePointer& open_file) {
        pb::SetAttributesRequest authorized_request = request;
        authorized_request.set_write_token(open_file->write_token());
        return instance.namespace_writer().SetAttributes(std::move(authorized_request));
      }));
}

Task<Result<std::string>> Client::GetXattr(const Credentials& caller, InodeId inode,
                                           std::string_view name) {
  if (name.empty()) co_return MakeError(ErrorCode::kOutOfRange, "the attribute name is empty");
  CO_ASSIGN_OR_RETURN(const pb::GetXattrResponse response,
                      co_await supervisor_->RunRepeatableQuery([&](ClientInstance& instance) {
                        return instance.namespace_reader().GetXattr(caller, inode, name);
                      }));
  co_return response.value();
}

Task<Result<std::vector<std::string>>> Client::ListXattrs(const Credentials& caller,
                                                          InodeId inode) {
  CO_ASSIGN_OR_RETURN(const pb::GetXattrResponse response,
                      co_await supervisor_->RunRepeatableQuery([&](ClientInstance& instance) {
                        return instance.namespace_reader().GetXattr(caller, inode, /*name=*/{});
                      }));
  co_return std::vector(response.names().begin(), response.names().end());
}

Task<Status> Client::SetXattr(const Credentials& caller, InodeId inode, std::string_view name,
                              std::optional<std::string_view> value, uint32_t flags) {
  auto request = MakeInodeRequest<pb::SetXattrRequest>(caller, inode);
  request.set_name(std::string(name));
  if (value) request.set_value(std::string(*value));
  request.set_flags(flags);
  return MutateNamespace(*supervisor_, &NamespaceWriter::SetXattr, std::move(request));
}

Task<Result<OpenedFile>> Client::Open(const Credentials& caller, InodeId inode, int flags) {
  return supervisor_->RunOpen(
      [=, &caller](ClientInstance& instance) { return instance.Open(caller, inode, flags); });
}

Task<Result<OpenedFile>> Client::Create(const Credentials& caller, InodeId parent,
                                        std::string_view name, uint32_t mode, int flags) {
  return supervisor_->RunOpen([=, &caller](ClientInstance& instance) {
    auto request = MakeEntryRequest<pb::CreateRequest>(caller, parent, name);
    request.set_mode(S_IFREG | (mode & ALLPERMS));
    return instance.Create(std::move(request), flags);
  });
}

Task<Result<OpenedFile>> Client::CreateUnnamed(const Credentials& caller, InodeId directory,
                                               uint32_t mode, int flags) {
  auto file = co_await supervisor_->RunOpen([=, &caller](ClientInstance& instance) {
    auto request = MakeEntryRequest<pb::CreateRequest>(caller, directory, /*name=*/{});
    request.set_mode(S_IFREG | (mode & ALLPERMS));
    request.set_is_unnamed(true);
    request.set_is_linkable((flags & O_EXCL) == 0);
    return instance.Create(std::move(request), flags);
  });
  // A server of 0.2.0 refuses the empty name instead.
  if (!file) {
    CO_RETURN_IF_ERROR(CheckFeatureLevel(map_follower().map().feature_level(),
                                         FeatureLevel::kLevel2, "O_TMPFILE"));
  }
  co_return file;
}

Status Client::Close(FileHandle file) {
  if (SnapshotBrowser::IsSnapshotFile(file)) return snapshots_->Close(file);
  return supervisor_->CloseFile(file);
}

Task<> Client::FlushClose(InodeId inode) {
  if (!supervisor_->IsInstanceUsable()) co_return;
  std::ignore = co_await supervisor_->RunQuery(
      [=](ClientInstance& instance) { return instance.file_writer().FlushClose(inode); });
}

void Client::RecordInterruptedWriter(InodeId inode) {
  if (supervisor_->IsInstanceUsable())
    supervisor_->instance().file_writer().RecordInterruptedWriter(inode);
}

void Client::ReleaseLocks(FileHandle file) { supervisor_->ReleaseLocks(file); }

Result<InodeId> Client::GetInodeId(FileHandle file) const {
  ASSIGN_OR_RETURN(const FilePointer open_file, supervisor_->FindFile(file));
  return open_file->inode().id;
}

Status Client::CheckAccessMode(FileHandle file, uint32_t access_mask) const {
  ASSIGN_OR_RETURN(const FilePointer open_file, supervisor_->FindFile(file));
  return open_file->CheckAccessMode(access_mask);
}

Task<Result<BytesList>> Client::Read(FileHandle file, uint64_t offset, uint64_t length) {
  if (SnapshotBrowser::IsSnapshotFile(file)) return snapshots_->Read(file, offset, length);
  return supervisor_->RunQuery(
      BindFile(*supervisor_, file, [=](ClientInstance& instance, const FilePointer& open_file) {
        return instance.file_reader().Read(open_file, offset, length);
      }));
}

Task<Result<uint64_t>> Client::Write(FileHandle file, std::optional<uint64_t> offset,
                                     WriteData data, WriteCondition condition,
                                     const Credentials* writer) {
  return supervisor_->RunFileMutation(BindFile(
      *supervisor_, file,
      [=, data = std::move(data)](ClientInstance& instance, const FilePointer& open_file) {
        return instance.file_writer().Write(
            open_file, writer != nullptr ? *writer : open_file->opener(), offset, data, condition);
      }));
}

Task<Result<uint64_t>> Client::CloneRange(const Credentials& writer, FilePosition source,
                                          FilePosition target, uint64_t length,
                                          uint64_t min_length) {
  if (map_follower().map().feature_level() < FeatureLevel::kLevel2) co_return 0;
  const auto map_live_source = [=](ClientInstance& instance, const FilePointer& open_file) {
    return MapLiveCloneSource(instance, open_file, source.offset, length);
  };
  CO_ASSIGN_OR_RETURN(
      const auto range,
      co_await (SnapshotBrowser::IsSnapshotFile(source.file)
                    ? snapshots_->MapCloneSource(source.file, source.offset, length)
                    : supervisor_->RunQuery(BindFile(*supervisor_, source.file, map_live_source))));
  if (range.end_offset - source.offset < min_length) co_return 0;
  co_return co_await supervisor_->RunFileMutation(BindFile(
      *supervisor_, target.file, [&](ClientInstance& instance, const FilePointer& open_file) {
        return CloneMappedRange(instance, open_file, writer, target.offset, range, source.offset);
      }));
}

Task<Result<pb::Attributes>> Client::GetOpenFileAttributes(FileHandle file) {
  return supervisor_->RunQuery(
      BindFile(*supervisor_, file, [](ClientInstance& instance, const FilePointer& open_file) {
        return instance.namespace_reader().GetAttributes(open_file->inode().id, Freshness::kExact,
                                                         open_file->opener().uid());
      }));
}

Task<Status> Client::AcquirePageGrant(FileHandle file) {
  return supervisor_->RunFileMutation(
      BindFile(*supervisor_, file, [this](ClientInstance& instance, const FilePointer& open_file) {
        return instance.file_writer().AcquirePageGrant(open_file,
                                                       supervisor_->options().release_pages);
      }));
}

bool Client::HasPageGrant(InodeId inode) const {
  return supervisor_->IsInstanceUsable() &&
         supervisor_->instance().file_writer().HasPageGrant(inode);
}

void Client::RecordPageRead(InodeId inode, uint64_t length) {
  if (supervisor_->IsInstanceUsable())
    supervisor_->instance().file_writer().RecordPageRead(inode, length);
}

Task<Status> Client::WriteBackPages(FileHandle file, uint64_t offset, Bytes data) {
  return supervisor_->RunFileMutation(
      BindFile(*supervisor_, file,
               [=, data = std::move(data)](ClientInstance& instance, const FilePointer& open_file) {
                 return instance.file_writer().WriteBackPages(open_file, offset, data);
               }));
}

void Client::SetPageReleaseHandler(PageReleaseHandler handler) {
  supervisor_->options().release_pages = std::move(handler);
}

TimePoint Client::GetLeaseExpiry(InodeId inode) const {
  if (!supervisor_->IsInstanceUsable()) return {};
  return supervisor_->instance().sessions().GetSession(inode).lease_expiry();
}

void Client::SetKernelCacheObserver(KernelCacheObserver* observer) {
  supervisor_->options().kernel_cache_observer = observer;
  if (supervisor_->IsInstanceUsable()) supervisor_->instance().CancelKernelCacheUpdates();
}

Task<Result<uint64_t>> Client::Seek(FileHandle file, uint64_t offset, int whence) {
  if (SnapshotBrowser::IsSnapshotFile(file)) return snapshots_->Seek(file, offset, whence);
  return supervisor_->RunQuery(
      BindFile(*supervisor_, file, [=](ClientInstance& instance, const FilePointer& open_file) {
        return instance.file_reader().Seek(open_file, offset, whence);
      }));
}

Task<Result<std::vector<pb::Extent>>> Client::ListExtents(FileHandle file) {
  return supervisor_->RunQuery(
      BindFile(*supervisor_, file, [](ClientInstance& instance, const FilePointer& open_file) {
        return instance.file_reader().ListExtents(open_file);
      }));
}

Task<Status> Client::SetLock(FileHandle file, const pb::FileLock& lock) {
  if (SnapshotBrowser::IsSnapshotFile(file)) return snapshots_->SetLock(file, lock.type());
  return supervisor_->SetLock(file, lock);
}

PendingOperations::Guard Client::RecordAbandonedMutation() {
  return supervisor_->abandoned_mutations().Add();
}

PendingOperations::Guard Client::RecordAsynchronousWrite(FileHandle file) {
  return supervisor_->abandoned_mutations().AddForHandle(file);
}

Task<Status> Client::WaitForLock(FileHandle file, const pb::FileLock& lock, uint64_t wait_id) {
  const auto wait = [&](ClientInstance& instance, const FilePointer& open_file) {
    return WaitForLockRelease(instance, open_file, lock, wait_id);
  };
  CO_RETURN_IF_ERROR(co_await supervisor_->RunQuery(BindFile(*supervisor_, file, wait)));
  co_return {};
}

Task<Result<std::optional<pb::FileLock>>> Client::TestLock(FileHandle file,
                                                           const pb::FileLock& lock) {
  return supervisor_->RunQuery(
      BindFile(*supervisor_, file, [&lock](ClientInstance& instance, const FilePointer& open_file) {
        return FindLockConflict(instance.sessions(), open_file, lock, /*should_wait=*/false);
      }));
}

void Client::SetRequestQueueProbe(std::function<bool()> probe) {
  supervisor_->options().has_queued_requests = std::move(probe);
}

void Client::SetRequestQueueBarrier(std::function<Task<>()> barrier) {
  supervisor_->options().wait_for_queued_requests = std::move(barrier);
}

void Client::SetLockRecorder(HeldLocks::Recorder recorder) {
  supervisor_->held_locks().set_recorder(std::move(recorder));
}

void Client::SetInheritedLocks(std::vector<pb::LostLock> locks) {
  supervisor_->held_locks().set_inherited_locks(std::move(locks));
}

Task<Result<SpaceUsage>> Client::GetSpaceUsage(InodeId inode, uint32_t uid) {
  return supervisor_->RunRepeatableQuery(
      [=](ClientInstance& instance) { return instance.GetSpaceUsage(inode, uid); });
}

}  // namespace epochfs
