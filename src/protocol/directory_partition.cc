#include "protocol/directory_partition.h"

#include "protocol/directory_cookie.h"

namespace epochfs {
namespace {

// Removes what programs add to a name while they write the file.
std::string_view NormalizeName(std::string_view name) {
  constexpr size_t kRandomSuffixLength = 7;  // rsync writes ".NAME.XXXXXX".
  if (name.starts_with('.')) {
    name.remove_prefix(1);
    if (name.size() > kRandomSuffixLength && name.rfind('.') == name.size() - kRandomSuffixLength)
      name.remove_suffix(kRandomSuffixLength);
  }
  for (const std::string_view suffix : {"~", ".tmp", ".temp", ".part", ".partial"}) {
    if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  }
  return name;
}

}  // namespace

uint64_t ComputeRoutingKey(std::string_view name) {
  const std::string_view normalized = NormalizeName(name);
  const size_t first_dot = std::min(normalized.find('.'), normalized.size());
  uint64_t key = 0;
  // The seed is never 0, the cookie's, so the first entries of a listing are a fair sample of keys.
  const auto append_hash = [&](std::string_view text, int bit_count) {
    key = key << bit_count |
          XXH3_64bits_withSeed(text.data(), text.size(), key + 1) >> (64 - bit_count);
  };
  // Each field divides the names that agree in all earlier ones.
  append_hash(normalized.substr(0, first_dot), 20);
  append_hash(normalized.substr(0, normalized.find('.', first_dot + 1)), 15);
  append_hash(normalized, 15);
  append_hash(name, 14);
  return key;
}

InodeId FindReceivingPartition(const DirectorySplits& splits, std::string_view name) {
  if (splits.empty()) return {};
  const uint64_t key = ComputeRoutingKey(name);
  for (const pb::DirectorySplit& split : splits) {
    if (key >= split.min_key())
      return ComputeCookie(name) <= split.moved_cookie() ? InodeId{split.partition()} : InodeId{};
  }
  return {};
}

void CopyReplicatedAttributes(const pb::Attributes& source, pb::Attributes& destination) {
  destination.set_mode(source.mode());
  destination.set_uid(source.uid());
  destination.set_gid(source.gid());
  *destination.mutable_access_acl() = source.access_acl();
  *destination.mutable_default_acl() = source.default_acl();
}

void AddPartitionAttributes(const pb::Attributes& partition, pb::Attributes& directory) {
  directory.set_version(directory.version() + partition.version());
  directory.set_ctime_ns(std::max(directory.ctime_ns(), partition.ctime_ns()));
  if (partition.mtime_change_ns() > directory.mtime_change_ns()) {
    directory.set_mtime_change_ns(partition.mtime_change_ns());
    directory.set_mtime_ns(partition.mtime_ns());
  }
  directory.set_subdirectory_removal_count(directory.subdirectory_removal_count() +
                                           partition.subdirectory_removal_count());
  // Renames within the directory do not count, because the states may include only one half of one.
  const auto get_net_delta = [](const pb::Attributes& attributes) {
    return attributes.subdirectory_delta() - attributes.renamed_subdirectory_delta();
  };
  // A partial sum can be negative. The delta carries that part.
  const int64_t subdirectory_count =
      int64_t{directory.link_count()} - 2 + get_net_delta(directory) + get_net_delta(partition);
  directory.clear_renamed_subdirectory_delta();
  directory.set_link_count(2 + std::max<int64_t>(subdirectory_count, 0));
  directory.set_subdirectory_delta(std::min<int64_t>(subdirectory_count, 0));
}

pb::DirectorySplit MakeRootSplit(InodeId directory) {
  pb::DirectorySplit split;
  split.set_partition(ToInteger(directory));
  return split;
}

}  // namespace epochfs
