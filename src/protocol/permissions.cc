#include "protocol/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace epochfs {
namespace {

uint32_t GetAllowedAccess(const pb::Credentials& credentials, const pb::Attributes& attributes) {
  const uint32_t mode = attributes.mode();
  if (credentials.uid() == 0) {
    const bool is_executable = S_ISDIR(mode) || (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    return R_OK | W_OK | (is_executable ? X_OK : 0);
  }
  if (credentials.uid() == attributes.uid()) return (mode & S_IRWXU) >> 6;
  if (IsGroupMember(credentials, attributes.gid())) return (mode & S_IRWXG) >> 3;
  return mode & S_IRWXO;
}

}  // namespace

bool IsGroupMember(const pb::Credentials& credentials, uint32_t gid) {
  const auto& gids = credentials.supplementary_gids();
  return credentials.gid() == gid || std::ranges::find(gids, gid) != gids.end();
}

Status CheckAccess(const pb::Credentials& credentials, const pb::Attributes& attributes,
                   uint32_t access_mask) {
  if ((access_mask & ~GetAllowedAccess(credentials, attributes)) == 0) return {};
  return MakeError(ErrorCode::kAccessDenied,
                   "uid={} lacks access_mask={} on inode={} with mode={:o} uid={} gid={}",
                   credentials.uid(), access_mask, attributes.inode(), attributes.mode(),
                   attributes.uid(), attributes.gid());
}

uint32_t GetSetIdBits(uint32_t mode) {
  if (!S_ISREG(mode)) return 0;
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

}  // namespace epochfs
