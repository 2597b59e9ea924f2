#include "config/key_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/text_file.h"

namespace epochfs {
namespace {

std::string GetKeyPath(const std::string& directory, Role role) {
  return fmt::format("{}/{}.key", directory, GetRoleName(role));
}

}  // namespace

Status WriteKeyFiles(const std::string& directory, const Keyring& server_keyring) {
  RETURN_IF_ERROR(CreateDirectoryTree(directory));
  for (const Role role : {Role::kServer, Role::kAdmin, Role::kClient, Role::kConsumer}) {
    const Keyring keyring =
        role == Role::kServer ? server_keyring : server_keyring.DeriveKeyring(role);
    RETURN_IF_ERROR(ReplaceTextFile(GetKeyPath(directory, role),
                                    absl::BytesToHexString(keyring.key()) + "\n", 0600));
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
  const std::string text(absl::StripAsciiWhitespace(*content));
  if (text.size() != 2 * kKeySize || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: expected a key of {} hexadecimal digits",
                     path, 2 * kKeySize);
  }
  return Keyring(role, absl::HexStringToBytes(text));
}

TlsFiles GetEtcdTlsFiles(const std::string& directory) {
  return {.certificate_path = directory + "/etcd.crt", .private_key_path = directory + "/etcd.key"};
}

}  // namespace epochfs
