#include "metadata/tables/xattr_table.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "metadata/tables/attribute_rules.h"
#include "protocol/acl.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kTrustedPrefix = "trusted.";
constexpr std::string_view kSecurityPrefix = "security.";

Partition GetPartition(const pb::Attributes& attributes) {
  return {Table::kXattr, attributes.inode()};
}

std::unexpected<Error> MakeNoAttributeError(const pb::Attributes& attributes,
                                            std::string_view name) {
  return MakeError(ErrorCode::kNoAttribute, "inode={} has no xattr name={:?}", attributes.inode(),
                   name);
}

Status ValidateXattrName(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kOutOfRange, "xattr name has {} bytes; expected 1 to {}",
                     name.size(), kMaxNameLength);
  }
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  if (prefix != kUserPrefix && prefix != kTrustedPrefix && prefix != kSecurityPrefix) {
    return MakeError(ErrorCode::kUnsupported, "xattr name={:?} has an unsupported namespace", name);
  }
  if (name == prefix || name.contains('\0')) {
    return MakeError(ErrorCode::kInvalidArgument, "xattr name={:?} is not valid", name);
  }
  return {};
}

// `access_mask` is R_OK or W_OK.
Status CheckXattrAccess(const pb::Credentials& caller, const pb::Attributes& attributes,
                        std::string_view name, uint32_t access_mask) {
  RETURN_IF_ERROR(ValidateXattrName(name));
  const uint32_t mode = attributes.mode();
  const bool is_write = access_mask == W_OK;
  if (!name.starts_with(kUserPrefix)) {
    if (caller.uid() == 0 || (!is_write && name.starts_with(kSecurityPrefix))) return {};
    // The kernel has bound the value to the caller's user namespace.
    if (name == kFileCapabilitiesName && IsPrivileged(caller, attributes.uid(), attributes.gid()))
      return {};
  } else if (S_ISREG(mode) || S_ISDIR(mode)) {
    if (is_write && S_ISDIR(mode) && (mode & S_ISVTX) != 0) {
      RETURN_IF_ERROR(CheckOwnerRights(caller, attributes));
    }
    return CheckAccess(caller, attributes, access_mask);
  }
  if (!is_write) return MakeNoAttributeError(attributes, name);
  return MakeError(ErrorCode::kNotPermitted, "uid={} may not set xattr name={:?} on inode={}",
                   caller.uid(), name, attributes.inode());
}

Result<std::optional<std::string_view>> FindXattr(Transaction& transaction,
                                                  const pb::Attributes& attributes,
                                                  std::string_view name) {
  if (attributes.xattr_count() == 0) return std::nullopt;
  return transaction.Get(GetPartition(attributes), name);
}

void DeleteXattr(Transaction& transaction, pb::Attributes& attributes, std::string_view name) {
  transaction.Delete(GetPartition(attributes), name);
  attributes.set_xattr_count(attributes.xattr_count() - 1);
}

}  // namespace

Status ReadXattrs(Transaction& transaction, const pb::GetXattrRequest& request,
                  const pb::Attributes& attributes, pb::GetXattrResponse& response) {
  const pb::Credentials& caller = request.header().credentials();
  if (request.name().empty()) {
    ListAclNames(attributes, response);
    if (attributes.xattr_count() == 0) return {};
    const auto add_name = [&](std::string_view name, std::string_view /*value*/) {
      if (caller.uid() == 0 || !name.starts_with(kTrustedPrefix)) *response.add_names() = name;
      return true;
    };
    return transaction.Scan(GetPartition(attributes), "", add_name);
  }
  RETURN_IF_ERROR(CheckXattrAccess(caller, attributes, request.name(), R_OK));
  ASSIGN_OR_RETURN(const auto value, FindXattr(transaction, attributes, request.name()));
  if (!value) return MakeNoAttributeError(attributes, request.name());
  *response.mutable_value() = *value;
  return {};
}

Status WriteXattr(Transaction& transaction, const pb::SetXattrRequest& request,
                  pb::Attributes& attributes) {
  const std::string& name = request.name();
  if ((request.flags() & ~uint32_t{XATTR_CREATE | XATTR_REPLACE}) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "unknown xattr flags={:#x}", request.flags());
  }
  if (request.value().size() > kMaxXattrValueSize) {
    return MakeError(ErrorCode::kTooLarge, "xattr value has {} bytes; the limit is {}",
                     request.value().size(), kMaxXattrValueSize);
  }
  if (IsAclName(name)) return ChangeAcl(request, attributes);
  RETURN_IF_ERROR(CheckXattrAccess(request.header().credentials(), attributes, name, W_OK));
  ASSIGN_OR_RETURN(const auto old_value, FindXattr(transaction, attributes, name));
  if (!old_value && (!request.has_value() || (request.flags() & XATTR_REPLACE) != 0)) {
    return MakeNoAttributeError(attributes, name);
  }
  attributes.set_is_capability_xattr_set(
      name == kFileCapabilitiesName ? request.has_value() : MayHaveFileCapabilities(attributes));
  if (!request.has_value()) {
    DeleteXattr(transaction, attributes, name);
    return {};
  }
  if (old_value && (request.flags() & XATTR_CREATE) != 0) {
    return MakeError(ErrorCode::kAlreadyExists, "inode={} already has xattr name={:?}",
                     attributes.inode(), name);
  }
  if (!old_value) {
    if (attributes.xattr_count() >= kMaxXattrCount) {
      return MakeError(ErrorCode::kNoSpace, "inode={} has the maximum xattr_count={}",
                       attributes.inode(), kMaxXattrCount);
    }
    attributes.set_xattr_count(attributes.xattr_count() + 1);
  }
  transaction.Put(GetPartition(attributes), name, request.value());
  return {};
}

Result<bool> RemoveFileCapabilities(Transaction& transaction, pb::Attributes& attributes) {
  if (!MayHaveFileCapabilities(attributes)) return false;
  ASSIGN_OR_RETURN(const auto value, FindXattr(transaction, attributes, kFileCapabilitiesName));
  if (value) DeleteXattr(transaction, attributes, kFileCapabilitiesName);
  attributes.set_is_capability_xattr_set(false);
  return value.has_value();
}

}  // namespace epochfs
