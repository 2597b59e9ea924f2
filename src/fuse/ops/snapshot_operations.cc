#include "fuse/ops/snapshot_operations.h"

#include <poll.h>
#include <sys/file.h>

#include "client/snapshots/node_queries.h"
#include "fuse/caller/path_calls.h"
#include "fuse/ops/operations.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

constexpr double kImmutableEntryTimeoutSeconds = 24 * 3600;

Node GetNode(const Request& request, KernelNode node) {
  return request.mount().snapshot_nodes.GetNode(node);
}

// The kernel has checked the mode and the ACL.
Credentials GetCheckedCaller(const Request& request) {
  return MakePrivilegedCredentials(request.caller().uid());
}

void ReplyWithNode(Request& request, KernelNode parent, const FoundNode& found,
                   double entry_timeout) {
  SnapshotNodes& nodes = request.mount().snapshot_nodes;
  const KernelNode node = nodes.AcquireNode(parent, found);
  const fuse_entry_param entry{
      .ino = node.id, .attr = ToStat(found.attributes), .entry_timeout = entry_timeout};
  if (!request.Reply(fuse_reply_entry, &entry)) nodes.ForgetLookups(node, 1);
}

Task<Status> LookUpName(Request& request, KernelNode parent, std::string name) {
  const Node directory = GetNode(request, parent);
  // The kernel does not know the ancestors that the list's directory had in a snapshot.
  if (directory.is_list()) request.RefreshCaller();
  const Credentials caller = directory.is_list() ? request.caller() : GetCheckedCaller(request);
  CO_ASSIGN_OR_RETURN(const FoundNode found,
                      co_await request.client().snapshots().Lookup(caller, directory, name));
  ReplyWithNode(request, parent, found, directory.is_list() ? 0 : kImmutableEntryTimeoutSeconds);
  co_return {};
}

void ForgetNode(fuse_req_t handle, fuse_ino_t node, uint64_t lookup_count) {
  GetMountState(handle).snapshot_nodes.ForgetLookups(node, lookup_count);
  fuse_reply_none(handle);
}

Task<Status> GetAttributes(Request& request, KernelNode node, fuse_file_info* /*file_info*/) {
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await request.client().snapshots().GetAttributes(GetNode(request, node)));
  const struct stat values = ToStat(attributes);
  request.Reply(fuse_reply_attr, &values, /*attr_timeout=*/0.0);
  co_return {};
}

Task<Status> ReadSymlink(Request& request, KernelNode node) {
  request.thread().has_found_symlink = true;  // The target may be live.
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await request.client().snapshots().ReadSymlink(GetNode(request, node)));
  request.Reply(fuse_reply_readlink, target.c_str());
  co_return {};
}

Task<Status> GetXattr(Request& request, KernelNode node, std::string name, size_t buffer_size) {
  CO_ASSIGN_OR_RETURN(
      const std::string value,
      co_await GetNodeXattr(request.client(), request.caller(), GetNode(request, node), name));
  co_return ReplyWithXattr(request, value, buffer_size);
}

Task<Status> ListXattrs(Request& request, KernelNode node, size_t buffer_size) {
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      co_await ListNodeXattrs(request.client(), request.caller(), GetNode(request, node)));
  co_return ReplyWithXattrNames(request, names, buffer_size);
}

Task<Status> OpenFile(Request& request, KernelNode node, fuse_file_info* file_info) {
  const int flags = file_info->flags;
  const Credentials caller = GetCheckedCaller(request);
  CO_ASSIGN_OR_RETURN(const OpenedFile file, co_await request.client().snapshots().Open(
                                                 caller, GetNode(request, node), flags));
  fuse_file_info reply{};
  reply.fh = ToInteger(file.handle);
  reply.keep_cache = 1;
  if (!request.Reply(fuse_reply_open, &reply)) std::ignore = request.client().Close(file.handle);
  co_return {};
}

Task<Status> ReleaseFile(Request& request, KernelNode /*node*/, fuse_file_info* file_info) {
  co_return request.client().Close(FileHandle{file_info->fh});
}

Task<Status> ReadFile(Request& request, KernelNode /*node*/, size_t size, uint64_t offset,
                      fuse_file_info* file_info) {
  CO_ASSIGN_OR_RETURN(BytesList data,
                      co_await request.client().Read(FileHandle{file_info->fh}, offset, size));
  ReplyWithData(request, std::move(data), /*allows_threaded_reply=*/true);
  co_return {};
}

Task<Status> SeekFile(Request& request, KernelNode /*node*/, uint64_t offset, int whence,
                      fuse_file_info* file_info) {
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await request.client().Seek(FileHandle{file_info->fh}, offset, whence));
  request.Reply(fuse_reply_lseek, found_offset);
  co_return {};
}

void PollFile(fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* /*file_info*/,
              fuse_pollhandle* poll_handle) {
  if (poll_handle != nullptr) fuse_pollhandle_destroy(poll_handle);
  fuse_reply_poll(handle, POLLIN | POLLRDNORM);
}

// See SnapshotBrowser::SetLock. The kernel refuses F_WRLCK on a read-only descriptor.
void SetFlockLock(fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* /*file_info*/,
                  int operation) {
  fuse_reply_err(handle, (operation & LOCK_EX) != 0 ? EROFS : 0);
}

void TestRangeLock(fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* /*file_info*/,
                   struct flock* range) {
  range->l_type = F_UNLCK;
  fuse_reply_lock(handle, range);
}

template <int ErrorNumber, typename... Arguments>
void ReplyWithConstant(fuse_req_t handle, Arguments... /*arguments*/) {
  fuse_reply_err(handle, ErrorNumber);
}

// Only the node ids among a callback's arguments can be so large.
template <typename Argument>
bool IsSnapshotNode(Argument argument) {
  if constexpr (std::is_same_v<Argument, fuse_ino_t>) return KernelNode(argument).is_snapshot();
  return false;
}

template <auto Member>
using CallbackOf = std::remove_reference_t<decltype(std::declval<fuse_lowlevel_ops>().*Member)>;

// Passes the requests of the operation `Member` that name a snapshot's node to `callback`.
template <auto Member>
void RouteToCallback(fuse_lowlevel_ops& operations, CallbackOf<Member> callback) {
  static const auto kLiveCallback = operations.*Member;
  static const auto kSnapshotCallback = callback;
  operations.*Member = [](fuse_req_t handle, auto... arguments) {
    ((IsSnapshotNode(arguments) || ...) ? kSnapshotCallback : kLiveCallback)(handle, arguments...);
  };
}

template <auto Member, auto Handler>
void RouteToHandler(fuse_lowlevel_ops& operations) {
  CallbackOf<Member> callback = nullptr;
  BindHandler<Handler>(callback, "snapshot");
  RouteToCallback<Member>(operations, callback);
}

template <int ErrorNumber, auto... Members>
void RouteToConstant(fuse_lowlevel_ops& operations) {
  (RouteToCallback<Members>(operations, ReplyWithConstant<ErrorNumber>), ...);
}

}  // namespace

// The live handlers list the directories, and copy from the files.
void InterceptSnapshotRequests(fuse_lowlevel_ops& operations) {
  using Operations = fuse_lowlevel_ops;
  RouteToHandler<&Operations::lookup, LookUpName>(operations);
  RouteToHandler<&Operations::getattr, GetAttributes>(operations);
  RouteToHandler<&Operations::readlink, ReadSymlink>(operations);
  RouteToHandler<&Operations::getxattr, GetXattr>(operations);
  RouteToHandler<&Operations::listxattr, ListXattrs>(operations);
  RouteToHandler<&Operations::open, OpenFile>(operations);
  RouteToHandler<&Operations::release, ReleaseFile>(operations);
  RouteToHandler<&Operations::read, ReadFile>(operations);
  RouteToHandler<&Operations::lseek, SeekFile>(operations);
  RouteToCallback<&Operations::forget>(operations, ForgetNode);
  RouteToCallback<&Operations::poll>(operations, PollFile);
  RouteToCallback<&Operations::flock>(operations, SetFlockLock);
  RouteToCallback<&Operations::getlk>(operations, TestRangeLock);
  static const auto kGetSpaceUsage = operations.statfs;
  RouteToCallback<&Operations::statfs>(operations, [](fuse_req_t handle, fuse_ino_t /*node*/) {
    kGetSpaceUsage(handle, GetMountState(handle).session.root().id);
  });
  RouteToConstant<0, &Operations::flush, &Operations::fsync, &Operations::setlk>(operations);
  RouteToConstant<EROFS, &Operations::setattr, &Operations::setxattr, &Operations::removexattr,
                  &Operations::create, &Operations::mknod, &Operations::mkdir, &Operations::symlink,
                  &Operations::link, &Operations::unlink, &Operations::rmdir, &Operations::rename>(
      operations);
}

Task<Result<bool>> TryReplyWithSnapshotList(Request& request, KernelNode parent) {
  const auto list = co_await request.client().snapshots().FindList(parent.inode());
  if (HasErrorCode(list, ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(list);
  if (co_await IsCreatingName(request, kSnapshotListName)) co_return false;
  request.thread().found_file = 0;
  ReplyWithNode(request, parent, *list, /*entry_timeout=*/0);
  co_return true;
}

}  // namespace epochfs::fuse
