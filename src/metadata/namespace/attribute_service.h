#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/transactions/coordinator.h"

namespace epochfs {

class FileOperations;
class QuotaAdmission;

// Serves the requests for the attributes and extended attributes of one inode.
class AttributeService {
 public:
  AttributeService(InodeTable& inodes, RequestExecutor& executor, CapabilityTable& capabilities,
                   FileOperations& files)
      : inodes_(inodes), executor_(executor), capabilities_(capabilities), files_(files) {}

  // `coordinator` takes the change to the other partitions of a split directory.
  Task<Result<pb::InodeResponse>> SetAttributes(Coordinator& coordinator, QuotaAdmission& admission,
                                                CallContext& call,
                                                pb::SetAttributesRequest& request);
  Task<Result<pb::GetXattrResponse>> GetXattr(CallContext& call, pb::GetXattrRequest& request);
  Task<Result<pb::EmptyResponse>> SetXattr(Coordinator& coordinator, QuotaAdmission& admission,
                                           CallContext& call, pb::SetXattrRequest& request);

 private:
  InodeTable& inodes_;
  RequestExecutor& executor_;
  CapabilityTable& capabilities_;
  FileOperations& files_;
};

}  // namespace epochfs
