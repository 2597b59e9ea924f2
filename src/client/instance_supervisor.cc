#include "client/instance_supervisor.h"

#include <absl/strings/escaping.h>

#include "base/metrics.h"
#include "base/utf8.h"
#include "client/files/file_locks.h"
#include "client/files/lock_reclaim.h"

namespace epochfs {
namespace {

const Counter kEvictionCount("epochfs_client_evictions_total",
                             "Instances of this process that were evicted.");

constexpr Duration kFirstMapTimeout = 60s;
constexpr Duration kRejoinDelay = 1s;
constexpr Duration kRefusedKeyRejoinDelay = 30s;

// The caller may still hold inode ids, which another history gives to other files.
std::unexpected<Error> MakeOtherHistoryError() {
  return MakeError(ErrorCode::kUnauthenticated,
                   "the cluster was created again or restored from a copy of its disks since this "
                   "client started; mount or connect again");
}

std::unexpected<Error> MakeClosedHandleError(FileHandle handle) {
  return MakeError(ErrorCode::kBadDescriptor, "handle={} is not open", handle);
}

std::unexpected<Error> MakeStoppedError() {
  return MakeError(ErrorCode::kIo, "the client is not running");
}

// Best effort: without it, the shard waits until the lease expires.
Task<> SendConfirmation(RpcClient rpc, ShardId shard_id, Address address,
                        std::shared_ptr<Event> caches_dropped) {
  co_await caches_dropped->Wait();
  pb::ConfirmEvictionRequest request;
  request.set_shard(ToInteger(shard_id));
  std::ignore = co_await rpc.Call(metadata_methods::kConfirmEviction, address, request);
}

}  // namespace

InstanceSupervisor::InstanceSupervisor(ConnectionPool& pool, ClientOptions options)
    : pool_(pool), options_(std::move(options)), map_service_(pool, options_.map_addresses) {}

InstanceSupervisor::~InstanceSupervisor() {
  lock_requests_.Cancel();
  if (instance_) CancelOperations();
}

Task<Status> InstanceSupervisor::Start() {
  CO_RETURN_IF_ERROR(co_await StartInstance());
  is_running_ = true;
  supervision_.Spawn(ReplaceEvictedInstances());
  co_return {};
}

Task<> InstanceSupervisor::Stop() {
  if (!std::exchange(is_running_, false)) co_return;
  instance_changed_.NotifyAll();
  queries_.CancelAll();
  background_queries_.Cancel();
  reclaims_.Cancel();
  co_await lock_requests_.Join();
  co_await mutations_.Join();
  if (IsInstanceUsable()) co_await queries_.Run(instance_->Shutdown());
  supervision_.Cancel();
  CancelOperations();
  // In another history, the instance id belongs to another process.
  if (!instance_->context().has_other_history) std::ignore = co_await map_service_.EndInstance();
}

Task<Result<OpenedFile>> InstanceSupervisor::StoreFile(
    FileHandle handle, Task<Result<ClientInstance::OpenResult>> open) {
  CO_ASSIGN_OR_RETURN(ClientInstance::OpenResult result, co_await open);
  if (const auto slot = files_.find(handle); slot != files_.end())
    slot->second = {.inode_id = result.file->inode().id, .file = result.file};
  co_return OpenedFile{.handle = handle, .attributes = std::move(result.attributes)};
}

Result<std::shared_ptr<OpenFile>> InstanceSupervisor::FindFile(FileHandle handle) const {
  const auto entry = files_.find(handle);
  if (entry == files_.end()) return MakeClosedHandleError(handle);
  if (!entry->second.file) return MakeEvictionError();
  return entry->second.file;
}

Result<InodeId> InstanceSupervisor::FindInodeId(FileHandle handle) const {
  const auto entry = files_.find(handle);
  if (entry == files_.end()) return MakeClosedHandleError(handle);
  return entry->second.inode_id;
}

Task<Status> InstanceSupervisor::SetLock(FileHandle handle, pb::FileLock lock) {
  return RunDetached(SetFileLock(*this, handle, std::move(lock)), lock_requests_);
}

void InstanceSupervisor::ReleaseLocks(FileHandle handle) {
  const auto entry = files_.find(handle);
  if (entry == files_.end()) return;
  for (const HeldLocks::Key& key : held_locks_.ListOwners(entry->second.inode_id, handle)) {
    lock_requests_.Spawn([this, handle, key]() -> Task<> {
      // It fails only after an eviction, which has ended the locks.
      std::ignore = co_await SetFileLock(
          *this, handle, MakeWholeFileLock(pb::FileLock::UNLOCK, key.owner_id, key.is_flock));
    });
  }
}

Status InstanceSupervisor::CloseFile(FileHandle handle) {
  ReleaseLocks(handle);
  if (!files_.extract(handle)) return MakeClosedHandleError(handle);
  return {};
}

std::unexpected<Error> InstanceSupervisor::MakeEvictionError() {
  return MakeError(ErrorCode::kIo, "the client was evicted; its files must be opened again");
}

Task<Status> InstanceSupervisor::WaitForInstance() {
  while (!IsInstanceUsable()) {
    if (!is_running_) co_return MakeStoppedError();
    CO_RETURN_IF_ERROR(key_status_);
    co_await instance_changed_.Wait();
  }
  co_return {};
}

Task<Status> InstanceSupervisor::WaitForReclaims() {
  while (true) {
    CO_RETURN_IF_ERROR(co_await WaitForInstance());
    if (!held_locks_.has_expired_locks()) co_return {};
    if (!is_running_) co_return MakeStoppedError();
    co_await instance_changed_.Wait();
  }
}

Task<Status> InstanceSupervisor::StartInstance() {
  CO_ASSIGN_OR_RETURN(Registration registration, co_await map_service_.RegisterInstance());
  MapFollowerOptions map_options{.source = MapSource::kRelays,
                                 .source_addresses = std::move(registration.relay_addresses),
                                 .map_service_addresses = options_.map_addresses};
  map_options.description.set_host(
      IsValidUtf8(options_.host_name) ? options_.host_name : absl::CHexEscape(options_.host_name));
  map_options.description.set_process_id(options_.process_id);
  map_options.description.set_software_version(options_.software_version);
  map_options.description.set_mount_point(options_.mount_point);
  map_options.get_activity = [this] { return held_locks_.BuildReport(); };
  auto instance = std::make_unique<ClientInstance>(RpcClient(pool_, registration.identity),
                                                   std::move(map_options), options_, held_locks_);
  CO_RETURN_IF_ERROR(
      co_await instance->context().map_follower.WaitForEpoch(registration.epoch, kFirstMapTimeout));
  const uint64_t history_id = instance->context().map_follower.map().history_id();
  if (instance_ && instance_->context().is_bound_to_history) {
    if (instance_->context().history_id != history_id) co_return MakeOtherHistoryError();
    instance->context().is_bound_to_history = true;
  }
  instance->context().history_id = history_id;
  instance_ = std::move(instance);
  reclaims_.Spawn(ReclaimExpiredLocks(held_locks_, instance_->sessions(),
                                      instance_->context().rpc.instance_id(), instance_changed_));
  instance_changed_.NotifyAll();
  co_return {};
}

Task<> InstanceSupervisor::ReplaceEvictedInstances() {
  while (true) {
    co_await instance_->context().evicted.Wait();
    const bool has_other_history = instance_->context().has_other_history;
    const bool should_stop = has_other_history && instance_->context().is_bound_to_history;
    if (should_stop) {
      key_status_ = MakeOtherHistoryError();
      LOG(kError, "{}", key_status_.error().message);
    } else {
      LOG(kWarning, "instance_id={} was evicted; rejoining as a new instance",
          instance_->context().rpc.instance_id());
    }
    kEvictionCount.Increment();
    pool_.runtime().ReachTracePoint("client.evicted");
    CancelOperations();
    const auto caches_dropped = std::make_shared<Event>();
    std::shared_ptr<void> guard(nullptr, [caches_dropped](void*) { caches_dropped->Set(); });
    if (options_.on_eviction) options_.on_eviction(guard);
    guard.reset();
    instance_->ReportEviction();
    if (should_stop) {
      instance_->context().map_follower.SetSuspended(true);
      instance_changed_.NotifyAll();
      co_return;
    }
    if (!has_other_history) ConfirmEviction(caches_dropped);
    while (true) {
      const Status status = co_await StartInstance();
      if (HasErrorCode(status, ErrorCode::kUnauthenticated)) {
        if (std::exchange(key_status_, status))
          LOG(kError, "cannot rejoin: {}", status.error().message);
        instance_changed_.NotifyAll();
        co_await pool_.runtime().Sleep(kRefusedKeyRejoinDelay);
        continue;
      }
      if (status) {
        key_status_ = {};
        break;
      }
      LOG(kWarning, "cannot rejoin: {}", status.error().message);
      co_await pool_.runtime().Sleep(kRejoinDelay);
    }
  }
}

void InstanceSupervisor::CancelOperations() {
  instance_->context().evicted.Set();
  queries_.CancelAll();
  background_queries_.Cancel();
  mutations_.Cancel();
  reclaims_.Cancel();
  instance_->retained_locks().Clear();
  held_locks_.RecordEviction();
  for (auto& [handle, state] : files_) state.file.reset();
}

void InstanceSupervisor::ConfirmEviction(const std::shared_ptr<Event>& caches_dropped) {
  const InstanceContext& context = instance_->context();
  for (const ShardId shard_id : instance_->sessions().ListActiveShards()) {
    if (!context.map_follower.map().CheckShardExists(shard_id)) continue;
    const Address& address = context.map_follower.map().FindShard(shard_id)->active().address();
    if (!address.empty())
      confirmations_.Spawn(SendConfirmation(context.rpc, shard_id, address, caches_dropped));
  }
}

}  // namespace epochfs
