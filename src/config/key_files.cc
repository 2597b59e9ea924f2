#include "config/key_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/text_file.h"

namespace epochfs {
namespace {

std::string GetKeyPath(const std::string& directory, Role role) {
  return fmt::format("{}/{}.key", directory, GetRoleName(role));
}

// An error never quotes the key.
Result<Keyring> ParseKeyFile(std::string_view content, Role role) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (content.starts_with(kByteOrderMark)) content.remove_prefix(kByteOrderMark.size());
  std::string text(content);
  absl::StripAsciiWhitespace(&text);
  const std::vector<std::string> fields = absl::StrSplit(text, absl::MaxSplits(':', 4));
  const std::string& digits = fields.back();
  KeyLabel label{.role = role};
  uint64_t creation_epoch = 0;
  const bool is_named = fields.size() == 5 && FindRole(fields[0]) && CheckKeyName(fields[1]) &&
                        absl::SimpleAtoi(fields[2], &creation_epoch) &&
                        absl::SimpleAtoi(fields[3], &label.salt);
  uint64_t cluster_id = 0;
  const bool has_cluster_id =
      role == Role::kServer && fields.size() == 2 && absl::SimpleHexAtoi(fields[0], &cluster_id);
  if ((!is_named && !has_cluster_id && fields.size() != 1) || digits.size() != 2 * kKeySize ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected a key of {} hexadecimal digits or the line that `epochfs key "
                     "create` printed, in UTF-8 and with no other text",
                     2 * kKeySize);
  }
  if (is_named) {
    if (FindRole(fields[0]) != role) {
      return MakeError(ErrorCode::kInvalidArgument, "key={} has role={}; expected role={}",
                       fields[1], fields[0], GetRoleName(role));
    }
    label.name = fields[1];
    label.creation_epoch = Epoch{creation_epoch};
  }
  Keyring keyring(std::move(label), absl::HexStringToBytes(digits));
  if (has_cluster_id) keyring.set_cluster_id(cluster_id);
  return keyring;
}

}  // namespace

std::string FormatKeyFile(const Keyring& keyring) {
  const KeyLabel& label = keyring.label();
  const std::string digits = absl::BytesToHexString(keyring.key());
  if (label.role == Role::kServer && keyring.GetClusterId() != keyring.ComputeFingerprint()) {
    return fmt::format("{:016x}:{}\n", keyring.GetClusterId(), digits);
  }
  if (label.is_shared()) return digits + "\n";
  return fmt::format("{}:{}:{}:{}:{}\n", GetRoleName(label.role), label.name,
                     ToInteger(label.creation_epoch), label.salt, digits);
}

Status WriteKeyFiles(const std::string& directory, const Keyring& server_keyring) {
  RETURN_IF_ERROR(CreateDirectoryTree(directory));
  for (const Role role : kAllRoles) {
    const Keyring keyring =
        role == Role::kServer ? server_keyring : server_keyring.DeriveKeyring(role);
    RETURN_IF_ERROR(ReplaceTextFile(GetKeyPath(directory, role), FormatKeyFile(keyring), 0600));
  }
  return {};
}

Result<Keyring> LoadKeyring(const std::string& directory, Role role) {
  const std::string path = GetKeyPath(directory, role);
  const Result<std::string> content = ReadTextFile(path);
  if (!content) {
    return MakeError(content.error().code, "this operation needs the cluster's {} key: {}",
                     GetRoleName(role), content.error().message);
  }
  Result<Keyring> keyring = ParseKeyFile(*content, role);
  if (!keyring) return MakeError(keyring.error().code, "{}: {}", path, keyring.error().message);
  return keyring;
}

TlsFiles GetEtcdTlsFiles(const std::string& directory) {
  return {.certificate_path = directory + "/etcd.crt", .private_key_path = directory + "/etcd.key"};
}

}  // namespace epochfs
