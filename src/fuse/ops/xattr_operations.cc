#include <linux/xattr.h>

#include "fuse/ops/operations.h"
#include "fuse/ops/set_id_bits.h"
#include "map/map_follower.h"
#include "protocol/acl.h"
#include "protocol/permissions.h"

namespace epochfs::fuse {
namespace {

// `cp -a` and `ls -l` probe names such as system.nfs4_acl, which must not cost a request.
Status CheckXattrNamespace(std::string_view name) {
  if (!name.starts_with(XATTR_SYSTEM_PREFIX) || IsAclName(name)) return {};
  return MakeError(ErrorCode::kUnsupported, "unsupported xattr name={}", name);
}

Task<Status> CheckNode(Request& request, KernelNode node) {
  CO_RETURN_IF_ERROR(request.mount().file_nodes.CheckNotEvicted(node));
  co_return co_await DirectoryMover::CheckNotFormerParent(request, node);
}

// The kernel also sends this request for a permission check, between the other requests of a call.
Task<Status> ReplyWithAcl(Request& request, KernelNode node, std::string name, size_t buffer_size) {
  MountState& mount = request.mount();
  request.KeepTrace();
  // This is then a path walk's last request before it looks for the next name.
  if (mount.directory_nodes.IsDirectory(node.inode()))
    co_await mount.create_barrier.PrepareDirectoryReply(request, node);
  auto attributes = co_await mount.client.GetAttributes(
      node.inode(), Freshness::kDirectoryPermissions, request.caller().uid());
  mount.kernel_acls.PrepareReply(node, attributes && mount.client.HasReadGrant(*attributes));
  if (mount.kernel_acls.MayBeCached(node)) mount.reply_table.AllowAclReplies(node);
  if (HasErrorCode(attributes, ErrorCode::kStale)) {
    if (auto last_attributes = mount.reported_attributes.Find(node.inode()))
      attributes = *std::move(last_attributes);
  }
  CO_RETURN_IF_ERROR(attributes);
  CO_ASSIGN_OR_RETURN(const std::string value, GetAcl(*attributes, name));
  co_return ReplyWithXattr(request, value, buffer_size);
}

// With FUSE_HANDLE_KILLPRIV, the kernel removes the capabilities before anything has checked that a
// chown may clear the set-ID bits. A call that will fail that check must have no effect.
Task<Status> CheckCapabilityRemoval(Request& request, InodeId inode) {
  if (IsInOwnerChange(request, co_await ReadSystemCallOrUnknown(request, InodeId{})) == false)
    co_return {};
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes,
                      co_await request.client().GetAttributes(inode));
  if (HasOwnerRights(request.caller(), attributes) ||
      GetModeWithoutPrivileges(request.caller(), attributes) == attributes.mode()) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kNotPermitted, "uid={} may not clear the set-ID bits of inode={}",
                      request.caller().uid(), inode);
}

// A `value` of nullopt removes the attribute.
Task<Status> ChangeXattr(Request& request, KernelNode node, std::string name,
                         std::optional<std::string> value, int flags) {
  CO_RETURN_IF_ERROR(CheckXattrNamespace(name));  // The lock probe needs this for any node.
  CO_RETURN_IF_ERROR(co_await CheckNode(request, node));
  const InodeId inode = node.inode();
  MountState& mount = request.mount();
  request.RefreshCaller();
  // The kernel removes the capabilities with the credentials of a caller who changes the content or
  // the owner. It has checked any other removal. A shard of 0.2.0 allows that only to root.
  Credentials caller = request.caller();
  if (!value && name == kFileCapabilitiesName) {
    CO_RETURN_IF_ERROR(co_await CheckCapabilityRemoval(request, inode));
    const bool has_level_2 =
        mount.client.map_follower().map().feature_level() >= FeatureLevel::kLevel2;
    caller = MakePrivilegedCredentials(has_level_2 ? caller.uid() : 0);
  }
  CO_RETURN_IF_ERROR(co_await mount.client.SetXattr(caller, inode, name, value, flags));
  if (IsAclName(name)) mount.kernel_acls.InvalidateAcls(inode);
  co_return {};
}

// For a deleted inode that the kernel still uses, such as a working directory.
bool HadNoXattrs(const Request& request, KernelNode node) {
  const auto attributes = request.mount().reported_attributes.Find(node.inode());
  return attributes && attributes->xattr_count() == 0 && attributes->access_acl().empty() &&
         attributes->default_acl().empty();
}

Task<Status> GetXattr(Request& request, KernelNode node, std::string name, size_t buffer_size) {
  if (IsAclName(name)) co_return co_await ReplyWithAcl(request, node, name, buffer_size);
  CO_RETURN_IF_ERROR(CheckXattrNamespace(name));
  CO_RETURN_IF_ERROR(co_await CheckNode(request, node));
  if (name == XATTR_NAME_CAPS) {
    request.thread().trace.capability_query = node.inode();
  } else if (name.starts_with(XATTR_USER_PREFIX)) {
    request.RefreshCaller();
  }
  auto value = co_await request.client().GetXattr(request.caller(), node.inode(), name);
  if (HasErrorCode(value, ErrorCode::kStale) && HadNoXattrs(request, node))
    value.error().code = ErrorCode::kNoAttribute;
  CO_RETURN_IF_ERROR(value);
  co_return ReplyWithXattr(request, *value, buffer_size);
}

Task<Status> ListXattrs(Request& request, KernelNode node, size_t buffer_size) {
  CO_RETURN_IF_ERROR(co_await CheckNode(request, node));
  auto names = co_await request.client().ListXattrs(request.caller(), node.inode());
  if (HasErrorCode(names, ErrorCode::kStale) && HadNoXattrs(request, node)) names.emplace();
  CO_RETURN_IF_ERROR(names);
  co_return ReplyWithXattrNames(request, *names, buffer_size);
}

Task<Status> SetXattr(Request& request, KernelNode node, std::string name, const char* data,
                      size_t size, int flags) {
  return ChangeXattr(request, node, std::move(name), std::string(data, size), flags);
}

Task<Status> RemoveXattr(Request& request, KernelNode node, std::string name) {
  return ChangeXattr(request, node, std::move(name), std::nullopt, /*flags=*/0);
}

}  // namespace

void BindXattrOperations(fuse_lowlevel_ops& operations) {
  BindHandler<GetXattr>(operations.getxattr, "getxattr");
  BindHandler<ListXattrs>(operations.listxattr, "listxattr");
  BindHandler<SetXattr>(operations.setxattr, "setxattr");
  BindHandler<RemoveXattr>(operations.removexattr, "removexattr");
}

}  // namespace epochfs::fuse
