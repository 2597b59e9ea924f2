#include "protocol/acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "protocol/limits.h"

namespace epochfs {
namespace {

static_assert(std::endian::native == std::endian::little, "the xattr format is little-endian");

using PackedAcl = google::protobuf::RepeatedField<uint64_t>;

constexpr int kTagShift = 3;
constexpr int kIdShift = 9;
constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;
constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;

uint64_t PackEntry(const AclEntry& entry) {
  return uint64_t{entry.id} << kIdShift | entry.tag << kTagShift | entry.permissions;
}

template <typename Struct>
void AppendStruct(const Struct& source, std::string& value) {
  value.resize(value.size() + sizeof(source));
  std::memcpy(&value[value.size() - sizeof(source)], &source, sizeof(source));
}

std::string EncodeHeader() {
  std::string value;
  AppendStruct(posix_acl_xattr_header{POSIX_ACL_XATTR_VERSION}, value);
  return value;
}

Result<PackedAcl> ParseAcl(std::string_view value) {
  PackedAcl acl;
  if (value.empty()) return acl;
  const std::string header = EncodeHeader();
  posix_acl_xattr_entry entry{};
  if (!value.starts_with(header) || value.size() % sizeof(entry) != header.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "the value of {} bytes is no ACL of version {}",
                     value.size(), POSIX_ACL_XATTR_VERSION);
  }
  if (value.size() / sizeof(entry) > kMaxAclEntryCount) {
    return MakeError(ErrorCode::kTooLarge, "the ACL has {} entries; the limit is {}",
                     value.size() / sizeof(entry), kMaxAclEntryCount);
  }
  uint32_t seen_tags = 0;  // Each tag is one bit, and the entries ascend by tag.
  for (size_t offset = header.size(); offset < value.size(); offset += sizeof(entry)) {
    std::memcpy(&entry, &value[offset], sizeof(entry));
    const uint32_t tag = entry.e_tag;
    const bool is_named = (tag & kNamedTags) != 0;
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || tag < std::bit_floor(seen_tags) ||
        entry.e_perm > S_IRWXO || (is_named ? entry.e_id == UINT32_MAX : (seen_tags & tag) != 0)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "ACL entry {} with tag={:#x} permissions={:o} is invalid or out of order",
                       acl.size(), tag, entry.e_perm);
    }
    seen_tags |= tag;
    acl.Add(PackEntry({.tag = tag, .permissions = entry.e_perm, .id = is_named ? entry.e_id : 0}));
  }
  const uint32_t required_tags = kRequiredTags | ((seen_tags & kNamedTags) != 0 ? ACL_MASK : 0);
  if (!acl.empty() && (required_tags & ~seen_tags) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the ACL lacks the entries with tags={:#x}",
                     required_tags & ~seen_tags);
  }
  return acl;
}

// Sets access_acl from the valid and complete `acl`, and returns the bits that belong in the mode.
uint32_t StoreAccessEntries(const PackedAcl& acl, pb::Attributes& attributes) {
  uint32_t mode = 0;
  const bool has_mask = acl.size() > std::popcount(kRequiredTags);
  attributes.clear_access_acl();
  for (const uint64_t packed_entry : acl) {
    const AclEntry entry = UnpackAclEntry(packed_entry);
    if (entry.tag == ACL_USER_OBJ) mode |= entry.permissions << 6;
    if (entry.tag == ACL_GROUP_OBJ || entry.tag == ACL_MASK)
      mode = (mode & ~S_IRWXG) | entry.permissions << 3;
    if (entry.tag == ACL_OTHER) mode |= entry.permissions;
    if (has_mask && (entry.tag & (kNamedTags | ACL_GROUP_OBJ)) != 0)
      attributes.add_access_acl(packed_entry);
  }
  return mode;
}

}  // namespace

AclEntry UnpackAclEntry(uint64_t packed_entry) {
  return {.tag = static_cast<uint32_t>(packed_entry % (1U << kIdShift) >> kTagShift),
          .permissions = static_cast<uint32_t>(packed_entry & S_IRWXO),
          .id = static_cast<uint32_t>(packed_entry >> kIdShift)};
}

void ListAclNames(const pb::Attributes& attributes, pb::GetXattrResponse& response) {
  if (!attributes.access_acl().empty()) *response.add_names() = kAccessAclName;
  if (!attributes.default_acl().empty()) *response.add_names() = kDefaultAclName;
}

Result<std::string> GetAcl(const pb::Attributes& attributes, std::string_view name) {
  const bool is_access = name == kAccessAclName;
  const PackedAcl& acl = is_access ? attributes.access_acl() : attributes.default_acl();
  if (acl.empty())
    return MakeError(ErrorCode::kNoAttribute, "inode={} has no {}", attributes.inode(), name);
  std::vector<AclEntry> entries(acl.size());
  std::ranges::transform(acl, entries.begin(), UnpackAclEntry);
  if (is_access) {
    const uint32_t mode = attributes.mode();
    entries.insert(entries.begin(), {.tag = ACL_USER_OBJ, .permissions = (mode & S_IRWXU) >> 6});
    entries.push_back({.tag = ACL_MASK, .permissions = (mode & S_IRWXG) >> 3});
    entries.push_back({.tag = ACL_OTHER, .permissions = mode & S_IRWXO});
  }
  std::string value = EncodeHeader();
  for (const AclEntry& entry : entries) {
    AppendStruct(
        posix_acl_xattr_entry{.e_tag = static_cast<uint16_t>(entry.tag),
                              .e_perm = static_cast<uint16_t>(entry.permissions),
                              .e_id = (entry.tag & kNamedTags) != 0 ? entry.id : UINT32_MAX},
        value);
  }
  return value;
}

Status SetAcl(std::string_view name, std::string_view value, pb::Attributes& attributes) {
  ASSIGN_OR_RETURN(PackedAcl acl, ParseAcl(value));
  const uint32_t mode = attributes.mode();
  if (S_ISLNK(mode)) {
    return MakeError(ErrorCode::kUnsupported, "symbolic link inode={} cannot have an ACL",
                     attributes.inode());
  }
  if (name == kDefaultAclName) {
    *attributes.mutable_default_acl() = std::move(acl);
    return {};
  }
  const uint32_t permissions = StoreAccessEntries(acl, attributes);
  if (!acl.empty()) attributes.set_mode((mode & ~ACCESSPERMS) | permissions);
  return {};
}

void InheritAcl(const pb::Attributes& directory, uint32_t umask, pb::Attributes& attributes) {
  const uint32_t mode = attributes.mode();
  if (S_ISLNK(mode)) return;
  const PackedAcl& acl = directory.default_acl();
  const uint32_t allowed_bits = acl.empty() ? ~umask : StoreAccessEntries(acl, attributes);
  attributes.set_mode(mode & (allowed_bits | ~ACCESSPERMS));
  if (S_ISDIR(mode)) *attributes.mutable_default_acl() = acl;
}

}  // namespace epochfs
