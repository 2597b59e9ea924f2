#pragma once

#include "client/files/file_writer.h"
#include "client/namespace/namespace_reader.h"
#include "client/namespace/pending_mutation.h"

namespace epochfs {

// Sends namespace mutations and applies their results to the cache. Only the end of the instance
// may cancel these tasks.
class NamespaceWriter {
 public:
  struct CreatedInode {
    InodeReference inode;
    Reply<pb::EntryResponse> reply;
  };

  NamespaceWriter(Runtime& runtime, ShardSessions& sessions, InodeCache& cache,
                  NamespaceReader& reader, FileWriter& file_writer)
      : runtime_(runtime),
        sessions_(sessions),
        cache_(cache),
        reader_(reader),
        file_writer_(file_writer) {}

  // The caller takes over the stream in the reply, if any, before it suspends.
  Task<Result<CreatedInode>> Create(pb::CreateRequest request);
  Task<Result<pb::Attributes>> MakeNode(pb::CreateRequest request);
  Task<Result<pb::Attributes>> Link(pb::LinkRequest request);
  Task<Status> Remove(pb::RemoveRequest request);
  Task<Status> Rename(pb::RenameRequest request);
  Task<Status> WaitForRename(pb::RenameRequest request);
  Task<Result<pb::Attributes>> SetAttributes(pb::SetAttributesRequest request);
  Task<Status> SetXattr(pb::SetXattrRequest request);

 private:
  // Awaits `send(entry)` with `request` addressed to the partition of its name, again after kMoved.
  template <typename Request, typename Sender>
  std::invoke_result_t<Sender, const EntryName&> SendToPartition(Request& request, Sender send);
  // The same for both names of a rename, with `send(source, destination)`.
  template <typename Sender>
  Task<Status> SendToPartitions(pb::RenameRequest& request, Sender send);
  // `entry` is null for an unnamed file.
  Task<Result<CreatedInode>> SendCreate(pb::CreateRequest& request, const EntryName* entry);
  Task<Status> SendRename(pb::RenameRequest& request, const EntryName& source,
                          const EntryName& destination);
  Task<Result<pb::Attributes>> CommitAndSendAttributes(InodeReference inode,
                                                       pb::SetAttributesRequest request);
  Task<Result<pb::Attributes>> SendAttributes(InodeReference inode,
                                              pb::SetAttributesRequest request);
  Task<Result<pb::Attributes>> GetNewAttributes(CachedInode& inode,
                                                const pb::EntryResponse& response, uint32_t uid);
  Result<EntryName> MakeEntryName(uint64_t directory, const std::string& name);

  Runtime& runtime_;
  ShardSessions& sessions_;
  InodeCache& cache_;
  NamespaceReader& reader_;
  FileWriter& file_writer_;
};

}  // namespace epochfs
