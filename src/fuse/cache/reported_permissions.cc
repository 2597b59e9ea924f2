#include "fuse/cache/reported_permissions.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/backoff.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;

}  // namespace

void ReportedPermissions::Record(const pb::Attributes& attributes) {
  const bool has_new_owner = attributes.uid() != uid_ || attributes.gid() != gid_;
  if (mode_ != 0 && (has_new_owner || attributes.mode() != mode_)) {
    ++change_count_;
    if (has_new_owner) owner_change_count_ = change_count_;
  }
  mode_ = attributes.mode();
  uid_ = attributes.uid();
  gid_ = attributes.gid();
  version_ = attributes.version();
}

void ReportedPermissions::RecordForExistingInode(const pb::Attributes& attributes) {
  if (mode_ == 0) owner_change_count_ = ++change_count_;
  Record(attributes);
}

pb::Attributes ReportedPermissions::KeepNewerPermissions(pb::Attributes attributes) const {
  if (version_ <= attributes.version()) return attributes;
  attributes.set_mode(mode_);
  attributes.set_uid(uid_);
  attributes.set_gid(gid_);
  return attributes;
}

Task<bool> ReportedPermissions::TryConfirm(Runtime& runtime, std::function<Task<bool>()> refresh) {
  const uint64_t required_count = change_count_;
  Backoff backoff(runtime, kMinPollInterval, kMaxPollInterval);
  while (is_refreshing_ && confirmed_count_ < required_count) co_await backoff.Wait();
  if (confirmed_count_ >= required_count) co_return true;
  is_refreshing_ = true;
  const absl::Cleanup end_refresh = [this] { is_refreshing_ = false; };
  const uint64_t start_count = change_count_;
  if (!co_await refresh()) co_return false;
  confirmed_count_ = start_count;
  co_return true;
}

}  // namespace epochfs::fuse
