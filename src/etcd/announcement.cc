#include "etcd/announcement.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace epochfs {
namespace {

constexpr std::string_view kNamePrefix = "epochfs_etcd_member_";

std::string FormatField(std::string_view name, uint64_t value) {
  return fmt::format("{}{} {}\n", kNamePrefix, name, value);
}

std::optional<uint64_t> ParseField(std::string_view text, std::string_view name) {
  const std::string prefix = fmt::format("{}{} ", kNamePrefix, name);
  for (const std::string& line :
       std::vector<std::string>(absl::StrSplit(std::string(text), '\n'))) {
    double value = 0;
    if (line.starts_with(prefix) && absl::SimpleAtod(line.substr(prefix.size()), &value))
      return static_cast<uint64_t>(value);
  }
  return std::nullopt;
}

}  // namespace

std::string FormatAnnouncement(const MemberAnnouncement& announcement) {
  if (const auto* position = std::get_if<EtcdLogPosition>(&announcement)) {
    return FormatField("log_term", position->term) + FormatField("log_index", position->index) +
           FormatField("cluster_id", position->cluster_id);
  }
  const auto& member = std::get<MemberWithoutData>(announcement);
  return FormatField("has_no_data", 1) + FormatField("bootstrap_nonce", member.nonce) +
         (member.token ? FormatField("bootstrap_token", *member.token) : "");
}

std::optional<MemberAnnouncement> ParseAnnouncement(std::string_view text) {
  if (ParseField(text, "has_no_data")) {
    return MemberWithoutData{.nonce = ParseField(text, "bootstrap_nonce").value_or(0),
                             .token = ParseField(text, "bootstrap_token")};
  }
  const std::optional<uint64_t> term = ParseField(text, "log_term");
  const std::optional<uint64_t> index = ParseField(text, "log_index");
  const std::optional<uint64_t> cluster_id = ParseField(text, "cluster_id");
  if (!term || !index || !cluster_id) return std::nullopt;
  return EtcdLogPosition{.term = *term, .index = *index, .cluster_id = *cluster_id};
}

}  // namespace epochfs
