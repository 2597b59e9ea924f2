// Answers the requests of the mount's own threads; see InodeUpdater.
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "fuse/ops/operations.h"

namespace epochfs::fuse {
namespace {

Task<Result<pb::Attributes>> GetRefreshedAttributes(Request& request, InodeId inode) {
  auto attributes = request.mount().inode_updater.FindReply(request.thread_id(), inode);
  if (attributes) co_return *std::move(attributes);
  co_return co_await request.client().GetAttributes(inode);
}

Task<Status> ReplyToRefresh(Request& request, KernelNode node) {
  CO_ASSIGN_OR_RETURN(auto attributes, co_await GetRefreshedAttributes(request, node.inode()));
  co_await request.mount().kernel_sizes.DropPaddedPages(node, attributes.size());
  request.mount().kernel_link_counts.TryPrepareReply(request.thread_id(), attributes);
  request.mount().kernel_sizes.RecordSize(request, node, attributes.size());
  const struct stat values = RecordAttributes(request, node, attributes);
  request.Reply(fuse_reply_attr, &values, /*attr_timeout=*/0.0);
  co_return {};
}

Task<Status> LookUpInodePath(Request& request, KernelNode node) {
  CO_ASSIGN_OR_RETURN(auto attributes, co_await GetRefreshedAttributes(request, node.inode()));
  request.mount().kernel_link_counts.TryPrepareReply(request.thread_id(), attributes);
  request.mount().kernel_sizes.RecordSize(request, node, attributes.size());
  const fuse_entry_param entry{.ino = node.id, .attr = RecordAttributes(request, node, attributes)};
  request.Reply(fuse_reply_entry, &entry);
  co_return {};
}

void StartHandler(fuse_req_t handle, Task<Status> (*handler)(Request&, KernelNode),
                  KernelNode node) {
  static const LatencyHistogram kLatency = MakeRequestHistogram("refresh");
  StartRequest(handle, kLatency, [&](Request& request) { return handler(request, node); });
}

bool InterceptLookup(fuse_req_t handle, fuse_ino_t /*parent*/, absl::string_view name) {
  uint64_t node_id = 0;
  if (!absl::ConsumePrefix(&name, kInodePathPrefix) || !absl::SimpleAtoi(name, &node_id) ||
      GetProcInspector().ReadProcessId(fuse_req_ctx(handle)->pid) != getpid()) {
    return false;
  }
  StartHandler(handle, LookUpInodePath, node_id);
  return true;
}

bool InterceptGetattr(fuse_req_t handle, KernelNode node, fuse_file_info* /*file_info*/) {
  MountState& mount = GetMountState(handle);
  if (!mount.inode_updater.FindReply(fuse_req_ctx(handle)->pid, node.inode())) return false;
  StartHandler(handle, ReplyToRefresh, node);
  return true;
}

// Passes a request to `callback` only if `Interceptor` returns false.
template <auto Interceptor, typename... Arguments>
void AddInterceptor(void (*&callback)(fuse_req_t, Arguments...)) {
  static const auto kNextCallback = callback;
  callback = [](fuse_req_t handle, Arguments... arguments) {
    if (!Interceptor(handle, arguments...)) kNextCallback(handle, arguments...);
  };
}

}  // namespace

void InterceptRefreshRequests(fuse_lowlevel_ops& operations) {
  AddInterceptor<InterceptLookup>(operations.lookup);
  AddInterceptor<InterceptGetattr>(operations.getattr);
}

}  // namespace epochfs::fuse
