#include "metadata/namespace/namespace_service.h"

#include <sys/stat.h>

#include "feed/server/clock_exchange.h"
#include "metadata/files/file_operations.h"
#include "metadata/files/inode_describer.h"
#include "metadata/files/unclosed_files.h"
#include "metadata/peers/cross_shard_methods.h"
#include "metadata/peers/cut_methods.h"
#include "metadata/tables/attribute_rules.h"
#include "metadata/transactions/coordinator.h"
#include "metadata/transactions/name_operations.h"
#include "protocol/inspection_methods.h"
#include "protocol/metadata_methods.h"
#include "protocol/snapshot_methods.h"
#include "protocol/split_directory_methods.h"

namespace epochfs {
namespace {

constexpr Duration kRenameDeferralDelay = 500ms;

void FillEntry(const pb::EntryTarget& target, pb::DirectoryEntry& entry) {
  entry.set_inode(target.inode());
  entry.set_file_type(target.file_type());
}

// Plans a rename in each run of its body. That of a directory first collects the shards' clocks.
class RenamePlanner {
 public:
  RenamePlanner(const ShardContext& context, const pb::RenameRequest& request)
      : context_(context), request_(request) {}

  Status Plan(OperationPlan& plan) {
    entries_.reset();
    if (is_deferred_) return {};
    if (request_.is_exchange()) {
      RETURN_IF_ERROR(context_.RequireFeatureLevel(plan.transaction(), FeatureLevel::kLevel2,
                                                   "RENAME_EXCHANGE"));
    }
    ASSIGN_OR_RETURN(entries_, PlanRename(plan, request_));
    if (!entries_ ||
        (!S_ISDIR(entries_->destination.file_type()) && !S_ISDIR(entries_->source.file_type())))
      return {};
    if (!clock_status_) return plan.transaction().RetryAfter(StoreClockStatus());
    return *clock_status_;
  }
  // Later plans are empty.
  void Defer() { is_deferred_ = true; }

  bool is_deferred() const { return is_deferred_; }
  const std::optional<RenamedEntries>& entries() const { return entries_; }

 private:
  Task<> StoreClockStatus() { clock_status_ = co_await CollectClocks(context_); }

  const ShardContext& context_;
  const pb::RenameRequest& request_;
  std::optional<RenamedEntries> entries_;
  std::optional<Status> clock_status_;
  bool is_deferred_ = false;
};

}  // namespace

NamespaceService::NamespaceService(const ShardContext& context, InodeTable& inodes,
                                   RequestExecutor& executor, CapabilityTable& capabilities,
                                   FileOperations& files, AllowanceTable& allowances)
    : context_(context),
      inodes_(inodes),
      executor_(executor),
      capabilities_(capabilities),
      files_(files),
      allowances_(allowances) {}

void NamespaceService::RegisterMethods(const ShardRoutes<NamespaceService>& routes) {
  routes.Add(metadata_methods::kLookup, &NamespaceService::Lookup);
  routes.Add(metadata_methods::kReadDirectory, &NamespaceService::ReadDirectory);
  routes.Add(metadata_methods::kCreate, &NamespaceService::Create);
  routes.Add(metadata_methods::kLink, &NamespaceService::Link);
  routes.Add(metadata_methods::kRemove, &NamespaceService::Remove);
  routes.Add(metadata_methods::kRename, &NamespaceService::Rename);
  routes.Add(metadata_methods::kExchange, &NamespaceService::Rename);
  routes.Add(metadata_methods::kWaitForRename, &NamespaceService::WaitForRename);
  routes.Add(metadata_methods::kWaitForShards, &NamespaceService::WaitForShards);
  routes.Add(metadata_methods::kSetAttributes, &NamespaceService::SetAttributes);
  routes.Add(metadata_methods::kAllocate, &NamespaceService::SetAttributes);
  routes.Add(kSetSnapshotExclusion, &NamespaceService::SetAttributes);
  routes.Add(metadata_methods::kSetXattr, &NamespaceService::SetXattr);
  routes.Select(&NamespaceService::attributes_)
      .Add(metadata_methods::kGetXattr, &AttributeService::GetXattr);

  const auto gatherer = routes.Select(&NamespaceService::gatherer_);
  gatherer.Add(kGatherAttributes, &AttributeGatherer::GatherAttributes);
  gatherer.Add(kReadPartition, &AttributeGatherer::ReadPartition);

  const auto inspection = routes.Select(&NamespaceService::inspection_);
  inspection.Add(kListInodes, &InspectionService::ListInodes);
  inspection.Add(kDumpInode, &InspectionService::DumpInode);
  inspection.Add(kAcceptLostWrites, &InspectionService::AcceptLostWrites);

  LinkService::RegisterMethods(routes.Select(&NamespaceService::links_));
  LinkRepairService::RegisterMethods(routes.Select(&NamespaceService::link_repair_));

  const auto participant = routes.Select(&NamespaceService::participant_);
  participant.Add(kFetchState, &Participant::FetchState);
  participant.Add(kPrepare, &Participant::Prepare);
  participant.Add(kFinish, &Participant::Finish);
  routes.Select(&NamespaceService::decisions_).Add(kGetDecision, &DecisionLog::GetDecision);
  routes.Select(&NamespaceService::splitter_)
      .Add(kReceiveEntries, &DirectorySplitter::ReceiveEntries);
  routes.Select(&NamespaceService::placement_)
      .Add(kGetShardLoad, &DirectoryPlacement::GetShardLoad);
}

Task<Status> NamespaceService::Start() {
  // The two are equal for a new shard.
  if (context_.previous_lease_end_time > context_.previous_write_time) placement_.HandleTakeover();
  if (context_.shard_id == GetShard(kRootInodeId)) {
    CO_RETURN_IF_ERROR(co_await context_.store.Execute(
        [&](Transaction& transaction) { return CreateRootIfAbsent(transaction); }));
  }
  CO_RETURN_IF_ERROR(co_await decisions_.Start());
  CO_RETURN_IF_ERROR(co_await participant_.Start());
  link_backfill_.Start();
  co_return co_await splitter_.Start();
}

Task<> NamespaceService::FinishCrossShardChanges() {
  decisions_.AbortPendingTransactions();
  co_await participant_.WaitUntilNoneIsPrepared();
  co_await splitter_.WaitUntilBatchesAreDelivered();
}

Task<Result<pb::EntryResponse>> NamespaceService::Lookup(CallContext& call,
                                                         pb::LookupRequest& request) {
  split_policy_.CountRequest(call.instance_id, request.parent(), request.name());
  return executor_.ExecuteQuery<pb::EntryResponse>(
      call, request.header(),
      [this, &request](Transaction& transaction, RequestContext& context, auto& response) {
        return reader_.Lookup(transaction, context, InodeId{request.parent()}, request.name(),
                              response);
      });
}

Task<Result<pb::ReadDirectoryResponse>> NamespaceService::ReadDirectory(
    CallContext& call, pb::ReadDirectoryRequest& request) {
  placement_.CountRequest();
  return executor_.ExecuteQuery<pb::ReadDirectoryResponse>(
      call, request.header(),
      [this, &request](Transaction& transaction, RequestContext& context, auto& response) {
        Status status = reader_.ReadPage(transaction, context, request, response);
        // A split divides the blocks, but every partition gets the request.
        for (int index = 1; status && index < response.blocks_size(); ++index)
          split_policy_.CountRequest(context.instance_id(), request.inode(), /*name=*/{});
        return status;
      });
}

Task<Result<pb::EntryResponse>> NamespaceService::Create(CallContext& call,
                                                         pb::CreateRequest& request) {
  if (request.is_unnamed()) co_return co_await CreateUnnamedFile(call, request);
  Coordinator coordinator =
      BeginOperation(call, request.parent(), request.name(), S_ISDIR(request.mode()));
  std::optional<ShardId> directory_shard;  // Every run of the body must plan the same steps.
  const auto choose_shard = [&](uint32_t depth) {
    if (!directory_shard) directory_shard = placement_.ChooseShard(depth);
    return *directory_shard;
  };
  QuotaAdmission admission(allowances_);
  const auto planner = [&](OperationPlan& plan) {
    return PlanCreate(plan, request, admission, choose_shard);
  };
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::EntryResponse& response) -> Status {
    pb::DirectoryEntry& entry = *response.mutable_entry();
    const auto write_inode = [&](Transaction& /*transaction*/, pb::StoredInode& inode) -> Status {
      if (S_ISREG(request.mode()))
        return WriteNewFile(transaction, context, request, inode, response);
      InodeTable::Store(transaction, inode);
      return DescribeInode(transaction, capabilities_, context, inode, *entry.mutable_state());
    };
    ASSIGN_OR_RETURN(const InodeId inode_id,
                     coordinator.Execute(transaction, context, planner, *response.mutable_header(),
                                         write_inode));
    entry.set_inode(ToInteger(inode_id));
    entry.set_file_type(request.mode() & S_IFMT);
    capabilities_.GrantLookup(transaction, context.session.grants, InodeId{request.parent()},
                              request.name(), entry);
    return {};
  };
  co_return co_await executor_.ExecuteMutation<pb::EntryResponse>(call, request.header(), body);
}

Task<Result<pb::EntryResponse>> NamespaceService::CreateUnnamedFile(
    CallContext& call, const pb::CreateRequest& request) {
  placement_.CountRequest();
  QuotaAdmission admission(allowances_);
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::EntryResponse& response) -> Status {
    RETURN_IF_ERROR(context_.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "O_TMPFILE"));
    const InodeId directory_id{request.parent()};
    ASSIGN_OR_RETURN(const auto directory,
                     inodes_.Find(transaction, directory_id, LockMode::kShared));
    if (!directory) return MakeRemovedInodeError(directory_id);
    ASSIGN_OR_RETURN(pb::StoredInode inode,
                     AdmitUnnamedFile(transaction, request, *directory, admission));
    pb::Attributes& attributes = *inode.mutable_attributes();
    attributes.set_inode(
        ToInteger(InodeTable::AllocateId(transaction, context_.shard_id, attributes.mode())));
    SetCreationTime(attributes, context_.clock.GenerateTimestamp());
    response.mutable_entry()->set_inode(attributes.inode());
    response.mutable_entry()->set_file_type(S_IFREG);
    return WriteNewFile(transaction, context, request, inode, response);
  };
  co_return co_await executor_.ExecuteMutation<pb::EntryResponse>(call, request.header(), body);
}

Status NamespaceService::WriteNewFile(Transaction& transaction, RequestContext& context,
                                      const pb::CreateRequest& request, pb::StoredInode& inode,
                                      pb::EntryResponse& response) {
  RETURN_IF_ERROR(
      files_.CreateFile(transaction, context, inode, request.should_open_stream(), response));
  if (!request.should_open_stream()) return {};
  return UnclosedFiles::RecordChange(transaction, capabilities_, context.instance_id(),
                                     InodeId{inode.attributes().inode()},
                                     StreamId{response.stream().stream_id()});
}

Task<Result<pb::EntryResponse>> NamespaceService::Link(CallContext& call,
                                                       pb::LinkRequest& request) {
  Coordinator coordinator = BeginOperation(call, request.parent(), request.name());
  const auto planner = [&](OperationPlan& plan) { return PlanLink(plan, request); };
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::EntryResponse& response) -> Status {
    RETURN_IF_ERROR(coordinator.Execute(transaction, context, planner, *response.mutable_header()));
    return reader_.Lookup(transaction, context, InodeId{request.parent()}, request.name(),
                          response);
  };
  co_return co_await executor_.ExecuteMutation<pb::EntryResponse>(call, request.header(), body);
}

Task<Result<pb::EmptyResponse>> NamespaceService::Remove(CallContext& call,
                                                         pb::RemoveRequest& request) {
  Coordinator coordinator =
      BeginOperation(call, request.parent(), request.name(), request.is_directory());
  const auto planner = [&](OperationPlan& plan) { return PlanRemove(plan, request); };
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::EmptyResponse& response) -> Status {
    RETURN_IF_ERROR(coordinator.Execute(transaction, context, planner, *response.mutable_header()));
    capabilities_.EndLookup(transaction, context.session.grants, InodeId{request.parent()},
                            request.name());
    return {};
  };
  co_return co_await executor_.ExecuteMutation<pb::EmptyResponse>(call, request.header(), body);
}

Task<Result<pb::RenameResponse>> NamespaceService::Rename(CallContext& call,
                                                          pb::RenameRequest& request) {
  Coordinator coordinator = BeginOperation(call, request.parent(), request.name());
  RenamePlanner planner(context_, request);
  const std::optional<RenamedEntries>& entries = planner.entries();
  bool is_waiting = false;  // For a lock, a client or another shard, without any effect so far.
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::RenameResponse& response) -> Status {
    const Result<InodeId> result =
        coordinator.Execute(transaction, context, std::bind_front(&RenamePlanner::Plan, &planner),
                            *response.mutable_header());
    is_waiting = HasErrorCode(result, ErrorCode::kRetry);
    RETURN_IF_ERROR(result);
    response.set_is_unchanged(!entries);
    response.set_is_deferred(planner.is_deferred());
    if (!entries) return {};
    pb::DirectoryEntry& entry = *response.mutable_entry();
    FillEntry(entries->destination, entry);
    GrantHolder& holder = context.session.grants;
    if (request.is_exchange()) {
      FillEntry(entries->source, *response.mutable_exchanged_entry());
      capabilities_.GrantLookup(transaction, holder, InodeId{request.parent()}, request.name(),
                                *response.mutable_exchanged_entry());
    } else {
      capabilities_.EndLookup(transaction, holder, InodeId{request.parent()}, request.name());
    }
    if (const InodeId new_parent{request.new_parent()}; GetShard(new_parent) == context_.shard_id) {
      capabilities_.GrantLookup(transaction, holder, new_parent, request.new_name(), entry);
    }
    return {};
  };
  const auto execute = [&] {
    return executor_.ExecuteMutation<pb::RenameResponse>(call, request.header(), body);
  };
  const auto wait_for_deferral = [&]() -> Task<> {
    do {
      co_await context_.runtime.Sleep(kRenameDeferralDelay);
    } while (!is_waiting);
    planner.Defer();
  };
  std::optional<Result<pb::RenameResponse>> result;
  if (request.is_deferrable()) result = co_await RunUntil(execute(), wait_for_deferral());
  // A deferral is journaled like any response, so no duplicate of the request renames anything.
  if (!result) result = co_await execute();
  CO_ASSIGN_OR_RETURN(pb::RenameResponse response, *std::move(result));
  // Also for a journaled response, whose server may have failed at this point.
  if (S_ISDIR(response.entry().file_type()) || S_ISDIR(response.exchanged_entry().file_type())) {
    context_.runtime.ReachTracePoint("rename.directory_committed");
    CO_RETURN_IF_ERROR(co_await PublishClock(context_));
  }
  co_return response;
}

Task<Result<pb::EmptyResponse>> NamespaceService::WaitForRename(CallContext& call,
                                                                pb::RenameRequest& request) {
  Coordinator coordinator(context_, inodes_, steps_, decisions_);
  RenamePlanner planner(context_, request);
  const auto trial = co_await executor_.ExecuteQuery<pb::EmptyResponse>(
      call, request.header(),
      [&](Transaction& transaction, RequestContext& context, pb::EmptyResponse&) {
        return coordinator.RunTrial(transaction, context.revocations,
                                    std::bind_front(&RenamePlanner::Plan, &planner));
      });
  if (!HasErrorCode(trial, ErrorCode::kWouldBlock)) co_return trial;
  co_return co_await executor_.ExecuteQuery<pb::EmptyResponse>(
      call, request.header(),
      [](Transaction&, RequestContext&, pb::EmptyResponse&) { return Status{}; });
}

Task<Result<pb::EmptyResponse>> NamespaceService::WaitForShards(CallContext& call,
                                                                const pb::EmptyRequest& request) {
  CO_RETURN_IF_ERROR(co_await CollectClocks(context_));
  co_return co_await executor_.ExecuteQuery<pb::EmptyResponse>(
      call, request.header(),
      [](Transaction&, RequestContext&, pb::EmptyResponse&) { return Status{}; });
}

Task<Result<pb::InodeResponse>> NamespaceService::SetAttributes(CallContext& call,
                                                                pb::SetAttributesRequest& request) {
  Coordinator coordinator(context_, inodes_, steps_, decisions_);
  QuotaAdmission admission(allowances_);
  if (request.changes().has_is_excluded_from_snapshots())
    CO_RETURN_IF_ERROR(co_await RequireSnapshotSupport(context_));
  auto response = co_await attributes_.SetAttributes(coordinator, admission, call, request);
  // Also for a journaled response, whose server may have failed at this point.
  if (response && request.changes().has_uid())
    co_await allowances_.ResetIfExceeded(request.changes().uid());
  co_return response;
}

Task<Result<pb::EmptyResponse>> NamespaceService::SetXattr(CallContext& call,
                                                           pb::SetXattrRequest& request) {
  Coordinator coordinator(context_, inodes_, steps_, decisions_);
  QuotaAdmission admission(allowances_);
  co_return co_await attributes_.SetXattr(coordinator, admission, call, request);
}

Status NamespaceService::CreateRootIfAbsent(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto existing, inodes_.Find(transaction, kRootInodeId, LockMode::kNone));
  if (existing) return {};
  pb::StoredInode root = MakeRootInode();
  SetCreationTime(*root.mutable_attributes(), context_.clock.GenerateTimestamp());
  return StepExecutor::WriteNewInode(transaction, root);
}

Coordinator NamespaceService::BeginOperation(const CallContext& call, uint64_t parent,
                                             std::string_view name, bool is_subdirectory) {
  split_policy_.CountRequest(call.instance_id, parent, name, /*is_file_change=*/!is_subdirectory);
  return {context_, inodes_, steps_, decisions_};
}

}  // namespace epochfs
