#include "fuse/names/reported_permissions.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace epochfs::fuse {
namespace {

constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;

}  // namespace

void ReportedPermissions::Record(const pb::Attributes& attributes) {
  const std::tuple permissions(attributes.mode(), attributes.uid(), attributes.gid());
  if (std::get<0>(permissions_) != 0 && permissions != permissions_) ++change_count_;
  permissions_ = permissions;
}

Task<> ReportedPermissions::WaitUntilConfirmed(Runtime& runtime, std::function<Task<>()> refresh) {
  const uint64_t required_count = change_count_;
  for (Duration delay = kMinPollInterval; is_refreshing_ && confirmed_count_ < required_count;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    co_await runtime.Sleep(delay);
  }
  if (confirmed_count_ >= required_count) co_return;
  is_refreshing_ = true;
  const absl::Cleanup end_refresh = [this] { is_refreshing_ = false; };
  const uint64_t start_count = change_count_;
  co_await refresh();
  confirmed_count_ = start_count;
}

}  // namespace epochfs::fuse
