#pragma once

#include "metadata/allowances/allowance_table.h"
#include "metadata/namespace/attribute_gatherer.h"
#include "metadata/namespace/attribute_service.h"
#include "metadata/namespace/directory_placement.h"
#include "metadata/namespace/directory_reader.h"
#include "metadata/namespace/inspection_service.h"
#include "metadata/namespace/link_repair_service.h"
#include "metadata/namespace/split_policy.h"
#include "metadata/paths/link_backfill.h"
#include "metadata/paths/link_service.h"
#include "metadata/transactions/decision_log.h"
#include "metadata/transactions/participant.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the names and attributes of one shard, to clients and to other shards.
class NamespaceService {
 public:
  NamespaceService(const ShardContext& context, InodeTable& inodes, RequestExecutor& executor,
                   CapabilityTable& capabilities, FileOperations& files,
                   AllowanceTable& allowances);

  static void RegisterMethods(const ShardRoutes<NamespaceService>& routes);
  // Creates the root directory if necessary, and resumes the cross-shard transactions and splits.
  Task<Status> Start();
  // For a freeze. Returns once this shard has no part of a change that another shard lacks.
  Task<> FinishCrossShardChanges();
  void SetListingBudget(uint64_t budget_bytes) { listings_.set_budget_bytes(budget_bytes); }

 private:
  Task<Result<pb::EntryResponse>> Lookup(CallContext& call, pb::LookupRequest& request);
  Task<Result<pb::ReadDirectoryResponse>> ReadDirectory(CallContext& call,
                                                        pb::ReadDirectoryRequest& request);
  Task<Result<pb::EntryResponse>> Create(CallContext& call, pb::CreateRequest& request);
  Task<Result<pb::EntryResponse>> CreateUnnamedFile(CallContext& call,
                                                    const pb::CreateRequest& request);
  Task<Result<pb::EntryResponse>> Link(CallContext& call, pb::LinkRequest& request);
  Task<Result<pb::EmptyResponse>> Remove(CallContext& call, pb::RemoveRequest& request);
  Task<Result<pb::RenameResponse>> Rename(CallContext& call, pb::RenameRequest& request);
  Task<Result<pb::EmptyResponse>> WaitForRename(CallContext& call, pb::RenameRequest& request);
  Task<Result<pb::EmptyResponse>> WaitForShards(CallContext& call, const pb::EmptyRequest& request);
  Task<Result<pb::InodeResponse>> SetAttributes(CallContext& call,
                                                pb::SetAttributesRequest& request);
  Task<Result<pb::EmptyResponse>> SetXattr(CallContext& call, pb::SetXattrRequest& request);

  Status CreateRootIfAbsent(Transaction& transaction);
  Status WriteNewFile(Transaction& transaction, RequestContext& context,
                      const pb::CreateRequest& request, pb::StoredInode& inode,
                      pb::EntryResponse& response);
  Coordinator BeginOperation(const CallContext& call, uint64_t parent, std::string_view name,
                             bool is_subdirectory = false);

  const ShardContext& context_;
  InodeTable& inodes_;
  RequestExecutor& executor_;
  CapabilityTable& capabilities_;
  FileOperations& files_;
  AllowanceTable& allowances_;
  ListingCache listings_{context_.listing_budget_bytes};
  DirectoryReader reader_{inodes_, capabilities_, listings_};
  AttributeService attributes_{inodes_, executor_, capabilities_, files_};
  AttributeGatherer gatherer_{context_, inodes_, executor_};
  InspectionService inspection_{context_, inodes_, capabilities_};
  CookieCollisions collisions_{inodes_, static_cast<uint64_t>(context_.runtime.GetWallTimeNs())};
  StepExecutor steps_{inodes_, files_, listings_, collisions_};
  DirectoryPlacement placement_{context_};
  DecisionLog decisions_{context_};
  Participant participant_{context_, inodes_, capabilities_, steps_, allowances_};
  DirectorySplitter splitter_{context_, inodes_, capabilities_, listings_, steps_, decisions_};
  SplitPolicy split_policy_{context_, inodes_, placement_, splitter_};
  LinkService links_{context_, inodes_};
  LinkBackfill link_backfill_{context_, inodes_, capabilities_, steps_, decisions_};
  LinkRepairService link_repair_{context_, inodes_, capabilities_, steps_, decisions_};
};

}  // namespace epochfs
