#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/tables/inode_table.h"
#include "metadata/tables/listing_cache.h"

namespace epochfs {

// Answers lookups and listings, with the grants that let a client cache the answers.
class DirectoryReader {
 public:
  DirectoryReader(InodeTable& inodes, CapabilityTable& capabilities, ListingCache& listings)
      : inodes_(inodes), capabilities_(capabilities), listings_(listings) {}

  Status Lookup(Transaction& transaction, RequestContext& context, InodeId parent,
                std::string_view name, pb::EntryResponse& response);
  Status ReadPage(Transaction& transaction, RequestContext& context,
                  const pb::ReadDirectoryRequest& request, pb::ReadDirectoryResponse& response);

 private:
  // Leaves the state absent if it is on another shard, or would wait for a lock or a revocation.
  Status AddStateIfAvailable(Transaction& transaction, RequestContext& context, InodeId parent,
                             pb::DirectoryEntry& entry);

  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  ListingCache& listings_;
};

}  // namespace epochfs
